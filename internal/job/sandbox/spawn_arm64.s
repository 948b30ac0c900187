#include "go_asm.h"
#include "textflag.h"

#define SYS_dup3 24
#define SYS_exit 93
#define SYS_futex 98
#define SYS_clone 220
#define SYS_execve 221
#define SYS_seccomp 277
#define SECCOMP_SET_MODE_FILTER 1
#define SECCOMP_FILTER_FLAG_SPEC_ALLOW 4
#define FUTEX_WAIT_PRIVATE 128

// func cloneAndExecute(flags uintptr, request *spawnRequest) int
TEXT ·cloneAndExecute(SB), NOSPLIT|NOFRAME, $0-24
	MOVD flags+0(FP), R0
	MOVD request+8(FP), R9
	MOVD ZR, R1
	MOVD ZR, R2
	MOVD ZR, R3
	MOVD ZR, R4
	MOVD $SYS_clone, R8
	SVC
	CBZ  R0, child
	MOVD R0, ret+16(FP)
	RET

child:
	// The parent goes on using the stack.
	ADD   $spawnRequest_isHeld, R9, R0
	LDARW (R0), R2
	CBZW  R2, released
	MOVD  $FUTEX_WAIT_PRIVATE, R1
	MOVD  $SYS_futex, R8
	SVC
	B     child

released:
	// R1 counts the descriptors.
	MOVD ZR, R1
	MOVD ZR, R2
	ADD  $spawnRequest_descriptors, R9, R10

duplicate:
	MOVD (R10)(R1<<3), R0
	MOVD $SYS_dup3, R8
	SVC
	TBNZ $63, R0, failed
	ADD  $1, R1
	CMP  $3, R1
	BNE  duplicate

	MOVD spawnRequest_filter(R9), R2
	CBZ  R2, execute
	MOVD $SECCOMP_SET_MODE_FILTER, R0
	MOVD $SECCOMP_FILTER_FLAG_SPEC_ALLOW, R1
	MOVD $SYS_seccomp, R8
	SVC
	TBNZ $63, R0, failed

execute:
	MOVD spawnRequest_path(R9), R0
	MOVD spawnRequest_arguments(R9), R1
	MOVD spawnRequest_environment(R9), R2
	MOVD $SYS_execve, R8
	SVC

failed:
	NEG  R0, R0
	MOVD R0, spawnRequest_errno(R9)
	MOVD $126, R0
	MOVD $SYS_exit, R8
	SVC
	B    failed

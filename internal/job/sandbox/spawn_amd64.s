#include "go_asm.h"
#include "textflag.h"

#define SYS_clone 56
#define SYS_execve 59
#define SYS_exit 60
#define SYS_ptrace 101
#define SYS_futex 202
#define SYS_dup3 292
#define SYS_seccomp 317
#define SECCOMP_SET_MODE_FILTER 1
#define SECCOMP_FILTER_FLAG_SPEC_ALLOW 4
#define FUTEX_WAIT_PRIVATE 128

// func cloneAndExecute(flags uintptr, request *spawnRequest) int
TEXT ·cloneAndExecute(SB), NOSPLIT|NOFRAME, $0-24
	MOVQ flags+0(FP), DI
	MOVQ request+8(FP), BX
	XORL SI, SI
	XORL DX, DX
	XORL R10, R10
	XORL R8, R8
	MOVL $SYS_clone, AX
	SYSCALL
	TESTQ AX, AX
	JZ    child
	MOVQ  AX, ret+16(FP)
	RET

child:
	// The parent goes on using the stack.
	LEAQ spawnRequest_isHeld(BX), DI
	MOVL (DI), DX
	TESTL DX, DX
	JZ   released
	MOVL $FUTEX_WAIT_PRIVATE, SI
	MOVL $SYS_futex, AX
	SYSCALL
	JMP  child

released:
	// SI counts the descriptors.
	XORL SI, SI
	XORL DX, DX

duplicate:
	MOVQ  spawnRequest_descriptors(BX)(SI*8), DI
	MOVL  $SYS_dup3, AX
	SYSCALL
	TESTQ AX, AX
	JS    failed
	INCQ  SI
	CMPQ  SI, $3
	JNE   duplicate

	MOVQ  spawnRequest_filter(BX), DX
	TESTQ DX, DX
	JZ    filtered
	MOVL  $SECCOMP_SET_MODE_FILTER, DI
	MOVL  $SECCOMP_FILTER_FLAG_SPEC_ALLOW, SI
	MOVL  $SYS_seccomp, AX
	SYSCALL
	TESTQ AX, AX
	JS    failed

filtered:
	MOVQ  spawnRequest_ptraceKey(BX), R8
	TESTQ R8, R8
	JZ    execute
	XORL  DI, DI // PTRACE_TRACEME
	MOVL  $SYS_ptrace, AX
	SYSCALL
	XORL  R8, R8
	TESTQ AX, AX
	JS    failed

execute:
	MOVQ spawnRequest_path(BX), DI
	MOVQ spawnRequest_arguments(BX), SI
	MOVQ spawnRequest_environment(BX), DX
	MOVL $SYS_execve, AX
	SYSCALL

failed:
	NEGQ AX
	MOVQ AX, spawnRequest_errno(BX)
	MOVL $126, DI
	MOVL $SYS_exit, AX
	SYSCALL
	JMP  failed

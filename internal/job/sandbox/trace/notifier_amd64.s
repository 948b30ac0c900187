#include "textflag.h"

#define SYS_write 1
#define SYS_rt_sigreturn 15

// The kernel saves and restores all registers.
TEXT handleSignal<>(SB), NOSPLIT|NOFRAME, $0
	MOVQ ·notifierDescriptor(SB), DI
	LEAQ ·notifierIncrement(SB), SI
	MOVL $8, DX
	MOVL $SYS_write, AX
	SYSCALL
	RET

TEXT returnFromSignal<>(SB), NOSPLIT|NOFRAME, $0
	MOVL $SYS_rt_sigreturn, AX
	SYSCALL
	INT  $3

// func getHandlerAddresses() (handler, restorer uintptr)
TEXT ·getHandlerAddresses(SB), NOSPLIT, $0-16
	LEAQ handleSignal<>(SB), AX
	MOVQ AX, handler+0(FP)
	LEAQ returnFromSignal<>(SB), AX
	MOVQ AX, restorer+8(FP)
	RET

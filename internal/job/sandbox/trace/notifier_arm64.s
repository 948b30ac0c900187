#include "textflag.h"

#define SYS_write 64
#define SYS_rt_sigreturn 139

// The kernel saves and restores all registers.
TEXT handleSignal<>(SB), NOSPLIT|NOFRAME, $0
	MOVD ·notifierDescriptor(SB), R0
	MOVD $·notifierIncrement(SB), R1
	MOVD $8, R2
	MOVD $SYS_write, R8
	SVC
	RET

TEXT returnFromSignal<>(SB), NOSPLIT|NOFRAME, $0
	MOVD $SYS_rt_sigreturn, R8
	SVC
	UNDEF

// func getHandlerAddresses() (handler, restorer uintptr)
TEXT ·getHandlerAddresses(SB), NOSPLIT, $0-16
	MOVD $handleSignal<>(SB), R0
	MOVD R0, handler+0(FP)
	MOVD $returnFromSignal<>(SB), R0
	MOVD R0, restorer+8(FP)
	RET

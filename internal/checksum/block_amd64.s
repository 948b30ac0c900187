#include "textflag.h"

// FOLD moves the accumulator ahead by 256 bytes, and adds the bytes that lie there.
#define FOLD(offset, accumulator) \
	VPCLMULQDQ $0x00, Y8, accumulator, Y9;          \
	VPCLMULQDQ $0x11, Y8, accumulator, accumulator; \
	VPXOR      offset(SI), Y9, Y9;                  \
	VPXOR      Y9, accumulator, accumulator

// func foldBlocks(register uint32, data *byte, length int, factors *[2]uint64) uint32
TEXT ·foldBlocks(SB), NOSPLIT, $256-36
	MOVL register+0(FP), AX
	MOVQ data+8(FP), SI
	MOVQ length+16(FP), CX
	MOVQ factors+24(FP), DX
	ADDQ SI, CX

	VBROADCASTI128 (DX), Y8
	VMOVD          AX, X0
	VPXOR          (SI), Y0, Y0
	VMOVDQU        32(SI), Y1
	VMOVDQU        64(SI), Y2
	VMOVDQU        96(SI), Y3
	VMOVDQU        128(SI), Y4
	VMOVDQU        160(SI), Y5
	VMOVDQU        192(SI), Y6
	VMOVDQU        224(SI), Y7
	ADDQ           $256, SI

fold:
	PREFETCHT0 2048(SI)
	PREFETCHT0 2112(SI)
	PREFETCHT0 2176(SI)
	PREFETCHT0 2240(SI)
	FOLD(0, Y0)
	FOLD(32, Y1)
	FOLD(64, Y2)
	FOLD(96, Y3)
	FOLD(128, Y4)
	FOLD(160, Y5)
	FOLD(192, Y6)
	FOLD(224, Y7)
	ADDQ $256, SI
	CMPQ SI, CX
	JCS  fold

	// The accumulators are a message with the same remainder.
	VMOVDQU Y0, 0(SP)
	VMOVDQU Y1, 32(SP)
	VMOVDQU Y2, 64(SP)
	VMOVDQU Y3, 96(SP)
	VMOVDQU Y4, 128(SP)
	VMOVDQU Y5, 160(SP)
	VMOVDQU Y6, 192(SP)
	VMOVDQU Y7, 224(SP)
	VZEROUPPER
	XORL    AX, AX
	XORL    BX, BX

reduce:
	CRC32Q (SP)(BX*8), AX
	INCQ   BX
	CMPQ   BX, $32
	JLT    reduce

	MOVL AX, ret+32(FP)
	RET

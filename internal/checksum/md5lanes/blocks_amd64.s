// MD5 (RFC 1321) of eight messages in 256-bit registers. Y0-Y3 are the state, Y4-Y7 its value before the block,
// and Y8-Y15 temporaries. The block's sixteen words are on the stack, from BX.

#include "textflag.h"

// LOAD_ROW puts 16 bytes of two lanes into the halves of row.
#define LOAD_ROW(offset, low, high, half, row) \
	VMOVDQU     offset(low)(AX*1), half; \
	VINSERTI128 $1, offset(high)(AX*1), row, row

// LOAD_WORDS transposes four words of each lane.
#define LOAD_WORDS(offset) \
	LOAD_ROW(offset, R8, R12, X8, Y8);   \
	LOAD_ROW(offset, R9, R13, X9, Y9);   \
	LOAD_ROW(offset, R10, SI, X10, Y10); \
	LOAD_ROW(offset, R11, DI, X11, Y11); \
	VPUNPCKLDQ  Y9, Y8, Y12;             \
	VPUNPCKHDQ  Y9, Y8, Y13;             \
	VPUNPCKLDQ  Y11, Y10, Y14;           \
	VPUNPCKHDQ  Y11, Y10, Y15;           \
	VPUNPCKLQDQ Y14, Y12, Y8;            \
	VPUNPCKHQDQ Y14, Y12, Y9;            \
	VPUNPCKLQDQ Y15, Y13, Y10;           \
	VPUNPCKHQDQ Y15, Y13, Y11;           \
	VMOVDQA     Y8, (8*offset)(BX);      \
	VMOVDQA     Y9, (8*offset+32)(BX);   \
	VMOVDQA     Y10, (8*offset+64)(BX);  \
	VMOVDQA     Y11, (8*offset+96)(BX)

// Only the end of a step waits for b, the result of the preceding one.
#define STEP(ADD_FUNCTION, a, b, c, d, word, index, shift) \
	VPBROADCASTD (4*(index))(DX), Y8;   \
	VPADDD       (32*word)(BX), Y8, Y8; \
	VPADDD       Y8, a, a;              \
	ADD_FUNCTION(a, b, c, d);           \
	ROTATE(a, shift);                   \
	VPADDD       b, a, a

#define STEPS(function, index, w0, w1, w2, w3, s0, s1, s2, s3) \
	STEP(function, Y0, Y1, Y2, Y3, w0, index, s0);   \
	STEP(function, Y3, Y0, Y1, Y2, w1, index+1, s1); \
	STEP(function, Y2, Y3, Y0, Y1, w2, index+2, s2); \
	STEP(function, Y1, Y2, Y3, Y0, w3, index+3, s3)

#define LOAD_ARGUMENTS \
	MOVQ state+0(FP), R14; \
	MOVQ pointers+8(FP), AX; \
	MOVQ length+16(FP), CX; \
	MOVQ sines+24(FP), DX; \
	MOVQ 0(AX), R8; \
	MOVQ 8(AX), R9; \
	MOVQ 16(AX), R10; \
	MOVQ 24(AX), R11; \
	MOVQ 32(AX), R12; \
	MOVQ 40(AX), R13; \
	MOVQ 48(AX), SI; \
	MOVQ 56(AX), DI; \
	XORQ AX, AX; \
	LEAQ 31(SP), BX; \
	ANDQ $-32, BX; \
	VMOVDQU 0(R14), Y0; \
	VMOVDQU 32(R14), Y1; \
	VMOVDQU 64(R14), Y2; \
	VMOVDQU 96(R14), Y3

#define HASH_BLOCK \
	PREFETCHT0 512(R8)(AX*1); \
	PREFETCHT0 512(R9)(AX*1); \
	PREFETCHT0 512(R10)(AX*1); \
	PREFETCHT0 512(R11)(AX*1); \
	PREFETCHT0 512(R12)(AX*1); \
	PREFETCHT0 512(R13)(AX*1); \
	PREFETCHT0 512(SI)(AX*1); \
	PREFETCHT0 512(DI)(AX*1); \
	LOAD_WORDS(0); \
	LOAD_WORDS(16); \
	LOAD_WORDS(32); \
	LOAD_WORDS(48); \
	VMOVDQA Y0, Y4; \
	VMOVDQA Y1, Y5; \
	VMOVDQA Y2, Y6; \
	VMOVDQA Y3, Y7; \
	STEPS(ADD_F, 0, 0, 1, 2, 3, 7, 12, 17, 22); \
	STEPS(ADD_F, 4, 4, 5, 6, 7, 7, 12, 17, 22); \
	STEPS(ADD_F, 8, 8, 9, 10, 11, 7, 12, 17, 22); \
	STEPS(ADD_F, 12, 12, 13, 14, 15, 7, 12, 17, 22); \
	STEPS(ADD_G, 16, 1, 6, 11, 0, 5, 9, 14, 20); \
	STEPS(ADD_G, 20, 5, 10, 15, 4, 5, 9, 14, 20); \
	STEPS(ADD_G, 24, 9, 14, 3, 8, 5, 9, 14, 20); \
	STEPS(ADD_G, 28, 13, 2, 7, 12, 5, 9, 14, 20); \
	STEPS(ADD_H, 32, 5, 8, 11, 14, 4, 11, 16, 23); \
	STEPS(ADD_H, 36, 1, 4, 7, 10, 4, 11, 16, 23); \
	STEPS(ADD_H, 40, 13, 0, 3, 6, 4, 11, 16, 23); \
	STEPS(ADD_H, 44, 9, 12, 15, 2, 4, 11, 16, 23); \
	STEPS(ADD_I, 48, 0, 7, 14, 5, 6, 10, 15, 21); \
	STEPS(ADD_I, 52, 12, 3, 10, 1, 6, 10, 15, 21); \
	STEPS(ADD_I, 56, 8, 15, 6, 13, 6, 10, 15, 21); \
	STEPS(ADD_I, 60, 4, 11, 2, 9, 6, 10, 15, 21); \
	VPADDD Y4, Y0, Y0; \
	VPADDD Y5, Y1, Y1; \
	VPADDD Y6, Y2, Y2; \
	VPADDD Y7, Y3, Y3; \
	ADDQ $64, AX

#define STORE_STATE \
	VMOVDQU Y0, 0(R14); \
	VMOVDQU Y1, 32(R14); \
	VMOVDQU Y2, 64(R14); \
	VMOVDQU Y3, 96(R14); \
	VZEROUPPER

// The halves of G have no bit in common, so they are added apart. I subtracts its complement, and then 1.
#define ADD_F(a, b, c, d) VPXOR c, d, Y9; VPAND b, Y9, Y9; VPXOR d, Y9, Y9; VPADDD Y9, a, a
#define ADD_G(a, b, c, d) VPANDN c, d, Y9; VPADDD Y9, a, a; VPAND b, d, Y9; VPADDD Y9, a, a
#define ADD_H(a, b, c, d) VPXOR c, d, Y9; VPXOR b, Y9, Y9; VPADDD Y9, a, a
#define ADD_I(a, b, c, d) VPCMPEQD Y9, Y9, Y9; VPADDD Y9, a, a; VPANDN d, b, Y9; VPXOR c, Y9, Y9; VPSUBD Y9, a, a
#define ROTATE(a, shift) VPSLLD $shift, a, Y9; VPSRLD $(32-shift), a, a; VPOR Y9, a, a

// func hashBlocksAVX2(state *laneState, pointers *[8]*byte, length int, sines *[64]uint32)
TEXT ·hashBlocksAVX2(SB), NOSPLIT, $544-32
	LOAD_ARGUMENTS

block:
	HASH_BLOCK
	CMPQ AX, CX
	JLT  block
	STORE_STATE
	RET

#undef ADD_F
#undef ADD_G
#undef ADD_H
#undef ADD_I
#undef ROTATE

// In a truth table of VPTERNLOGD, the operands d, b and c have the bits 0xF0, 0xCC and 0xAA.
#define ADD_TABLE(table, a, b, c, d) VMOVDQA d, Y9; VPTERNLOGD $table, c, b, Y9; VPADDD Y9, a, a
#define ADD_F(a, b, c, d) ADD_TABLE(0xB8, a, b, c, d)
#define ADD_G(a, b, c, d) ADD_TABLE(0xCA, a, b, c, d)
#define ADD_H(a, b, c, d) ADD_TABLE(0x96, a, b, c, d)
#define ADD_I(a, b, c, d) ADD_TABLE(0x65, a, b, c, d)
#define ROTATE(a, shift) VPROLD $shift, a, a

// func hashBlocksAVX512(state *laneState, pointers *[8]*byte, length int, sines *[64]uint32)
TEXT ·hashBlocksAVX512(SB), NOSPLIT, $544-32
	LOAD_ARGUMENTS

block:
	HASH_BLOCK
	CMPQ AX, CX
	JLT  block
	STORE_STATE
	RET

#include "go_asm.h"
#include "textflag.h"

#define BITS AX
#define DECODER BX
// Only the lowest six bits of COUNT are meaningful.
#define COUNT CX
#define ENTRY DX
#define INPUT SI
#define OUTPUT DI
#define INPUT_LIMIT R8
#define OUTPUT_LIMIT R9
#define MEMBER_START R10
#define INDEX R11

#define READER(field) (inflater_bitReader+field)(DECODER)

// REFILL leaves 64 valid bits, of which COUNT covers at least 56.
#define REFILL \
	SHLXQ COUNT, (INPUT), R12; \
	ORQ   R12, BITS; \
	MOVL  COUNT, R12; \
	NOTL  R12; \
	ANDL  $63, R12; \
	SHRL  $3, R12; \
	ADDQ  R12, INPUT; \
	ORL   $56, COUNT

#define SET_INDEX \
	MOVL BITS, INDEX; \
	ANDL $((1<<const_stepBits)-1), INDEX

// STEP consumes at most 24 bits. With distance 0 it copies the literals from the table itself.
#define STEP \
	MOVQ    inflater_steps(DECODER)(INDEX*8), ENTRY; \
	TESTL   ENTRY, ENTRY; \
	JS      slow; \
	LEAQ    (inflater_steps+6)(DECODER)(INDEX*8), R13; \
	BZHIQ   ENTRY, BITS, R12; \
	SHRXQ   ENTRY, BITS, BITS; \
	SET_INDEX; \
	SUBL    ENTRY, COUNT; \
	MOVBLZX -5(R13), R14; \
	SHRXL   R14, R12, R12; \
	MOVWLZX -2(R13), R14; \
	ADDL    R14, R12; \
	MOVQ    OUTPUT, R14; \
	SUBQ    R12, R14; \
	CMPQ    R14, MEMBER_START; \
	JB      invalid; \
	TESTL   R12, R12; \
	CMOVQEQ R13, R14; \
	MOVOU   (R14), X0; \
	MOVOU   X0, (OUTPUT); \
	SHRL    $const_stepSizeShift, ENTRY; \
	ADDQ    ENTRY, OUTPUT

// GET_VALUE is entry.getValue. It overwrites entry.
#define GET_VALUE(entry, bits, value) \
	BZHIQ entry, bits, value; \
	SHRL  $8, entry; \
	SHRXL entry, value, value; \
	SHRL  $8, entry; \
	ADDL  entry, value

// func inflateSteps(d *inflater) bool
TEXT ·inflateSteps(SB), NOSPLIT, $0-9
	MOVQ d+0(FP), DECODER
	MOVB $1, ret+8(FP)
	MOVQ READER(bitReader_buffer), BITS
	MOVQ READER(bitReader_count), COUNT

	// The first round has three refills, each of which loads eight bytes.
	MOVQ READER(bitReader_input), INPUT
	MOVQ READER(bitReader_input+8), INPUT_LIMIT
	LEAQ -24(INPUT)(INPUT_LIMIT*1), INPUT_LIMIT
	ADDQ READER(bitReader_position), INPUT

	MOVQ inflater_output(DECODER), OUTPUT
	MOVQ (inflater_output+8)(DECODER), OUTPUT_LIMIT
	LEAQ -const_outputPaddingBytes(OUTPUT)(OUTPUT_LIMIT*1), OUTPUT_LIMIT
	MOVQ inflater_memberStart(DECODER), MEMBER_START
	ADDQ OUTPUT, MEMBER_START
	ADDQ inflater_size(DECODER), OUTPUT

	CMPQ INPUT, INPUT_LIMIT
	JGT  exit
	REFILL
	SET_INDEX

	PCALIGN $64

loop:
	CMPQ INPUT, INPUT_LIMIT
	JGT  exit
	CMPQ OUTPUT, OUTPUT_LIMIT
	JA   exit

	// Two steps leave 16 valid bits, so the next lookup does not wait for the refill.
	REFILL
	STEP
	STEP
	JMP loop

slow:
	// R14 becomes the entry of the distance. Nothing is consumed until both symbols are known.
	SHRQ  $32, ENTRY
	TESTL $const_rangeKind, ENTRY
	JZ    exit
	SHRXQ ENTRY, BITS, INDEX
	ANDL  $const_tableMask, INDEX
	MOVL  (inflater_distances+huffmanCode_table)(DECODER)(INDEX*4), R14
	REFILL
	TESTL $const_rangeKind, R14
	JZ    exit
	SUBL  ENTRY, COUNT
	SUBL  R14, COUNT
	SHRXQ ENTRY, BITS, R15
	GET_VALUE(ENTRY, BITS, R12)
	SHRXQ R14, R15, BITS
	SET_INDEX
	GET_VALUE(R14, R15, R13)

	// R12 is the length and R13 the distance. R14 becomes the source and R15 the destination.
	MOVQ OUTPUT, R14
	MOVQ OUTPUT, R15
	SUBQ R13, R14
	CMPQ R14, MEMBER_START
	JB   invalid
	ADDQ R12, OUTPUT
	CMPL R13, $const_wideBytes
	JB   repeat

copy:
	MOVOU (R14), X0
	MOVOU X0, (R15)
	MOVOU 16(R14), X0
	MOVOU X0, 16(R15)
	MOVOU 32(R14), X0
	MOVOU X0, 32(R15)
	ADDQ  $48, R14
	ADDQ  $48, R15
	CMPQ  R15, OUTPUT
	JB    copy
	JMP   loop

repeat:
	SHLL    $5, R13
	LEAQ    ·repetitions(SB), R12
	MOVOU   (R14), X0
	MOVOU   (R12)(R13*1), X1
	MOVBLZX const_wideBytes(R12)(R13*1), R13
	PSHUFB  X1, X0

store:
	MOVOU X0, (R15)
	MOVOU X0, (R15)(R13*1)
	LEAQ  (R15)(R13*2), R15
	CMPQ  R15, OUTPUT
	JB    store
	JMP   loop

invalid:
	MOVB $0, ret+8(FP)

exit:
	ANDL $63, COUNT
	MOVQ BITS, READER(bitReader_buffer)
	MOVQ COUNT, READER(bitReader_count)
	SUBQ READER(bitReader_input), INPUT
	MOVQ INPUT, READER(bitReader_position)
	SUBQ inflater_output(DECODER), OUTPUT
	MOVQ OUTPUT, inflater_size(DECODER)
	RET

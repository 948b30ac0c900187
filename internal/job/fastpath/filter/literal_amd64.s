#include "go_asm.h"
#include "textflag.h"

#define LOAD_PROBE(index, address, value) \
	MOVQ         (literal_offsets+8*index)(BX), address; \
	ADDQ         SI, address; \
	VPBROADCASTB (literal_values+index)(BX), value

// func findCandidateInVectors(l *literal, text []byte) (offset int, isCandidate bool)
TEXT ·findCandidateInVectors(SB), NOSPLIT, $0-41
	MOVQ l+0(FP), BX
	MOVQ text_base+8(FP), SI
	MOVQ text_len+16(FP), DX
	SUBQ (literal_text+8)(BX), DX
	SUBQ $32, DX
	LOAD_PROBE(0, R8, Y0)
	LOAD_PROBE(1, R9, Y1)
	LOAD_PROBE(2, R10, Y2)
	LOAD_PROBE(3, R11, Y3)
	LOAD_PROBE(4, R12, Y4)
	LOAD_PROBE(5, R13, Y5)
	MOVB $0, isCandidate+40(FP)
	MOVQ $-32, AX

loop:
	ADDQ      $32, AX
	CMPQ      AX, DX
	JGT       exit
	VPCMPEQB  (R8)(AX*1), Y0, Y6
	VPCMPEQB  (R9)(AX*1), Y1, Y7
	VPCMPEQB  (R10)(AX*1), Y2, Y8
	VPCMPEQB  (R11)(AX*1), Y3, Y9
	VPCMPEQB  (R12)(AX*1), Y4, Y10
	VPCMPEQB  (R13)(AX*1), Y5, Y11
	VPAND     Y6, Y7, Y6
	VPAND     Y8, Y9, Y8
	VPAND     Y10, Y11, Y10
	VPAND     Y6, Y8, Y6
	VPAND     Y6, Y10, Y6
	VPMOVMSKB Y6, CX
	TESTL     CX, CX
	JZ        loop
	BSFL      CX, CX
	ADDQ      CX, AX
	MOVB      $1, isCandidate+40(FP)

exit:
	VZEROUPPER
	MOVQ AX, offset+32(FP)
	RET

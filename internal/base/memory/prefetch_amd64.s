#include "textflag.h"

// func prefetchLines(start unsafe.Pointer, byteCount uintptr)
TEXT ·prefetchLines(SB), NOSPLIT, $0-16
	MOVQ start+0(FP), AX
	MOVQ byteCount+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX

loop:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JCS        loop
	RET

// The last byte has a prefetch of its own, so that no branch depends on the alignment of a start.
// func prefetchEach(starts []unsafe.Pointer, byteCount uintptr)
TEXT ·prefetchEach(SB), NOSPLIT, $0-32
	MOVQ  starts_base+0(FP), SI
	MOVQ  starts_len+8(FP), CX
	MOVQ  byteCount+24(FP), DX
	TESTQ CX, CX
	JEQ   done

nextStart:
	MOVQ (SI), AX
	LEAQ -1(AX)(DX*1), BX

nextLine:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JCS        nextLine
	PREFETCHT0 (BX)
	ADDQ       $8, SI
	DECQ       CX
	JNE        nextStart

done:
	RET

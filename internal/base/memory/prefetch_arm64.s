#include "textflag.h"

// func prefetchLines(start unsafe.Pointer, byteCount uintptr)
TEXT ·prefetchLines(SB), NOSPLIT, $0-16
	MOVD start+0(FP), R0
	MOVD byteCount+8(FP), R1
	ADD  R0, R1
	AND  $-64, R0

loop:
	PRFM (R0), PLDL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  loop
	RET

// The last byte has a prefetch of its own, so that no branch depends on the alignment of a start.
// func prefetchEach(starts []unsafe.Pointer, byteCount uintptr)
TEXT ·prefetchEach(SB), NOSPLIT, $0-32
	MOVD starts_base+0(FP), R2
	MOVD starts_len+8(FP), R3
	MOVD byteCount+24(FP), R4
	SUB  $1, R4
	CBZ  R3, done

nextStart:
	MOVD.P 8(R2), R0
	ADD    R4, R0, R1

nextLine:
	PRFM (R0), PLDL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  nextLine
	PRFM (R1), PLDL1KEEP
	SUB  $1, R3
	CBNZ R3, nextStart

done:
	RET

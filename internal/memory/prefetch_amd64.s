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

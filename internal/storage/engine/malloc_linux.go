package engine

// With cgo, the block cache comes from malloc. glibc reuses a freed block only within its arena, and each thread may have another, so
// the cache would take up to its size for each arena. The limit must be set before the first thread starts.
// See journal/bugs/cgo-exceeds-memory-budget.md.

/*
#include <malloc.h>

#ifdef M_ARENA_MAX
__attribute__((constructor)) static void limit_arena_count(void) { mallopt(M_ARENA_MAX, 1); }
#endif
*/
import "C"

// Package hugepage backs the Go heap with transparent huge pages.
//
// Nodes spend much of their time on cache misses in a large heap, and with small pages each miss is
// also a page walk, which a hypervisor makes several times longer. The Go runtime leaves huge pages to
// the system's setting, and the common setting "madvise" gives them only to a process that asks.
// journal/memory-latency.md has the measurements.
package hugepage

// Package process holds the operating system settings with which a node's process runs faster. None
// changes what the node does, so one that the system refuses is ignored. journal/process-settings.md has
// the measurements.
package process

import (
	"os"
	"runtime/debug"
)

// gcPercent halves the collector's work, and the time in which it takes every idle processor.
const gcPercent = 200

// Tune applies the settings. Call it once, before the heap grows.
func Tune() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	tuneSystem()
}

package daemon

import (
	"fmt"
	"os"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
)

const (
	clockFileName = "measured-time"
	// clockFileFormat has the id of a boot, and the measured time at its start. The line feed shows that the file is complete.
	clockFileFormat = "%s %d\n"
	// maxClockFileError is how far the measured time may differ from that of the file before the file is written again.
	maxClockFileError = time.Second
)

// bootTime is a reading of the kernel's clock, which no step of the time of day affects, and which outlasts a process.
type bootTime struct {
	bootID string // empty if there is no such clock
	uptime time.Duration
}

// clockFile carries oracle.Settings.MeasuredTime to the next process on the same boot of the machine. So the oracle can tell a stop
// of all its voters from a step of their clocks. The file is not synced, since a reboot voids it anyway.
type clockFile struct {
	path      string
	readClock func() bootTime
	savedBase kv.Timestamp // the measured time at the boot, or 0
}

// loadTime returns the measured time now, or 0 unless the file is from this boot.
func (f *clockFile) loadTime() kv.Timestamp {
	text, err := os.ReadFile(f.path)
	var bootID string
	var base kv.Timestamp
	if err == nil {
		_, err = fmt.Sscanf(string(text), clockFileFormat, &bootID, &base)
	}
	now := f.readClock()
	if err != nil || string(text) != fmt.Sprintf(clockFileFormat, now.bootID, base) {
		return 0
	}
	f.savedBase = base
	return base + kv.Timestamp(now.uptime.Microseconds())
}

// saveTime takes the measured time now, or 0 if there is none.
func (f *clockFile) saveTime(measured kv.Timestamp) error {
	now := f.readClock()
	base := kv.SubtractDuration(measured, now.uptime)
	if now.bootID == "" || measured == 0 || kv.SubtractDuration(max(base, f.savedBase), maxClockFileError) <= min(base, f.savedBase) {
		return nil
	}
	if err := os.WriteFile(f.path, fmt.Appendf(nil, clockFileFormat, now.bootID, base), 0o600); err != nil {
		return err
	}
	f.savedBase = base
	return nil
}

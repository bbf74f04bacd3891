package daemon

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage/peer"
)

const (
	clockFileName = "measured-time"
	// clockFileFormat has the id of a boot, the measured time at its start, and Measurement.Since. Its length is fixed, so the
	// file is overwritten without a truncation, after which a crash would leave it empty.
	clockFileFormat = "%s %020d %020d\n"
	// maxClockFileError is how far a measurement may differ from that of the file before the file is written again.
	maxClockFileError = time.Second
)

// bootTime is a reading of the kernel's clock, which no step of the time of day affects, and which outlasts a process.
type bootTime struct {
	bootID string // empty if there is no such clock
	uptime time.Duration
}

// clockFile carries a peer.Measurement to the next process on the same boot of the machine. So the oracle can tell a stop
// of all its voters from a step of their clocks. The file is not synced, since a reboot voids it anyway.
type clockFile struct {
	path      string
	readClock func() bootTime
	saved     peer.Measurement // with the Time of the boot
}

// loadTime returns the measurement now, or the zero value unless the file is from this boot.
func (f *clockFile) loadTime() peer.Measurement {
	text, err := os.ReadFile(f.path)
	var bootID string
	var base, since kv.Timestamp
	if err == nil {
		_, err = fmt.Sscanf(string(text), clockFileFormat, &bootID, &base, &since)
	}
	now := f.readClock()
	if err != nil || string(text) != fmt.Sprintf(clockFileFormat, now.bootID, base, since) {
		return peer.Measurement{}
	}
	f.saved = peer.Measurement{Time: base, Since: since}
	return peer.Measurement{Time: base + kv.Timestamp(now.uptime.Microseconds()), Since: since}
}

// saveTime takes the measurement now, or the zero value if there is none.
func (f *clockFile) saveTime(measured peer.Measurement) error {
	now := f.readClock()
	base := kv.SubtractDuration(measured.Time, now.uptime)
	if now.bootID == "" || measured.Time == 0 || isWithinFileError(base, f.saved.Time) && isWithinFileError(measured.Since, f.saved.Since) {
		return nil
	}
	file, err := os.OpenFile(f.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, clockFileFormat, now.bootID, base, measured.Since)
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	f.saved = peer.Measurement{Time: base, Since: measured.Since}
	return nil
}

func isWithinFileError(first, second kv.Timestamp) bool {
	return kv.SubtractDuration(max(first, second), maxClockFileError) <= min(first, second)
}

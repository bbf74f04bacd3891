package daemon

import (
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// readBootClock returns the zero bootTime if the kernel does not tell it.
func readBootClock() bootTime {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	var uptime unix.Timespec
	if err != nil || unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime) != nil {
		return bootTime{}
	}
	return bootTime{strings.TrimSpace(string(id)), time.Duration(uptime.Nano())}
}

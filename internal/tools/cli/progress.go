package cli

import (
	"fmt"
	"io"
	"time"
)

// progressPrinter prints at most a line per second, and nothing in the first second. Its calls must not overlap.
type progressPrinter struct {
	output   io.Writer
	lineTime time.Time
	// The current phase, and its first report.
	phase         string
	firstTime     time.Time
	firstFraction float64
}

func newProgressPrinter(output io.Writer) *progressPrinter {
	return &progressPrinter{output: output, lineTime: time.Now()}
}

// printProgress takes a doneFraction of 0 if that is unknown.
func (p *progressPrinter) printProgress(phase, amount string, doneFraction float64) {
	now := time.Now()
	if phase != p.phase {
		p.phase, p.firstTime, p.firstFraction = phase, now, doneFraction
	}
	if now.Sub(p.lineTime) < time.Second {
		return
	}
	var estimate string
	if gained := doneFraction - p.firstFraction; gained > 0 {
		timeLeft := time.Duration(float64(now.Sub(p.firstTime)) * (1 - doneFraction) / gained)
		estimate = fmt.Sprintf(", %d%%, about %v left", int(100*doneFraction), timeLeft.Round(time.Second))
	}
	p.lineTime = now
	fmt.Fprintf(p.output, "%s: %s so far%s.\n", phase, amount, estimate)
}

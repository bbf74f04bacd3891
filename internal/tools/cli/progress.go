package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/readset/readset/internal/base/progress"
)

// progressPrinter prints at most a line per second, and nothing in the first second. Its calls must not overlap.
type progressPrinter struct {
	output    io.Writer
	lineTime  time.Time
	estimator progress.Estimator
}

func newProgressPrinter(output io.Writer) *progressPrinter {
	return &progressPrinter{output: output, lineTime: time.Now()}
}

// printProgress takes a doneFraction of 0 if that is unknown.
func (p *progressPrinter) printProgress(phase, amount string, doneFraction float64) {
	estimate := p.estimator.DescribeTimeLeft(phase, doneFraction)
	if time.Since(p.lineTime) < time.Second {
		return
	}
	p.lineTime = time.Now()
	fmt.Fprintf(p.output, "%s: %s so far%s.\n", phase, amount, estimate)
}

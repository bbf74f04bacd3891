// Package progress estimates the time that a long job has left.
package progress

import (
	"fmt"
	"time"
)

// Estimator extrapolates from the first report of a phase. The zero value is ready for use.
type Estimator struct {
	phase         string
	firstTime     time.Time
	firstFraction float64
}

// DescribeTimeLeft returns a text such as ", 40%, about 1m30s left", or "" until the phase has advanced. A doneFraction of 0 is unknown.
func (e *Estimator) DescribeTimeLeft(phase string, doneFraction float64) string {
	if phase != e.phase {
		e.phase, e.firstTime, e.firstFraction = phase, time.Now(), doneFraction
	}
	gained := doneFraction - e.firstFraction
	if gained <= 0 {
		return ""
	}
	timeLeft := time.Duration(float64(time.Since(e.firstTime)) * (1 - doneFraction) / gained)
	return fmt.Sprintf(", %d%%, about %v left", int(100*doneFraction), timeLeft.Round(time.Second))
}

package function

import (
	"log/slog"
	"sync"

	"golang.org/x/time/rate"
)

// DetailKey is the log attribute that holds Error.Detail.
const DetailKey = "detail"

// ThrownLog shows developers the stacks that clients never see. Clients decide how often a
// function throws, so it drops what exceeds a fixed rate. The zero value is ready for use.
type ThrownLog struct {
	initialize sync.Once
	limiter    *rate.Limiter
}

// Write logs an error that the function called name threw, unless thrown is nil or has no detail.
func (l *ThrownLog) Write(logger *slog.Logger, name string, thrown *Error, attributes ...any) {
	const entriesPerSecond, burstSize = 2, 20
	if thrown == nil || thrown.Detail == "" {
		return
	}
	l.initialize.Do(func() { l.limiter = rate.NewLimiter(entriesPerSecond, burstSize) })
	if l.limiter.Allow() {
		logger.Info("function threw", append([]any{NameKey, name, DetailKey, thrown.Detail}, attributes...)...)
	}
}

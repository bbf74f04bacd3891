package function

import "time"

// Native is a Function that runs outside a sandbox. Its run may end the process, and cannot be stopped.
type Native interface {
	// GetTimeLimit returns the running time after which the next read of a query or a mutation fails.
	GetTimeLimit() time.Duration
}

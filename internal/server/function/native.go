package function

import "time"

// Native is a Function that runs outside a sandbox. Its run may end the process, and cannot be stopped.
type Native interface {
	// GetTimeLimit returns the running time after which the next read of a query or a mutation fails.
	GetTimeLimit() time.Duration
}

// RunTimeObserver measures the running time of a run of a Native function, without seeing its reads.
type RunTimeObserver interface {
	// ObserveRunTime follows a read that took measurable time. runTime is what the run has spent outside reads.
	ObserveRunTime(runTime time.Duration)
}

package indexload

import (
	"fmt"
	"io"
)

// Measurement is the result of one workload.
type Measurement struct {
	Workload          string  `json:"workload"`
	RowCount          int     `json:"rowCount"`
	SubscriptionCount int     `json:"subscriptionCount"`
	CommitsPerSecond  float64 `json:"commitsPerSecond"`
	RerunsPerSecond   float64 `json:"rerunsPerSecond"`
	RetryCount        float64 `json:"retryCount"`
	// A delivery lasts from when a write is due to its arrival at a subscriber.
	DeliveryP50Ms    float64 `json:"deliveryP50Ms"`
	DeliveryP99Ms    float64 `json:"deliveryP99Ms"`
	FirstResultP50Ms float64 `json:"firstResultP50Ms"`
	FirstResultP99Ms float64 `json:"firstResultP99Ms"`
	CPUCores         float64 `json:"cpuCores"` // of all nodes
	// PlainWriteUs and IndexedWriteUs are the CPU time of all nodes for a commit that updates one row, without subscriptions.
	PlainWriteUs   float64 `json:"plainWriteUs"`
	IndexedWriteUs float64 `json:"indexedWriteUs"`
	// PlainRowUs and IndexedRowUs are the same for each row of a commit of 500 rows.
	PlainRowUs   float64 `json:"plainRowUs"`
	IndexedRowUs float64 `json:"indexedRowUs"`
	// RestartMs lasts from the start of a server's process to its first answer, after the writes.
	RestartMs float64 `json:"restartMs"`
}

// Report is the result of a run in which every checked result was right.
type Report struct {
	Measurements []Measurement `json:"measurements"`
}

// WriteText prints a line for each workload.
func (r *Report) WriteText(output io.Writer) {
	for _, m := range r.Measurements {
		fmt.Fprintf(output, "%s: %d rows, %d subscriptions, %.0f commits/s, %.0f re-runs/s, %.0f retries, %.1f cores; "+
			"delivery p50 %.1f, p99 %.1f ms; first result p50 %.1f, p99 %.1f ms, after a restart %.0f ms; "+
			"CPU with and without the index: %.0f and %.0f µs a commit, %.1f and %.1f µs a row of a batch\n",
			m.Workload, m.RowCount, m.SubscriptionCount, m.CommitsPerSecond, m.RerunsPerSecond, m.RetryCount, m.CPUCores,
			m.DeliveryP50Ms, m.DeliveryP99Ms, m.FirstResultP50Ms, m.FirstResultP99Ms, m.RestartMs,
			m.IndexedWriteUs, m.PlainWriteUs, m.IndexedRowUs, m.PlainRowUs)
	}
}

// GetFailure returns nil, since Run fails after a wrong result.
func (*Report) GetFailure() error { return nil }

package largedata

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
)

// The names of the measurements that every run has.
const (
	importName = "import"
	steadyName = "steady" // the foreground alone
)

// Measurement describes one job. A field that does not apply is 0.
type Measurement struct {
	Job           string  `json:"job"`
	Seconds       float64 `json:"seconds"`
	RowsPerSecond float64 `json:"rowsPerSecond"`
	// A claim lasts from when it is due until its board shows it.
	ClaimP50Ms        float64 `json:"claimP50Ms"`
	ClaimP99Ms        float64 `json:"claimP99Ms"`
	StorageCPUSeconds float64 `json:"storageCpuSeconds"`
	ServerCPUSeconds  float64 `json:"serverCpuSeconds"`
	CommandCPUSeconds float64 `json:"commandCpuSeconds"`
	CommandMemory     uint64  `json:"commandMemoryMiB"` // at its peak
}

// Report is the result of a run in which every checked result was right.
type Report struct {
	RowCount int `json:"rowCount"`
	// CacheRatio is the size of a store after the import, against that of its block cache.
	CacheRatio   float64       `json:"cacheRatio"`
	Measurements []Measurement `json:"measurements"`
	Loss         *Loss         `json:"loss,omitempty"` // nil without that job
}

// WriteText prints a line for each job.
func (r *Report) WriteText(output io.Writer) {
	fmt.Fprintf(output, "%d rows; a store has %.1f times its block cache\n", r.RowCount, r.CacheRatio)
	steady := r.Measurements[slices.IndexFunc(r.Measurements, func(m Measurement) bool { return m.Job == steadyName })]
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "job\ts\trows/s\tclaim p50 ms\tp99 ms\tof steady\tCPU s: storage\tservers\tcommand\tcommand MiB")
	for _, m := range r.Measurements {
		fmt.Fprintf(table, "%s\t%.1f\t%.0f\t%.1f\t%.1f\t%.1fx\t%.0f\t%.0f\t%.0f\t%d\n", m.Job, m.Seconds, m.RowsPerSecond, m.ClaimP50Ms, m.ClaimP99Ms,
			m.ClaimP99Ms/steady.ClaimP99Ms, m.StorageCPUSeconds, m.ServerCPUSeconds, m.CommandCPUSeconds, m.CommandMemory)
	}
	_ = table.Flush() // like the other writes
	if loss := r.Loss; loss != nil {
		fmt.Fprintf(output, "lost with the cluster: %d claims, of the last %.2f s; highest lag of the continuous backup: %.2f s\n", loss.ClaimCount, loss.Seconds, loss.MaxLagSeconds)
	}
}

// GetFailure returns nil, since Run fails after a wrong result.
func (*Report) GetFailure() error { return nil }

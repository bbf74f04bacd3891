// Package stage traces where the time of a commit and its pushes goes. Each process reports the stages that it sees in one
// histogram, whose label values docs/operations.md lists in order.
package stage

import (
	"errors"

	"github.com/prometheus/client_golang/prometheus"
)

// NewObserver returns the histogram of one stage. registerer may be nil.
func NewObserver(registerer prometheus.Registerer, name string) prometheus.Observer {
	stages := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "readset_stage_seconds", Help: "Duration of each stage between a mutation's arrival and its pushes.",
		Buckets: prometheus.ExponentialBuckets(0.00005, 2, 17),
	}, []string{"stage"})
	if registerer != nil {
		if registered, isShared := errors.AsType[prometheus.AlreadyRegisteredError](registerer.Register(stages)); isShared {
			stages = registered.ExistingCollector.(*prometheus.HistogramVec)
		}
	}
	return stages.WithLabelValues(name)
}

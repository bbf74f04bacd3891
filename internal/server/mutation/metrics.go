package mutation

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/readset/readset/internal/base/stage"
)

type metrics struct {
	latency                                 prometheus.Histogram
	duplicates                              prometheus.Counter
	queueSeconds, runSeconds, commitSeconds prometheus.Observer
	retries, failures                       *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer) metrics {
	factory := promauto.With(registerer)
	return metrics{
		queueSeconds:  stage.NewObserver(registerer, "queue"),
		runSeconds:    stage.NewObserver(registerer, "run"),
		commitSeconds: stage.NewObserver(registerer, "commit"),
		latency: factory.NewHistogram(prometheus.HistogramOpts{
			Name:    "readset_mutation_seconds",
			Help:    "Duration of committed mutations, retries included.",
			Buckets: []float64{.001, .002, .005, .01, .02, .05, .1, .25, .5, 1, 2, 5, 10},
		}),
		duplicates: factory.NewCounter(prometheus.CounterOpts{
			Name: "readset_mutation_duplicates_total", Help: "Mutations answered from the record of an earlier attempt.",
		}),
		retries: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "readset_mutation_retries_total", Help: "Attempts of called mutations that the server repeated.",
		}, []string{"reason"}),
		failures: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "readset_mutation_failures_total", Help: "Mutations that ended in an error other than a thrown one.",
		}, []string{"code"}),
	}
}

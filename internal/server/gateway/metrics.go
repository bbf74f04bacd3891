package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/server/budget"
)

type metrics struct {
	fullUpdates, deltaUpdates, unchangedUpdates, staleUpdates, errorUpdates prometheus.Counter

	writes, writtenBytes, heartbeats       prometheus.Counter
	requests, disconnections, moveRequests *prometheus.CounterVec
	delay                                  prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer, limits *limiter, memory *budget.Budget) *metrics {
	factory := promauto.With(registerer)
	for index, name := range [resourceCount]string{"connections", "subscriptions", "requests_in_flight"} {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "readset_gateway_" + name, Help: "Current " + resourceNames[index] + "."},
			func() float64 { return float64(limits.getServerUsage()[index]) })
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "readset_gateway_memory_bytes", Help: "Memory charged to clients."},
		func() float64 { return float64(memory.GetUsedBytes()) })
	factory.NewGauge(prometheus.GaugeOpts{Name: "readset_gateway_memory_limit_bytes", Help: "Memory for clients."}).Set(float64(memory.GetLimitBytes()))
	updates := factory.NewCounterVec(prometheus.CounterOpts{Name: "readset_gateway_pushes_total", Help: "Subscription updates sent, by type."}, []string{"type"})
	return &metrics{
		fullUpdates:      updates.WithLabelValues(protocol.TypeResult),
		deltaUpdates:     updates.WithLabelValues(protocol.TypeDelta),
		unchangedUpdates: updates.WithLabelValues(protocol.TypeUnchanged),
		staleUpdates:     updates.WithLabelValues(protocol.TypeStale),
		errorUpdates:     updates.WithLabelValues(protocol.TypeError),
		writes:           factory.NewCounter(prometheus.CounterOpts{Name: "readset_gateway_writes_total", Help: "Writes to WebSockets."}),
		writtenBytes:     factory.NewCounter(prometheus.CounterOpts{Name: "readset_gateway_written_bytes_total", Help: "Bytes written to WebSockets, before TLS."}),
		heartbeats:       factory.NewCounter(prometheus.CounterOpts{Name: "readset_gateway_heartbeats_total", Help: "Heartbeats sent to WebSockets that were otherwise silent."}),
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "readset_gateway_requests_total", Help: "Queries and mutations, and refused subscriptions, by type and error code.",
		}, []string{"type", "code"}),
		delay: factory.NewGauge(prometheus.GaugeOpts{Name: "readset_gateway_delay_seconds", Help: "The delay that this server reports to clients."}),
		moveRequests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "readset_gateway_move_requests_total", Help: "Requests that a client move to a better server, by reason.",
		}, []string{"reason"}),
		disconnections: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "readset_gateway_disconnections_total", Help: "Closed WebSockets, by reason.",
		}, []string{"reason"}),
	}
}

func (m *metrics) countUpdate(updateType string) {
	switch updateType {
	case protocol.TypeDelta:
		m.deltaUpdates.Inc()
	case protocol.TypeUnchanged:
		m.unchangedUpdates.Inc()
	case protocol.TypeResult:
		m.fullUpdates.Inc()
	case protocol.TypeStale:
		m.staleUpdates.Inc()
	case protocol.TypeError:
		m.errorUpdates.Inc()
	}
}

func (m *metrics) countRequest(requestType string, failure *protocol.Error) {
	code := "ok"
	if failure != nil {
		code = string(failure.Code)
	}
	m.requests.WithLabelValues(requestType, code).Inc()
}

package mesh

import (
	"fmt"
	"reflect"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/readset/readset/internal/cluster/wire"
)

// envelopeCounters counts packets by what caused them. Mesh.mutex guards it.
type envelopeCounters struct {
	vector *prometheus.CounterVec
	byType map[reflect.Type]prometheus.Counter
}

func newEnvelopeCounters(registerer prometheus.Registerer) *envelopeCounters {
	return &envelopeCounters{byType: map[reflect.Type]prometheus.Counter{}, vector: promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "readset_envelopes_total", Help: "Frames sent to other nodes, by the type of their first message.",
	}, []string{"type"})}
}

func (c *envelopeCounters) count(envelope *wire.Envelope) {
	if len(envelope.Messages) == 0 {
		c.vector.WithLabelValues("Ping").Inc()
		return
	}
	bodyType := reflect.TypeOf(envelope.Messages[0].GetBody())
	counter := c.byType[bodyType]
	if counter == nil {
		_, name, _ := strings.Cut(fmt.Sprint(bodyType), "_")
		counter = c.vector.WithLabelValues(name)
		c.byType[bodyType] = counter
	}
	counter.Inc()
}

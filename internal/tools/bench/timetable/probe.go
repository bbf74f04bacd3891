package timetable

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const (
	probeInterval = 50 * time.Millisecond
	// probeTimeout is below the kernel's first retransmission of a SYN, so a lost packet counts as this duration.
	probeTimeout = 500 * time.Millisecond
)

// probe measures the delays that a machine and its network add to any program, apart from the node.
type probe struct {
	registry              *prometheus.Registry
	roundTrip, timerDelay prometheus.Histogram
}

func newProbe() *probe {
	registry := prometheus.NewRegistry()
	newHistogram := func(name string) prometheus.Histogram {
		histogram := prometheus.NewHistogram(prometheus.HistogramOpts{Name: "readset_" + name, Buckets: prometheus.ExponentialBuckets(0.00005, 2, 15)})
		registry.MustRegister(histogram)
		return histogram
	}
	return &probe{registry, newHistogram(networkRoundTrip), newHistogram(timerDelay)}
}

// run times a timer, and a round trip to one of addresses, in each probeInterval until ctx ends.
func (p *probe) run(ctx context.Context, addresses []string) {
	for ctx.Err() == nil {
		dueTime := time.Now().Add(probeInterval)
		time.Sleep(probeInterval)
		p.timerDelay.Observe(time.Since(dueTime).Seconds())
		if len(addresses) > 0 {
			p.measureRoundTrip(addresses[rand.IntN(len(addresses))])
		}
	}
}

// measureRoundTrip dials a closed port. The peer's kernel refuses that, so no process of the peer takes part.
func (p *probe) measureRoundTrip(address string) {
	tcpAddress, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return
	}
	startTime := time.Now()
	connection, err := net.DialTimeout("tcp", tcpAddress.String(), probeTimeout)
	duration := time.Since(startTime)
	if err == nil {
		_ = connection.Close()
	}
	if err == nil || errors.Is(err, syscall.ECONNREFUSED) || duration >= probeTimeout {
		p.roundTrip.Observe(duration.Seconds())
	}
}

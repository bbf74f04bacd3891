package kvclient

import (
	"errors"
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/mesh"
	"github.com/readset/readset/internal/cluster/transport"
)

// Dial returns a Client on real sockets. It does not wait for a seed to answer.
func Dial(options Options, network transport.Options) (*Client, error) {
	if len(options.Seeds) == 0 {
		return nil, errors.New("the address of at least one storage node is required")
	}
	network.Logger, network.Registerer = options.Logger, options.Registerer
	carrier, err := transport.NewTCP(network)
	if err != nil {
		return nil, err
	}
	system := host.NewSystem()
	client := New(system, mesh.New(system, carrier, mesh.Options{Address: carrier.GetAddress(), Logger: options.Logger, Registerer: options.Registerer}), options)
	client.carrier = carrier
	client.describeSeeds = func() error {
		var failures []error
		for _, seed := range options.Seeds {
			failures = append(failures, carrier.GetDialError(seed))
		}
		return errors.Join(failures...)
	}
	return client, nil
}

// TakeQueueingDelay is transport.TCP.TakeQueueingDelay, or 0 for a Client that is not from Dial.
func (c *Client) TakeQueueingDelay() time.Duration {
	if c.carrier == nil {
		return 0
	}
	return c.carrier.TakeQueueingDelay()
}

package network

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/testing/simulation/machine"
)

func TestVerdicts(t *testing.T) {
	driver := machine.NewDriver(1)
	n, process, recipient := New(driver), driver.NewProcess("a"), driver.NewProcess("b")
	var sequences []uint64
	n.NewTransport(recipient, "b").Listen(func(_ string, envelope *wire.Envelope) {
		sequences = append(sequences, envelope.Sequence)
	})
	verdicts := []Verdict{{IsDeferred: true}, {Delay: time.Second}, {IsDropped: true}, {DuplicateDelay: 2 * time.Second}, {}, {}, {},
		{IsDeferred: true, Substitute: &wire.Envelope{Sequence: 10}}}
	removeRule := n.AddRule(func(packet Packet) Verdict { return verdicts[packet.Envelope.Sequence] })
	process.Go(func() {
		recipient.Pause()
		sender, envelope := n.NewTransport(process, "a"), &wire.Envelope{}
		for index := range verdicts {
			envelope.Sequence = uint64(index)
			sender.Send("b", envelope)
		}
		host.Sleep(process, time.Minute)
		recipient.Resume()
		removeRule()
		host.Sleep(process, time.Minute)
		driver.Stop(nil)
	})
	require.NoError(t, driver.Run(time.Hour))
	require.Equal(t, []uint64{3, 4, 5, 6, 10, 1, 3, 0, 7}, sequences)
}

package daemon

import (
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/mesh"
	"github.com/readset/readset/internal/cluster/transport"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/storage/engine"
)

func TestAdvertisedAddressMustNotLeadToAnotherStore(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address, system := listener.Addr().String(), host.NewSystem()
	carrier, err := transport.NewTCP(transport.Options{Address: address, Listener: listener})
	require.NoError(t, err)
	network := mesh.New(system, carrier, mesh.Options{Address: address})
	defer network.Close()
	node, err := storage.Start(storage.Config{Host: system, Mesh: network, Engine: engine.NewMemory(system, nil), Address: address, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer node.Stop()

	options, storeID := Options{Network: transport.Options{Address: address}}, node.Peers.GetStoreID()
	require.NoError(t, checkAdvertisedAddress(options, storeID, time.Minute))
	for _, otherID := range []uint64{0, storeID + 2} {
		require.ErrorContains(t, checkAdvertisedAddress(options, otherID, time.Minute), "another storage node answers at --advertise "+address)
	}
}

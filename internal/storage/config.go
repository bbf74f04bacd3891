package storage

import (
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/actor"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/peer"
)

// ErrDiskBehind is the failure of a node whose disk has lost acknowledged writes. The node can only
// come back with an empty disk, as a new store.
var ErrDiskBehind = peer.ErrDiskBehind

// Network carries messages between processes, and may lose, delay, reorder or repeat them.
type Network interface {
	// Send does not block, and does not keep the messages.
	Send(address string, messages ...*wire.Message)
	// SendUnmonitored is Send, but causes no pings.
	SendUnmonitored(address string, messages ...*wire.Message)
	// IsReceiving reports whether one envelope from address is arriving, which delays its later ones.
	IsReceiving(address string) bool
	Listen(handler func(from string, messages []*wire.Message))
}

// Connections are the connections of other processes to a node. transport.TCP documents the methods.
type Connections interface {
	RequireVersion(version clusterversion.Version)
	FindOlderProcess() *clusterversion.Process
}

// Config is what a Node runs on.
type Config struct {
	Host   host.Host
	Mesh   Network
	Engine engine.Engine
	// Address is where other processes reach the node.
	Address string
	// Zone is a failure domain. The replicas of a region go to different zones where possible.
	Zone string
	// JoinAddresses are storage nodes from which an empty store learns of its cluster.
	JoinAddresses []string
	Logger        *slog.Logger
	Registerer    prometheus.Registerer // may be nil
	Tuning        Tuning
	// ReceiveAsGuest is that method of the transport.TCP below Mesh, or nil.
	ReceiveAsGuest func(*batch.Pool) error
	// LogSignal wakes the task of the write-ahead log. Nil selects Host.NewSignal.
	LogSignal host.Signal
	// Connections is nil if all processes run the same binary, as in the simulation.
	Connections Connections
	// MaxClusterVersion keeps the cluster version from rising above it; 0 selects clusterversion.Latest.
	MaxClusterVersion clusterversion.Version
	// MeasuredTime, unless zero, continues Node.GetMeasuredTime of an earlier process, by a clock that has outlasted it.
	MeasuredTime peer.Measurement
	// CheckAddress fails if Address leads to a store other than storeID. It may block, or be nil.
	CheckAddress func(storeID uint64) error
	// OnFailure is called once, on a task of its own, if the node stops by itself.
	OnFailure func(error)
}

// Tuning holds the limits that trade resources for speed.
type Tuning = actor.Tuning

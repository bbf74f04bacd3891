package simulation

import (
	"errors"
	"fmt"
	"time"

	"github.com/readset/readset/internal/cluster/mesh"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/testing/simulation/machine"
)

var errDiskFull = errors.New("no space left on device")

// node is a machine that runs one storage node after another.
type node struct {
	world         *world
	address, zone string
	clockOffset   time.Duration
	image         *engine.Image // the disk while no process runs
	// mayBeBehind means that the disk was replaced by an older image.
	mayBeBehind bool

	process *machine.Process
	engine  *engine.Memory
	running *storage.Node // nil until the process has opened its disk
}

func (w *world) listNodeAddresses() (addresses []string) {
	for _, n := range w.nodes {
		addresses = append(addresses, n.address)
	}
	return addresses
}

func (n *node) isRunning() bool { return n.process != nil && !n.process.IsKilled() }

func (n *node) start() {
	if n.isRunning() {
		return
	}
	w, logger := n.world, n.world.newLogger(n.address)
	n.process = w.NewProcess(n.address)
	n.process.ClockOffset, n.running = n.clockOffset, nil
	n.engine = engine.NewMemory(n.process, n.image)
	n.engine.SetSyncDelay(w.config.syncDelay)
	config := storage.Config{
		Host: n.process, Engine: newCheckedEngine(n), Address: n.address, Zone: n.zone, JoinAddresses: w.listNodeAddresses(),
		Logger: logger, Tuning: w.config.tuning, OnFailure: n.handleFailure,
		Mesh: mesh.New(n.process, w.network.NewTransport(n.process, n.address), mesh.Options{Address: n.address, CanRelay: true, Logger: logger}),
	}
	n.process.Go(func() {
		var err error
		if n.running, err = storage.Start(config); err != nil {
			n.handleFailure(err)
		}
	})
}

// handleFailure does what the storage command does.
func (n *node) handleFailure(err error) {
	n.world.logger.Info("node stopped itself", "node", n.address, "error", err)
	n.losePower()
	switch {
	case errors.Is(err, storage.ErrDiskBehind) && n.mayBeBehind:
		n.eraseDisk()
		n.start()
	case !errors.Is(err, errDiskFull):
		n.world.Stop(fmt.Errorf("%s stopped at %v without a cause: %w", n.address, n.world.PeekTime(), err))
	}
}

// losePower kills the process, and drops writes that were not synced.
func (n *node) losePower() {
	if n.isRunning() {
		n.process.Kill()
		n.image = n.engine.Crash()
	}
}

func (n *node) eraseDisk() {
	n.losePower()
	n.image, n.mayBeBehind = nil, false
}

// shutDown does what SIGTERM does, but ends in a power loss if that takes too long.
func (n *node) shutDown() {
	process, running := n.process, n.running
	if running != nil {
		process.Go(func() {
			running.Drain(time.Second)
			running.Stop()
			process.Kill()
			n.image = n.engine.GetImage()
		})
	}
	if !n.world.pollUntil(2*time.Second, process.IsKilled) {
		n.losePower()
	}
}

func (n *node) setClockOffset(offset time.Duration) {
	n.clockOffset, n.process.ClockOffset = offset, offset
}

package kvclient

import (
	"fmt"
	"time"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/wire"
)

const (
	// holdLifetime is how long old versions outlive a holder that was killed.
	holdLifetime      = 10 * time.Minute
	holdRenewInterval = 30 * time.Second
	holdTimeout       = 5 * time.Second
)

// HoldSnapshot keeps the versions that a read at timestamp needs, until release. If the hold lapses,
// reads fail with kv.ErrSnapshotTooOld, so a failure to renew it needs no handling.
func (c *Client) HoldSnapshot(timestamp kv.Timestamp, timeout time.Duration) (release func(), err error) {
	id := c.host.Uint64()
	setLifetime := func(lifetime, timeout time.Duration) error {
		now, err := c.GetFreshStamp(timeout)
		if err != nil {
			return err
		}
		return c.HoldGarbage(&wire.GarbageHold{Id: id, Timestamp: timestamp, Expiry: now.Timestamp + uint64(lifetime.Microseconds())}, timeout)
	}
	if err := setLifetime(holdLifetime, timeout); err != nil {
		return nil, fmt.Errorf("hold garbage collection: %w", err)
	}
	released, ended := c.host.NewSignal(), c.host.NewSignal()
	c.host.Go(func() {
		for !released.Wait(holdRenewInterval) {
			_ = setLifetime(holdLifetime, holdTimeout)
		}
		_ = setLifetime(0, holdTimeout)
		ended.Notify()
	})
	return func() {
		released.Notify()
		ended.Wait(2 * holdTimeout)
	}, nil
}

package kvclient

import (
	"fmt"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

const (
	// protectionLifetime is how long old versions outlive a process that was killed.
	protectionLifetime      = 10 * time.Minute
	protectionRenewInterval = 30 * time.Second
	protectionTimeout       = 5 * time.Second
)

// ProtectSnapshot keeps the versions that a read at timestamp needs, until release. If the protection expires,
// reads fail with kv.ErrSnapshotTooOld, so a failure to renew it needs no handling.
func (a *admin) ProtectSnapshot(timestamp kv.Timestamp, timeout time.Duration) (release func(), err error) {
	stop, err := a.StartProtection(timestamp, timeout)
	return func() { stop(false) }, err
}

// StartProtection is ProtectSnapshot for a job that another process can resume. If keepsVersions, they outlive stop by protectionLifetime.
func (a *admin) StartProtection(timestamp kv.Timestamp, timeout time.Duration) (stop func(keepsVersions bool), err error) {
	id, lastLifetime := a.host.Uint64(), time.Duration(0)
	setLifetime := func(lifetime, timeout time.Duration) error {
		now, err := a.stamps.GetFreshStamp(timeout)
		if err != nil {
			return err
		}
		return a.SetSnapshotProtection(&wire.SnapshotProtection{Id: id, Timestamp: timestamp, Expiry: now.Timestamp + uint64(lifetime.Microseconds())}, timeout)
	}
	if err := setLifetime(protectionLifetime, timeout); err != nil {
		return nil, fmt.Errorf("protect the snapshot from garbage collection: %w", err)
	}
	released, ended := a.host.NewSignal(), a.host.NewSignal()
	a.host.Go(func() {
		for !released.Wait(protectionRenewInterval) {
			_ = setLifetime(protectionLifetime, protectionTimeout)
		}
		_ = setLifetime(lastLifetime, protectionTimeout)
		ended.Notify()
	})
	return func(keepsVersions bool) {
		if keepsVersions {
			lastLifetime = protectionLifetime
		}
		released.Notify()
		ended.Wait(2 * protectionTimeout)
	}, nil
}

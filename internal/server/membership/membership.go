// Package membership tells a subscription server which others exist, and which of its clients should move to them.
//
// Servers do not reach each other. Each renews a Lease in storage, and reads those of the others. See journal/server-leases.md.
package membership

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/keyspace"
)

const (
	renewalInterval = time.Second
	// leaseDuration is the age from which a lease no longer makes its server the target of a move.
	leaseDuration = 3 * renewalInterval
	// leaseRetention keeps a server listed through a stall, since a list that changed with each would only move clients around.
	leaseRetention = time.Minute
)

// Lease is what a server says of itself. It is stored as JSON.
type Lease struct {
	Name            string       `json:"name"`
	URL             string       `json:"url,omitempty"` // that it advertises
	Timestamp       kv.Timestamp `json:"timestamp"`
	ConnectionCount int          `json:"connectionCount"`
	IsUnavailable   bool         `json:"unavailable,omitempty"` // it refuses clients, or soon will
	// WasLate outlasts the delay, so a server does not look timely between two stalls. See recoveryFactor.
	WasLate bool `json:"late,omitempty"`
	// WasOverloaded means that new work has lately waited there. See Sample.AdmissionDelay.
	WasOverloaded bool `json:"overloaded,omitempty"`
	// HasWaitingClients means that Sample.HasWaitingClients was lately set.
	HasWaitingClients bool `json:"waiting,omitempty"`
	// QueueingDelay is the moving average of Sample.QueueingDelay. It is nil from a server up to release 7038974d.
	QueueingDelay *time.Duration `json:"queueingDelayNs,omitempty"`
	IsDegraded    bool           `json:"degraded,omitempty"` // see gradualShedder
	// IsImpaired means that it takes only the clients of a late server, since it has lately been late or degraded itself.
	IsImpaired bool `json:"impaired,omitempty"`
}

// View is one read of the leases of the other servers, and is immutable.
type View struct {
	Leases []Lease
	// Timestamp is that of the read. Ages are measured against it, so they depend on no server's clock, and a server that is
	// cut off from storage keeps its last knowledge.
	Timestamp kv.Timestamp
	ReadTime  time.Duration // of host.Host.Now
}

func (v *View) getAge(lease Lease) time.Duration {
	return time.Duration(v.Timestamp-min(lease.Timestamp, v.Timestamp)) * time.Microsecond
}

// ListTimely returns the servers that take clients, and have not lately been late.
func (v *View) ListTimely() []Lease {
	return slices.DeleteFunc(slices.Clone(v.Leases), func(lease Lease) bool { return lease.IsUnavailable || v.isLate(lease) })
}

func (v *View) isLate(lease Lease) bool { return lease.WasLate || v.getAge(lease) > leaseDuration }

// showsCommonLateness reports whether most other servers have lately been late, or have not renewed their leases.
func (v *View) showsCommonLateness() bool {
	return 2*len(slices.DeleteFunc(slices.Clone(v.Leases), v.isLate)) < len(v.Leases)
}

// showsCommonOverload is showsCommonLateness that also counts the servers that have lately been overloaded.
func (v *View) showsCommonOverload() bool {
	isBehind := func(lease Lease) bool { return lease.WasOverloaded || v.isLate(lease) }
	return 2*len(slices.DeleteFunc(slices.Clone(v.Leases), isBehind)) < len(v.Leases)
}

// listReceivers returns the servers that take the clients of one that is not late.
func (v *View) listReceivers() []Lease {
	return slices.DeleteFunc(v.ListTimely(), func(lease Lease) bool { return lease.IsImpaired })
}

// getMedianQueueingDelay returns the upper median of the servers that could take clients, or false if none reports that delay.
func (v *View) getMedianQueueingDelay() (median time.Duration, isKnown bool) {
	var delays []time.Duration
	for _, lease := range v.Leases {
		if lease.QueueingDelay != nil && !lease.IsUnavailable && v.getAge(lease) <= leaseDuration {
			delays = append(delays, *lease.QueueingDelay)
		}
	}
	if len(delays) == 0 {
		return 0, false
	}
	slices.Sort(delays)
	return delays[len(delays)/2], true
}

// Member maintains the lease and the View of one server.
type Member struct {
	host  host.Host
	table Table[Lease]
	view  atomic.Pointer[View]
}

// New returns the Member of the server with name. The caller must call Run.
func New(h host.Host, storage Storage, name string) *Member {
	m := &Member{host: h, table: Table[Lease]{Storage: storage, Prefix: keyspace.ServerLeases.NewKey(1), Name: name}}
	m.view.Store(&View{})
	return m
}

// GetView returns the last successful read.
func (m *Member) GetView() *View { return m.view.Load() }

// Run renews the lease with the result of describeServer until ctx ends, and then removes it. It ignores failures, which
// only age a lease or the View.
func (m *Member) Run(ctx context.Context, describeServer func() Lease) {
	var written Lease
	for ctx.Err() == nil {
		nextTime := time.Now().Add(renewalInterval)
		expiredNames := m.readView(ctx)
		own := describeServer()
		own.Name, own.Timestamp = m.table.Name, m.table.Store.GetNewestStamp().Timestamp
		if m.GetView().needsRenewal(written, own) && m.table.Write(&own, expiredNames...) == nil {
			written = own
		}
		select {
		case <-time.After(max(time.Until(nextTime), time.Nanosecond)): // see journal/bugs/race-detector-crashes-on-due-timers.md
		case <-ctx.Done():
		}
	}
	if written.Timestamp != 0 && m.host.Now()-m.GetView().ReadTime <= leaseDuration { // otherwise the attempt would only delay the shutdown
		_ = m.table.Write(nil)
	}
}

// needsRenewal lets storage rest while no client could move.
func (v *View) needsRenewal(written, own Lease) bool {
	hasClients := own.ConnectionCount > 0 || slices.ContainsFunc(v.Leases, func(lease Lease) bool { return lease.ConnectionCount > 0 })
	return len(v.Leases) > 0 && (hasClients || written.ConnectionCount > 0) || v.getAge(written) >= leaseRetention/2
}

func (m *Member) readView(ctx context.Context) (expiredNames []string) {
	at := m.table.Store.GetNewestStamp()
	if at.Timestamp == m.GetView().Timestamp { // storage does not answer
		return nil
	}
	view := &View{Timestamp: at.Timestamp, ReadTime: m.host.Now()}
	leases, err := m.table.ReadOthers(ctx, at)
	if err != nil {
		return nil
	}
	for _, lease := range leases {
		if view.getAge(lease) > leaseRetention {
			expiredNames = append(expiredNames, lease.Name)
		} else {
			view.Leases = append(view.Leases, lease)
		}
	}
	m.view.Store(view)
	return expiredNames
}

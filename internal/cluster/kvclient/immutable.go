package kvclient

import (
	"errors"
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

const (
	// leaderWaitTime lets a new client learn its routes before it asks every node for an immutable key.
	leaderWaitTime = 50 * time.Millisecond
	// minImmutableResendDelay doubles with each request, since each replica answers with the whole value.
	minImmutableResendDelay = 500 * time.Millisecond
)

var errNoLeader = errors.New("the region of the key has no leader")

// readImmutable is Read for a kv.ReadRange with IsImmutable. Only a leader can report that the key has no value.
func (c *Client) readImmutable(at kv.Stamp, readRange kv.ReadRange, timeout time.Duration) ([]kv.ReadResult, error) {
	deadline := c.host.Now() + min(timeout, host.Forever/2)
	for {
		results, err := c.readFromLeaders(at, []kv.ReadRange{readRange}, max(0, deadline-c.host.Now()))
		if !errors.Is(err, errNoLeader) {
			return results, err
		}
		results, err = c.readFromAnyNode(at, readRange.Span.Start, max(0, deadline-c.host.Now()))
		if results != nil || err != nil {
			return results, err
		}
	}
}

// readFromAnyNode returns neither results nor an error once the region of key has a leader. It asks all nodes, since only a leader
// tells a client the replicas of its region.
func (c *Client) readFromAnyNode(at kv.Stamp, key []byte, timeout time.Duration) ([]kv.ReadResult, error) {
	o := c.dispatcher.beginOperation(timeout)
	defer o.end()
	var call *request
	sendTime, resendDelay := o.now+leaderWaitTime, minImmutableResendDelay
	for o.router.table.findLeader(key) == nil {
		if call != nil && len(call.answer.GetReadReply().GetResults()) > 0 {
			return []kv.ReadResult{{Pairs: kv.PackedPairs(call.answer.GetReadReply().Results[0].Pairs).Unpack()}}, nil
		}
		switch {
		case o.now < sendTime:
		case o.router.info.GetClusterVersion() < clusterversion.SearchTerms:
			sendTime = o.now + leaderWaitTime
		default:
			if call == nil {
				call = o.newRequest(&wire.Message{Body: &wire.Message_ReadImmutable{ReadImmutable: &wire.ReadImmutable{Key: key, Timestamp: at.Timestamp}}})
			}
			for _, n := range o.router.nodes {
				if n.isMember {
					o.queueMessage(n.address, call.message)
				}
			}
			sendTime, resendDelay = o.now+resendDelay, 2*resendDelay
		}
		if !o.waitUntil(sendTime) {
			return nil, o.newTimeoutError(describeLeaderless(o.router.table.findRoute(key)))
		}
	}
	return nil, nil
}

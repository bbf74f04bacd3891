package oracle

import (
	"time"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/wire"
)

const (
	// MaxBatchCount is the most timestamps that one request may ask for.
	MaxBatchCount = 1 << 16
	// resendInterval is how long a request may go unanswered before it is sent again, to every
	// replica of the system region.
	resendInterval = 100 * time.Millisecond
)

// Client batches the timestamp requests of one process. One request is in flight at a time, and
// a caller never joins a request that was already sent, so every stamp is issued after its caller
// asked. A Client is not safe for concurrent use, and does no I/O but through send.
type Client struct {
	// CanWait lets a busy oracle answer with its next batch. It suits a caller that then waits for
	// frontiers, which advance with the same batch.
	CanWait bool
	// IsBatch lets the oracle wait briefly for the other busy nodes, to answer them together.
	IsBatch bool
	// IsBusy tells the oracle that the node would commit in batches even if no other did.
	IsBusy bool

	send          func(address string, message *wire.Message)
	newRequestID  func() uint64
	info          *wire.ClusterInfo
	leaderAddress string

	waiting   []func(kv.Stamp)
	inFlight  []func(kv.Stamp)
	requestID uint64
	sendTime  time.Duration
}

// NewClient returns a Client that sends nothing before SetClusterInfo.
func NewClient(send func(address string, message *wire.Message), newRequestID func() uint64) *Client {
	return &Client{send: send, newRequestID: newRequestID}
}

// SetClusterInfo tells the client where the system region is.
func (c *Client) SetClusterInfo(info *wire.ClusterInfo) {
	c.info = info
	if c.leaderAddress != info.SystemLeaderAddress {
		c.leaderAddress = info.SystemLeaderAddress
		if len(c.inFlight) > 0 {
			c.sendRequest(c.leaderAddress)
		}
	}
}

// GetLeaderAddress returns where the next request goes, which may be newer than the cluster info.
func (c *Client) GetLeaderAddress() string { return c.leaderAddress }

// Request queues a callback for a stamp of its own. Flush sends the request.
func (c *Client) Request(callback func(kv.Stamp)) {
	c.waiting = append(c.waiting, callback)
}

// GetPendingCount returns the number of callbacks that have no stamp yet, for callers to bound.
func (c *Client) GetPendingCount() int { return len(c.waiting) + len(c.inFlight) }

// Flush sends the next request, or repeats an unanswered one. Call it after Request and Receive,
// and every few tens of milliseconds.
func (c *Client) Flush(now time.Duration) {
	switch {
	case c.info == nil:
	case len(c.inFlight) == 0 && len(c.waiting) > 0:
		count := min(len(c.waiting), MaxBatchCount)
		c.inFlight, c.waiting = c.waiting[:count:count], c.waiting[count:]
		c.requestID, c.sendTime = c.newRequestID(), now
		c.sendRequest(c.leaderAddress)
	case len(c.inFlight) > 0 && now-c.sendTime >= resendInterval:
		c.sendTime = now
		for _, replica := range c.info.SystemRegion.GetReplicas() {
			if store := c.info.FindStore(replica.StoreId); store != nil {
				c.sendRequest(store.Address)
			}
		}
	}
}

func (c *Client) sendRequest(address string) {
	request := &wire.TimestampsRequest{Count: uint32(len(c.inFlight)), CanWait: c.CanWait, IsBatch: c.IsBatch, IsBusy: c.IsBusy}
	c.send(address, &wire.Message{
		RequestId: c.requestID,
		ClusterId: c.info.ClusterId,
		Body:      &wire.Message_TimestampsRequest{TimestampsRequest: request},
	})
}

// Receive reports whether message answers the request in flight, and then runs its callbacks.
// An answer to any copy of the request will do, since every copy was sent after its callers asked.
func (c *Client) Receive(from string, message *wire.Message) bool {
	if len(c.inFlight) == 0 || message.RequestId != c.requestID {
		return false
	}
	switch body := message.Body.(type) {
	case *wire.Message_Timestamps:
		callbacks := c.inFlight
		c.inFlight, c.leaderAddress = nil, from
		stamp := body.Timestamps.First.ToKV()
		for _, callback := range callbacks {
			callback(stamp)
			stamp.Timestamp++
		}
	case *wire.Message_Failure:
		// Two deposed leaders can name each other, so a hint only directs the next request.
		if hint := body.Failure.LeaderAddress; hint != "" && from == c.leaderAddress {
			c.leaderAddress = hint
		}
	default:
		return false
	}
	return true
}

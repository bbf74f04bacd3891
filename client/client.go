// Package client is the Go client of readset. A Client keeps one WebSocket to one of several
// servers. It reconnects, resumes subscriptions and retries mutations by itself.
//
// The callbacks of one Client run one at a time and in order. Those that fall behind skip to the newest
// values. A callback may call any method that does not wait for the server.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
)

// Error is a failure that a server reported. docs/errors.md lists the values of its Code.
type Error = protocol.Error

// ErrClosed is returned after the Client or the Subscription has been closed.
var ErrClosed = errors.New("readset: closed")

// ErrProtocolViolation is in the error of a connection that the Client closed because of what the
// server sent, such as a label that is not above the last.
var ErrProtocolViolation = errors.New("readset: protocol violation")

// Options configures a Client. Only URLs is required.
type Options struct {
	// URLs are the servers' base URLs, such as "http://127.0.0.1:7411". The Client moves to the next
	// when a connection fails.
	URLs []string
	// IsTrustedServer decides whether the Client may connect, and so send its token, to a server that the cluster
	// advertises. Nil means that it connects only to URLs.
	IsTrustedServer func(serverURL *url.URL) bool
	// AffinityKey names what this client mostly reads, such as a depot or a company. Clients with the same key prefer the
	// same server, which then shares their queries and cached rows. The key is not sent. Empty means a random order.
	AffinityKey string
	// MaxStaleness is the age of a missing commit from which a result is stale, from 1 s to 1 h. Zero means 2 s. A larger value
	// needs fewer heartbeats, and makes the Client wait longer for a silent server.
	MaxStaleness time.Duration
	// UsesCompression has servers compress messages above 8 KiB, and lets replies overtake them: at 1 Mbit/s, a result of 1 MB
	// takes 1.5 s instead of 8.7 s. It is off since it costs a server 3 ms for each MB, which a fast link does not repay. Turn it on
	// for large results on links below about 100 Mbit/s. See journal/large-downloads.md.
	UsesCompression bool
	// GetToken returns the caller's JWT, or "" for an anonymous caller. It is called before each
	// connection and before the token expires. A call that fails, panics or takes over 10 s is
	// repeated later; the Client never falls back to an anonymous identity.
	GetToken func(ctx context.Context) (string, error)
	// OnConnectionChange reports each established connection, with a nil err, and each failed or lost
	// one.
	OnConnectionChange func(serverURL string, err error)
	// OnRetry reports each attempt of a query or mutation that is retried after an error.
	OnRetry func(functionName string, cause *Error)
	// ShouldRetry decides whether a refused query or mutation is retried, so that an application can
	// shed load. It also gets each new call that would wait behind refused ones, with their error. Nil
	// means always. A mutation that may have committed is retried without asking. Its calls run one
	// at a time, but may run beside the other callbacks.
	ShouldRetry func(functionName string, cause *Error) bool
	// TLSConfig configures https URLs. Nil means the system's roots.
	TLSConfig *tls.Config
	// Dial opens TCP connections. Nil means a net.Dialer.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

// Client is a connection to a cluster. It is safe for concurrent use.
type Client struct {
	options         Options
	servers         *serverList
	roundTrip       atomic.Int64 // a time.Duration; see recordRoundTrip
	backoff         dialBackoff
	lifetime        context.Context
	cancel          context.CancelFunc
	actionTransport *http.Transport

	mutex           sync.Mutex
	connection      *connection // nil while disconnected
	connectionError error       // why there is no connection
	identity        *identity   // of the newest token, and so of connection; nil before the first
	clock           leaseClock
	activity        activity
	callbacks       callbackQueue
	retryDecisions  callbackQueue // that may call Options.ShouldRetry
	lastID          uint64
	subscriptions   map[uint64]*Subscription
	requests        map[uint64]*request
	homeRules       protocol.HomeRules // as the current server has published them

	queryWindow, mutationWindow requestWindow
}

// New returns a Client that connects in the background. Its methods work at once: requests wait
// for a connection.
func New(options Options) (*Client, error) {
	if len(options.URLs) == 0 {
		return nil, errors.New("readset: Options.URLs is empty")
	}
	options.MaxStaleness = cmp.Or(options.MaxStaleness, protocol.DefaultMaxStaleness)
	if options.MaxStaleness < protocol.MinMaxStaleness || options.MaxStaleness > protocol.MaxMaxStaleness {
		return nil, fmt.Errorf("readset: Options.MaxStaleness must be from %v to %v, got %v", protocol.MinMaxStaleness, protocol.MaxMaxStaleness, options.MaxStaleness)
	}
	if options.Dial == nil {
		options.Dial = new(net.Dialer).DialContext
	}
	servers, err := newServerList(options)
	if err != nil {
		return nil, err
	}
	c := &Client{
		options:         options,
		servers:         servers,
		actionTransport: newActionTransport(options),
		clock:           leaseClock{host: host.NewSystem()},
		subscriptions:   map[uint64]*Subscription{},
		requests:        map[uint64]*request{},
	}
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	c.startActivity()
	go c.maintainConnection()
	return c, nil
}

// Close ends the connection, all subscriptions and all pending requests. It does not wait for a
// running callback.
func (c *Client) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.cancel()
	c.actionTransport.CloseIdleConnections()
	for _, subscription := range c.subscriptions {
		subscription.remove(ErrClosed)
	}
	if c.connection != nil {
		c.connection.close(ErrClosed)
	}
}

// getOpenConnection also returns nil for a connection that is closed, but that its reader has yet to detach. The caller holds the mutex.
func (c *Client) getOpenConnection() *connection {
	if c.connection == nil || c.connection.closeCause != nil {
		return nil
	}
	return c.connection
}

// send queues a line if there is a connection. Otherwise the next connection rebuilds the line
// from the subscription or request. The caller holds the mutex.
func (c *Client) send(line *protocol.Request) {
	if c.connection != nil {
		c.connection.send(line)
	}
}

// maxCallBytes leaves room in a message for the fields around a call.
const maxCallBytes = protocol.MaxRequestBytes - 4<<10

func encodeCall(functionName string, arguments any) (protocol.Call, error) {
	call := protocol.Call{Function: functionName}
	if arguments == nil {
		return call, nil
	}
	var err error
	if call.Arguments, err = json.Marshal(arguments); err != nil {
		return call, fmt.Errorf("readset: encode the arguments of %s: %w", functionName, err)
	}
	return call, checkCallSize(len(functionName) + len(call.Arguments))
}

// checkCallSize refuses a line for which the server would close every connection that carries it.
func checkCallSize(byteCount int) error {
	if byteCount > maxCallBytes {
		return protocol.NewError(errorcode.LimitExceeded, "args has %d bytes; the limit is %d", byteCount, maxCallBytes)
	}
	return nil
}

package transport

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/wire"
)

const (
	// clientNamePrefix starts the name of a process that does not listen. No host:port has a slash.
	clientNamePrefix = "client/"
	// connectTimeout is below the kernel's first SYN retransmission, so that a healed link is soon used.
	connectTimeout   = 500 * time.Millisecond
	handshakeTimeout = 2 * time.Second
	// stallTimeout is how long a connection must be without progress before Reset abandons it. A
	// large frame on a slow link delays pings, and must not be cut off for that.
	stallTimeout    = 800 * time.Millisecond
	minRedialDelay  = 10 * time.Millisecond
	maxRedialDelay  = 200 * time.Millisecond
	readBufferBytes = 128 << 10
)

// Options configures a TCP transport.
type Options struct {
	// Listener accepts TCP connections, and is closed with the transport. Nil for a process that only dials.
	Listener net.Listener
	// Address is the host:port at which others reach Listener. Default: the listener's own.
	Address string
	// SourceIP is the local address of outgoing connections. Default: chosen by the system.
	SourceIP net.IP
	// TLS, if set, secures connections in both directions.
	TLS        *tls.Config
	Logger     *slog.Logger          // may be nil
	Registerer prometheus.Registerer // may be nil
}

// TCP is the Transport of real deployments. Either end of a connection sends on it.
type TCP struct {
	options          Options
	handler          func(from string, envelope *wire.Envelope)
	lifetime         context.Context
	cancel           context.CancelFunc
	tasks            sync.WaitGroup
	warningLog       rate.Sometimes
	roundTripSeconds prometheus.Observer
	queueing         queueingMeter
	receiver         *receiver // nil without ReceiveAsGuest

	mutex sync.RWMutex
	// connections holds those of each address, oldest first. Frames go to the newest: a peer that
	// dials again has given up on the others.
	connections     map[string][]*connection
	failures        map[string]failure     // of addresses whose last dial gave no working connection
	requiredVersion clusterversion.Version // see RequireVersion
}

type failure struct {
	err         error
	redialDelay time.Duration
}

// NewTCP returns a transport that is idle until Listen.
func NewTCP(options Options) (*TCP, error) {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.Listener == nil {
		options.Address = clientNamePrefix + rand.Text()
	} else if options.Address == "" {
		options.Address = options.Listener.Addr().String()
	}
	if len(options.Address) > maxNameBytes {
		return nil, fmt.Errorf("address has %d bytes, and the limit is %d", len(options.Address), maxNameBytes)
	}
	lifetime, cancel := context.WithCancel(context.Background())
	return &TCP{
		options: options,
		roundTripSeconds: promauto.With(options.Registerer).NewHistogram(prometheus.HistogramOpts{
			Name: "readset_round_trip_seconds", Help: "Round trips to other nodes.", Buckets: prometheus.ExponentialBuckets(0.00005, 2, 17),
		}),
		lifetime:        lifetime,
		cancel:          cancel,
		warningLog:      rate.Sometimes{Interval: 5 * time.Second},
		connections:     map[string][]*connection{},
		failures:        map[string]failure{},
		requiredVersion: clusterversion.Initial,
	}, nil
}

// GetAddress returns the name by which other processes know this one.
func (t *TCP) GetAddress() string { return t.options.Address }

// GetDialError returns why the last attempt to connect to address failed, or nil.
func (t *TCP) GetDialError(address string) error {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.failures[address].err
}

// ReceiveAsGuest makes one goroutine read all connections, as the guest of pool. It must precede Listen.
func (t *TCP) ReceiveAsGuest(pool *batch.Pool) (err error) {
	t.receiver, err = startReceiver(pool)
	return err
}

// Listen implements Transport.
func (t *TCP) Listen(handler func(from string, envelope *wire.Envelope)) {
	t.handler = handler
	if t.options.Listener != nil {
		t.tasks.Go(t.acceptConnections)
	}
}

// Send implements Transport.
func (t *TCP) Send(address string, envelope *wire.Envelope) {
	size := envelope.SizeVT()
	if size > MaxFrameBytes {
		t.logWarning(address, fmt.Errorf("dropped a frame of %d bytes: the limit is %d", size, MaxFrameBytes))
		return
	}
	if connection := t.getConnection(address); connection != nil && !connection.send(envelope, size) {
		t.options.Logger.Debug("dropped a frame: the connection is closed or its queue is full", "peer", address)
	}
}

// IsReceiving implements Transport.
func (t *TCP) IsReceiving(address string) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	isReceiving := false
	for _, connection := range t.connections[address] {
		isReceiving = connection.reception.isContinuing() || isReceiving
	}
	return isReceiving
}

// Reset implements Transport.
func (t *TCP) Reset(address string) { t.closeStalledConnections(address, time.Now()) }

func (t *TCP) closeStalledConnections(address string, now time.Time) {
	t.mutex.RLock()
	connections := slices.Clone(t.connections[address])
	t.mutex.RUnlock()
	for _, connection := range connections {
		if connection.isStalled(now) {
			connection.close()
		}
	}
}

// Close implements Transport.
func (t *TCP) Close() error {
	t.mutex.Lock() // getConnection starts no task after this
	t.cancel()
	t.mutex.Unlock()
	var err error
	if t.options.Listener != nil {
		err = t.options.Listener.Close()
	}
	t.tasks.Wait()
	if t.receiver != nil {
		t.receiver.stop()
	}
	return err
}

// getConnection returns the newest connection to address, and dials one if there is none. It
// returns nil if address cannot be dialed.
func (t *TCP) getConnection(address string) *connection {
	t.mutex.RLock()
	connection := t.findNewestConnection(address)
	t.mutex.RUnlock()
	if connection != nil || strings.HasPrefix(address, clientNamePrefix) {
		return connection
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if connection = t.findNewestConnection(address); connection != nil || t.lifetime.Err() != nil {
		return connection
	}
	dialed := newConnection(t.newRoundTripObserver())
	t.connections[address] = append(t.connections[address], dialed)
	delay := t.failures[address].redialDelay
	t.tasks.Go(func() {
		defer t.removeConnection(address, dialed)
		select {
		case <-time.After(delay):
			t.serveOutgoing(address, dialed)
		case <-t.lifetime.Done():
		}
	})
	return dialed
}

func (t *TCP) findNewestConnection(address string) *connection {
	if connections := t.connections[address]; len(connections) > 0 {
		return connections[len(connections)-1]
	}
	return nil
}

func (t *TCP) removeConnection(address string, removed *connection) {
	removed.close()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.connections[address] = slices.DeleteFunc(t.connections[address], func(c *connection) bool { return c == removed })
	if len(t.connections[address]) == 0 {
		delete(t.connections, address)
	}
}

func (t *TCP) serveOutgoing(address string, connection *connection) {
	socket, err := t.dialSocket(address)
	if err != nil {
		t.recordDialResult(address, err)
		return
	}
	defer context.AfterFunc(t.lifetime, connection.close)()
	// The peer's own name, not the dialed alias, is the one that the cluster knows it by.
	name, err := t.exchangeHellos(connection, socket, t.getRequiredVersion())
	if t.options.TLS == nil && (errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET)) {
		err = fmt.Errorf("%s closed the connection, as a node with TLS does to a caller without --certs-dir: %w", address, err)
	}
	t.recordDialResult(address, err)
	if err == nil {
		t.receiveFrames(name, connection)
	}
}

func (t *TCP) dialSocket(address string) (*socket, error) {
	// Name resolution may take longer than connectTimeout.
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, err
	}
	dialer := net.Dialer{Timeout: connectTimeout}
	if t.options.SourceIP != nil {
		dialer.LocalAddr = &net.TCPAddr{IP: t.options.SourceIP}
	}
	connection, err := dialer.DialContext(t.lifetime, "tcp", resolved.String())
	if err != nil {
		return nil, err
	}
	return newSocket(connection, t.options.TLS, tls.Client), nil
}

func (t *TCP) recordDialResult(address string, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err == nil {
		delete(t.failures, address)
		return
	}
	delay := min(max(2*t.failures[address].redialDelay, minRedialDelay), maxRedialDelay)
	t.failures[address] = failure{err: err, redialDelay: delay}
	if isConfigurationError(err) {
		t.logWarning(address, err)
	}
}

func (t *TCP) acceptConnections() {
	for t.lifetime.Err() == nil {
		socket, err := t.options.Listener.Accept()
		if err == nil {
			t.tasks.Go(func() { t.serveIncoming(newSocket(socket, t.options.TLS, tls.Server)) })
		} else if t.lifetime.Err() == nil {
			t.logWarning("", err)
			time.Sleep(maxRedialDelay) // the process may be out of file descriptors
		}
	}
}

func (t *TCP) serveIncoming(socket *socket) {
	connection := newConnection(t.newRoundTripObserver())
	defer connection.close()
	defer context.AfterFunc(t.lifetime, connection.close)()
	helloVersion := t.getRequiredVersion()
	name, err := t.exchangeHellos(connection, socket, helloVersion)
	if err != nil {
		if isConfigurationError(err) {
			t.logWarning(socket.RemoteAddr().String(), err)
		}
		return
	}
	t.mutex.Lock()
	t.connections[name] = append(t.connections[name], connection)
	if t.requiredVersion != helloVersion { // RequireVersion has missed the connection
		connection.close()
	}
	t.mutex.Unlock()
	defer t.removeConnection(name, connection)
	t.receiveFrames(name, connection)
}

// exchangeHellos attaches socket to connection, and returns the peer's name.
func (t *TCP) exchangeHellos(connection *connection, socket *socket, requiredVersion clusterversion.Version) (string, error) {
	if !connection.attachSocket(socket) {
		return "", errors.Join(net.ErrClosed, socket.raw.Close())
	}
	if err := socket.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return "", err
	}
	// The hello precedes the read, so that a refused peer learns this side's version.
	if _, err := socket.Write(encodeHello(t.options.Address, requiredVersion)); err != nil {
		return "", err
	}
	name, err := readHello(socket)
	if err != nil {
		return "", err
	}
	if err := socket.SetDeadline(time.Time{}); err != nil {
		return "", err
	}
	connection.recordProgress()
	return name, nil
}

func (t *TCP) receiveFrames(from string, connection *connection) {
	if t.receiver == nil {
		t.readFrames(from, connection)
	} else if err := t.receiver.receive(connection.socket.raw, func() { t.readFrames(from, connection) }); err != nil {
		t.logWarning(from, err)
	}
}

func (t *TCP) readFrames(from string, connection *connection) {
	go connection.drainQueue(nil) // after recordDialResult, so that no delivery precedes the removal of the last dial error
	reader := bufio.NewReaderSize(connection, readBufferBytes)
	for {
		envelope, err := readFrame(reader, &connection.roundTrips)
		if err == nil && connection.maxVersion.Load() == 0 {
			err = t.recordPeerVersion(connection, clusterversion.Decode(envelope.MaxVersion))
		}
		if err != nil {
			if isConfigurationError(err) {
				t.logWarning(from, err)
			}
			return
		}
		if connection.reception.frameCount.Load()%followInterval == 0 && from < t.options.Address {
			t.preferConnection(from, connection)
		}
		t.handler(from, envelope)
		connection.reception.frameCount.Add(1)
	}
}

// followInterval is the number of frames between two calls of preferConnection.
const followInterval = 64

// preferConnection makes replies use the connection that the peer sends on. Two nodes that dial each other at once would
// otherwise each send on another, and every frame would need a packet for its acknowledgement.
func (t *TCP) preferConnection(address string, preferred *connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	connections := t.connections[address]
	if index := slices.Index(connections, preferred); index >= 0 {
		t.connections[address] = append(slices.Delete(connections, index, index+1), preferred)
	}
}

// isConfigurationError tells a mismatch of versions or certificates from a peer that is down.
func isConfigurationError(err error) bool {
	// Package tls has no common error type.
	return errors.Is(err, errProtocol) || strings.Contains(err.Error(), "tls: ")
}

func (t *TCP) logWarning(address string, err error) {
	t.warningLog.Do(func() { t.options.Logger.Warn("node connection failed", "peer", address, "error", err) })
}

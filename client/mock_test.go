package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol"
)

// testURLs are in the order of testKey. The tests of the TypeScript client expect the same.
var testURLs = []string{"http://b:1", "http://a:1", "http://c:1"}

const testKey = "depot-1"

var defaultHeartbeatInterval = protocol.GetHeartbeatInterval(protocol.DefaultMaxStaleness)

// mockCluster is the network and the servers of one Client, in a synctest bubble. A server sends its hello and heartbeats, and answers pings.
type mockCluster struct {
	t      *testing.T
	client *Client

	mutex       sync.Mutex             // the test holds it, except in advanceTime
	servers     map[string]*mockServer // by URL
	roundTrip   time.Duration
	wrapSocket  func(net.Conn) net.Conn // unless it is nil, wraps the client's end of each socket
	currentURL  string
	disconnects []error
}

type mockServer struct {
	hello protocol.Response
	// As behind a load balancer, the dials after maxDialCount reach replacement, unless that is nil.
	replacement     *mockServer
	maxDialCount    int
	isDown          bool
	sendsHeartbeats bool
	lag             time.Duration // that heartbeats report
	delay           time.Duration // of each answer, besides the round trip
	handshakeDelay  time.Duration
	// readBytesPerSecond limits the link from the client on new sockets, unless it is 0.
	readBytesPerSecond int
	pingCount          int
	sockets            map[net.Conn]bool
	dialCount          int
	requests           []protocol.Request // without pings
}

// runWithMocks runs test with servers at urls, and checks that Close leaves no socket open.
func runWithMocks(t *testing.T, urls []string, test func(m *mockCluster)) {
	synctest.Test(t, func(t *testing.T) {
		m := &mockCluster{t: t, servers: map[string]*mockServer{}}
		for _, serverURL := range urls {
			m.servers[serverURL] = &mockServer{sendsHeartbeats: true, sockets: map[net.Conn]bool{}, hello: protocol.Response{Type: protocol.TypeHello, HeartbeatIntervalMillis: 1200}}
		}
		m.mutex.Lock()
		defer func() {
			m.client.Close()
			m.advanceTime(time.Hour)
			for serverURL, server := range m.servers {
				require.Empty(t, server.sockets, serverURL)
			}
		}()
		test(m)
	})
}

func (m *mockCluster) connect(options Options) {
	options.Dial, options.AffinityKey = m.dial, testKey
	options.OnConnectionChange = func(serverURL string, err error) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if m.currentURL = serverURL; err != nil {
			m.currentURL, m.disconnects = "", append(m.disconnects, err)
		}
	}
	var err error
	m.client, err = New(options)
	require.NoError(m.t, err)
	m.advanceTime(time.Second)
}

func (m *mockCluster) advanceTime(duration time.Duration) {
	m.mutex.Unlock()
	defer m.mutex.Lock()
	time.Sleep(duration)
	synctest.Wait()
}

// send writes line to the Client's connection.
func (m *mockCluster) send(line protocol.Response) {
	for socket := range m.servers[m.currentURL].sockets {
		go writeLine(socket, line)
	}
	m.advanceTime(time.Millisecond)
}

func writeLine(socket net.Conn, lines ...protocol.Response) {
	_, _ = socket.Write(encodeMessage(lines)) // the client may have gone
}

func encodeMessage(lines []protocol.Response) []byte {
	var message bytes.Buffer
	for _, line := range lines {
		_ = json.NewEncoder(&message).Encode(line) // each line is valid
	}
	return ws.MustCompileFrame(ws.NewTextFrame(message.Bytes()))
}

func (m *mockCluster) dial(_ context.Context, _, address string) (net.Conn, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	server := m.servers["http://"+address]
	if server.replacement != nil && server.dialCount >= server.maxDialCount {
		server = server.replacement
	}
	if server.dialCount++; server.isDown {
		return nil, errors.New("connection refused")
	}
	local, remote := net.Pipe()
	if server.readBytesPerSecond > 0 {
		local, remote = serializedSocket{local, make(chan struct{}, 1)}, throttledSocket{remote, server.readBytesPerSecond}
	}
	remote = serializedSocket{remote, make(chan struct{}, 1)}
	server.sockets[remote] = true
	go m.serve(server, remote)
	if m.wrapSocket != nil {
		local = m.wrapSocket(local)
	}
	return local, nil
}

// serializedSocket makes concurrent writes wait on a channel. A wait on the mutex of net.Pipe would stop the bubble's clock.
type serializedSocket struct {
	net.Conn
	writeSemaphore chan struct{}
}

func (s serializedSocket) Write(buffer []byte) (int, error) {
	s.writeSemaphore <- struct{}{}
	defer func() { <-s.writeSemaphore }()
	return s.Conn.Write(buffer)
}

type throttledSocket struct {
	net.Conn
	bytesPerSecond int
}

func (s throttledSocket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer[:min(len(buffer), 1<<10)])
	time.Sleep(time.Duration(count) * time.Second / time.Duration(s.bytesPerSecond))
	return count, err
}

func (m *mockCluster) serve(server *mockServer, socket net.Conn) {
	_, err := ws.Upgrade(socket)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	hello, startTime := server.hello, time.Now()
	sendHeartbeat := func(pongs ...protocol.Response) {
		lines := append(pongs, protocol.NewRenewal(time.Since(startTime), time.Since(startTime)-server.lag))
		time.AfterFunc(max(m.roundTrip+server.delay, time.Nanosecond), func() { writeLine(socket, lines...) })
	}
	var renew func()
	renew = func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if server.sendsHeartbeats && server.sockets[socket] {
			sendHeartbeat()
			time.AfterFunc(defaultHeartbeatInterval, renew)
		}
	}
	time.AfterFunc(2*m.roundTrip+server.delay+server.handshakeDelay+defaultHeartbeatInterval, renew)
	time.AfterFunc(max(2*m.roundTrip+server.delay+server.handshakeDelay, time.Nanosecond), func() { writeLine(socket, hello) })
	for err == nil {
		m.mutex.Unlock()
		var message []byte
		message, err = wsutil.ReadClientText(socket)
		m.mutex.Lock()
		for line := range bytes.Lines(message) {
			var request protocol.Request
			if _ = json.Unmarshal(line, &request); request.Type != protocol.TypePing {
				server.requests = append(server.requests, request)
				continue
			}
			server.pingCount++
			sendHeartbeat(protocol.NewPong(request.ID, time.Since(startTime)))
		}
	}
	delete(server.sockets, socket)
	_ = socket.Close()
}

func (m *mockCluster) listRequestTypes(serverURL string) string {
	var types []string
	for _, request := range m.servers[serverURL].requests {
		types = append(types, request.Type)
	}
	return strings.Join(types, " ")
}

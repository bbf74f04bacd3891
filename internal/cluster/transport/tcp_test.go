package transport

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/certs"
	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/wire"
)

const testTimeout = 10 * time.Second

type delivery struct {
	from     string
	envelope *wire.Envelope
}

type testProcess struct {
	*TCP
	deliveries chan delivery
}

func listenOn(t testing.TB, address string) net.Listener {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// newCarrier receives as a storage node does if it has a listener.
func newCarrier(t testing.TB, options Options) *TCP {
	carrier, err := NewTCP(options)
	require.NoError(t, err)
	if options.Listener != nil {
		pool := batch.NewPool(host.NewSystem(), 2, func() {})
		t.Cleanup(pool.Close)
		require.NoError(t, carrier.ReceiveAsGuest(pool))
	}
	return carrier
}

func startProcess(t testing.TB, options Options) *testProcess {
	carrier := newCarrier(t, options)
	process := &testProcess{TCP: carrier, deliveries: make(chan delivery, 10_000)}
	carrier.Listen(func(from string, envelope *wire.Envelope) { process.deliveries <- delivery{from, envelope} })
	t.Cleanup(func() { _ = carrier.Close() })
	return process
}

func (p *testProcess) receive(t testing.TB) delivery {
	select {
	case received := <-p.deliveries:
		return received
	case <-time.After(testTimeout):
		require.FailNow(t, "no envelope arrived")
		return delivery{}
	}
}

func newEnvelope(sequence uint64, byteCount int) *wire.Envelope {
	prepare := &wire.Prepare{Writes: bytes.Repeat([]byte{byte(sequence)}, byteCount)}
	return &wire.Envelope{Sequence: sequence, Messages: []*wire.Message{{Body: &wire.Message_Prepare{Prepare: prepare}}}}
}

func createNodeConfig(t testing.TB) (*tls.Config, string) {
	directory := t.TempDir()
	require.NoError(t, certs.Create(directory, nil, time.Hour))
	config, err := certs.LoadNodeConfig(directory)
	require.NoError(t, err)
	return config, directory
}

func TestIsReceivingOnlyWhileOneFrameMakesProgress(t *testing.T) {
	node := newCarrier(t, Options{Listener: listenOn(t, "127.0.0.1:0")})
	isHandling, release := make(chan struct{}), make(chan struct{})
	node.Listen(func(string, *wire.Envelope) {
		close(isHandling)
		<-release
	})
	defer node.Close()
	socket, err := net.Dial("tcp", node.GetAddress())
	require.NoError(t, err)
	defer socket.Close()
	const name = clientNamePrefix + "test"
	envelope := newEnvelope(1, 1<<20)
	unsent := appendFrame(encodeHello(name, clusterversion.Initial), envelope, envelope.SizeVT())
	send := func(byteCount int) {
		_, err := socket.Write(unsent[:byteCount])
		assert.NoError(t, err)
		unsent = unsent[byteCount:]
	}
	isIdle := func() bool { return !node.IsReceiving(name) }

	require.Eventually(t, func() bool { send(100); return node.IsReceiving(name) }, testTimeout, 5*time.Millisecond)
	require.Eventually(t, isIdle, testTimeout, 5*time.Millisecond, "the sender has stopped within the frame")
	send(len(unsent))
	<-isHandling
	for range 2 {
		assert.True(t, node.IsReceiving(name), "the handler is running")
	}
	close(release)
	require.Eventually(t, isIdle, testTimeout, 5*time.Millisecond)
}

func TestBlockedHandlerStopsOnlyItsOwnConnection(t *testing.T) {
	node, release := &testProcess{TCP: newCarrier(t, Options{Listener: listenOn(t, "127.0.0.1:0")}), deliveries: make(chan delivery, 10)}, make(chan struct{})
	const blockingSequence, clientCount = 2, 5
	node.Listen(func(from string, envelope *wire.Envelope) {
		if node.deliveries <- (delivery{from, envelope}); envelope.Sequence == blockingSequence {
			<-release
		}
	})
	defer node.Close()
	for range clientCount {
		client := startProcess(t, Options{})
		for sequence := uint64(1); sequence <= blockingSequence; sequence++ { // the first may be read by the connection's own goroutine
			client.Send(node.GetAddress(), newEnvelope(sequence, 1))
			require.Equal(t, sequence, node.receive(t).envelope.Sequence)
		}
		client.Send(node.GetAddress(), newEnvelope(blockingSequence+1, 1))
	}
	close(release)
	for range clientCount {
		require.EqualValues(t, blockingSequence+1, node.receive(t).envelope.Sequence)
	}
}

func TestConcurrentSendersKeepTheirOrderAndBytes(t *testing.T) {
	nodeConfig, _ := createNodeConfig(t)
	for name, config := range map[string]*tls.Config{"plain": nil, "TLS": nodeConfig} {
		t.Run(name, func(t *testing.T) {
			node := startProcess(t, Options{Listener: listenOn(t, "127.0.0.1:0"), TLS: config})
			client := startProcess(t, Options{TLS: config})
			const senderCount, envelopeCount = 4, 500
			getSize := func(sequence uint64) int {
				return []int{0, 10, 3000, readBufferBytes + 1}[sequence%7%4] / int(1+sequence%2*9)
			}
			var senders sync.WaitGroup
			for sender := range uint64(senderCount) {
				senders.Go(func() {
					for sequence := range uint64(envelopeCount) {
						envelope := newEnvelope(sequence, getSize(sequence))
						envelope.Echo = sender
						client.Send(node.GetAddress(), envelope)
					}
				})
			}
			senders.Wait()
			received := make([]delivery, senderCount*envelopeCount)
			for index := range received {
				received[index] = node.receive(t)
			}
			var expected [senderCount]uint64
			for _, next := range received {
				sequence := expected[next.envelope.Echo]
				expected[next.envelope.Echo]++
				require.Equal(t, client.GetAddress(), next.from)
				require.Equal(t, sequence, next.envelope.Sequence)
				require.True(t, bytes.Equal(bytes.Repeat([]byte{byte(sequence)}, getSize(sequence)), next.envelope.Messages[0].GetPrepare().Writes))
			}

			node.Send(client.GetAddress(), newEnvelope(1, 20<<20))
			reply := client.receive(t)
			require.Equal(t, node.GetAddress(), reply.from)
			require.Len(t, reply.envelope.Messages[0].GetPrepare().Writes, 20<<20)
		})
	}
}

// listenOnStaticPort uses a port below the ephemeral range and that of localcluster, so no other socket takes it after Close.
func listenOnStaticPort(t *testing.T) (listener net.Listener) {
	const minPort, maxPort = 5000, 10000
	var err error
	for range 100 {
		if listener, err = net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", minPort+rand.IntN(maxPort-minPort))); err == nil {
			break
		}
	}
	require.NoError(t, err)
	return listener
}

func TestSendRedialsARestartedNode(t *testing.T) {
	node := startProcess(t, Options{Listener: listenOnStaticPort(t)})
	client, address := startProcess(t, Options{}), node.GetAddress()
	client.Send(address, newEnvelope(1, 1))
	node.receive(t)
	require.NoError(t, node.Close())
	client.sendUntil(t, address, func() bool { return client.GetDialError(address) != nil })

	node = startProcess(t, Options{Listener: listenOn(t, address)})
	client.sendUntil(t, address, func() bool { return len(node.deliveries) > 0 })
	require.NoError(t, client.GetDialError(address))
}

func TestNoFrameIsWrittenBeforeTheDialErrorIsRemoved(t *testing.T) {
	listener, client := listenOn(t, "127.0.0.1:0"), startProcess(t, Options{})
	address := listener.Addr().String()
	client.recordDialResult(address, io.EOF)
	client.Send(address, newEnvelope(1, 1))
	socket, err := listener.Accept()
	require.NoError(t, err)
	defer socket.Close()
	_, err = readHello(socket)
	require.NoError(t, err)
	readByte := func(timeout time.Duration) error {
		_ = socket.SetReadDeadline(time.Now().Add(timeout)) // the read reports a closed socket
		_, err := socket.Read(make([]byte, 1))
		return err
	}

	client.mutex.RLock() // blocks recordDialResult, but neither the handshake nor the connection's writer
	_, writeErr := socket.Write(encodeHello(address, clusterversion.Initial))
	readErr := readByte(200 * time.Millisecond)
	client.mutex.RUnlock()
	require.NoError(t, writeErr)
	require.ErrorIs(t, readErr, os.ErrDeadlineExceeded)
	require.NoError(t, readByte(testTimeout))
	require.NoError(t, client.GetDialError(address))
}

func (p *testProcess) sendUntil(t *testing.T, address string, isDone func() bool) {
	require.Eventually(t, func() bool {
		p.Send(address, newEnvelope(1, 1))
		return isDone()
	}, testTimeout, 5*time.Millisecond)
}

// acceptSilently completes a handshake, and then neither reads nor writes.
func acceptSilently(t *testing.T, listener net.Listener) {
	socket, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	_, err = socket.Write(encodeHello(listener.Addr().String(), clusterversion.Initial))
	require.NoError(t, err)
}

func TestUnresponsivePeerHasABoundedQueueUntilReset(t *testing.T) {
	t.Run("client", func(t *testing.T) { checkQueueUntilReset(t, startProcess(t, Options{})) })
	t.Run("node", func(t *testing.T) {
		checkQueueUntilReset(t, startProcess(t, Options{Listener: listenOn(t, "127.0.0.1:0")}))
	})
}

func checkQueueUntilReset(t *testing.T, client *testProcess) {
	listener := listenOn(t, "127.0.0.1:0")
	address, envelope := listener.Addr().String(), newEnvelope(1, 1<<20)
	client.Send(address, envelope)
	acceptSilently(t, listener)
	stalled := client.getConnection(address)
	for range 3 * maxQueueBytes >> 20 {
		client.Send(address, envelope)
	}
	stalled.mutex.Lock()
	require.LessOrEqual(t, stalled.backlogBytes+len(stalled.queue), maxQueueBytes+2<<20)
	stalled.mutex.Unlock()

	client.sendUntil(t, address, func() bool {
		client.Reset(address)
		return client.getConnection(address) != stalled
	})
	acceptSilently(t, listener)
}

func TestResetSparesAConnectionThatReceives(t *testing.T) {
	const name, partBytes = "client/slow", 200
	node := startProcess(t, Options{Listener: listenOn(t, "127.0.0.1:0")})
	socket, err := net.Dial("tcp", node.GetAddress())
	require.NoError(t, err)
	defer socket.Close()
	hasProgressedSince := func(instant time.Time) bool {
		node.mutex.RLock()
		defer node.mutex.RUnlock()
		return slices.ContainsFunc(node.connections[name], func(c *connection) bool {
			last := c.progressTime.Load()
			return last != nil && !last.Before(instant)
		})
	}
	envelope := newEnvelope(1, 6*partBytes)
	for part := range slices.Chunk(appendFrame(encodeHello(name, clusterversion.Initial), envelope, envelope.SizeVT()), partBytes) {
		earliestProgress := time.Now().Add(-stallTimeout / 10) // progressTime is that coarse
		_, err := socket.Write(part)
		require.NoError(t, err)
		require.Eventually(t, func() bool { return hasProgressedSince(earliestProgress) }, testTimeout, time.Millisecond)
		node.closeStalledConnections(name, earliestProgress.Add(stallTimeout))
		time.Sleep(stallTimeout / 5)
	}
	require.Equal(t, name, node.receive(t).from)
}

func TestOtherProtocolVersionIsRefused(t *testing.T) {
	listener, client := listenOn(t, "127.0.0.1:0"), startProcess(t, Options{})
	address := listener.Addr().String()
	client.Send(address, newEnvelope(1, 1))
	socket, err := listener.Accept()
	require.NoError(t, err)
	defer socket.Close()
	hello := encodeHello(address, clusterversion.Latest+1)
	_, err = socket.Write(hello)
	require.NoError(t, err)
	sent, err := io.ReadAll(socket)
	require.True(t, err != nil || bytes.Equal(sent, encodeHello(client.GetAddress(), clusterversion.Initial)), "a frame followed the hello")
	require.ErrorContains(t, client.GetDialError(address),
		fmt.Sprintf("the cluster requires version %d, and this binary supports only versions up to %d", clusterversion.Latest+1, clusterversion.Latest))
}

func TestRequiredVersionRefusesOlderPeers(t *testing.T) {
	node := startProcess(t, Options{Listener: listenOn(t, "127.0.0.1:0")})
	dial := func(maxVersion clusterversion.Version) net.Conn {
		socket, err := net.Dial("tcp", node.GetAddress())
		require.NoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		envelope := &wire.Envelope{MaxVersion: uint32(maxVersion)}
		_, err = socket.Write(appendFrame(encodeHello(fmt.Sprint("client/", maxVersion), clusterversion.Initial), envelope, envelope.SizeVT()))
		require.NoError(t, err)
		return socket
	}
	requireClosedAfterHello := func(socket net.Conn, expectedVersion clusterversion.Version) {
		received, err := io.ReadAll(socket)
		require.NoError(t, err)
		require.Equal(t, encodeHello(node.GetAddress(), expectedVersion), received)
	}
	current := dial(clusterversion.Latest)
	node.receive(t)
	require.Nil(t, node.FindOlderProcess())
	older := dial(0)
	node.receive(t)
	require.Equal(t, &clusterversion.Process{Address: older.LocalAddr().String(), MaxVersion: clusterversion.Initial}, node.FindOlderProcess())

	node.RequireVersion(clusterversion.Latest)
	requireClosedAfterHello(older, clusterversion.Initial)
	requireClosedAfterHello(dial(0), clusterversion.Latest)
	_, err := current.Write(appendFrame(nil, &wire.Envelope{}, 0))
	require.NoError(t, err)
	require.Equal(t, fmt.Sprint("client/", clusterversion.Latest), node.receive(t).from)
}

func TestNodePortRefusesCallersWithoutTheNodeCertificate(t *testing.T) {
	config, directory := createNodeConfig(t)
	foreignConfig, _ := createNodeConfig(t)
	httpsConfig, err := certs.LoadHTTPSConfig(directory)
	require.NoError(t, err)
	withCertificates := func(certificates []tls.Certificate) *tls.Config {
		changed := config.Clone()
		changed.Certificates = certificates
		return changed
	}
	node := startProcess(t, Options{Listener: listenOn(t, "127.0.0.1:0"), TLS: config})
	for name, callerConfig := range map[string]*tls.Config{
		"no TLS":                        nil,
		"no certificate":                withCertificates(nil),
		"another cluster's certificate": withCertificates(foreignConfig.Certificates),
		"the HTTPS certificate":         withCertificates(httpsConfig.Certificates),
		"another cluster's authority":   foreignConfig,
	} {
		t.Run(name, func(t *testing.T) {
			caller := startProcess(t, Options{TLS: callerConfig})
			caller.sendUntil(t, node.GetAddress(), func() bool { return caller.GetDialError(node.GetAddress()) != nil })
			require.Empty(t, node.deliveries)
		})
	}
	startProcess(t, Options{TLS: config}).Send(node.GetAddress(), newEnvelope(7, 1))
	require.EqualValues(t, 7, node.receive(t).envelope.Sequence)
}

func TestRevokedCertificateIsRefusedInBothDirections(t *testing.T) {
	directory := t.TempDir()
	createMachine := func(name string) *tls.Config {
		require.NoError(t, certs.CreateForMachine(directory, name, nil, time.Hour))
		config, err := certs.LoadNodeConfig(filepath.Join(directory, name))
		require.NoError(t, err)
		return config
	}
	createMachine("good")
	revokedConfigs := []*tls.Config{createMachine("leaked"), createMachine("leaked")} // before and after a renewal
	count, err := certs.Revoke(directory, "leaked")
	require.NoError(t, err)
	require.Equal(t, 2, count)
	_, err = certs.LoadNodeConfig(filepath.Join(directory, "leaked"))
	require.ErrorContains(t, err, "the node certificate of leaked is revoked")

	config, err := certs.LoadNodeConfig(filepath.Join(directory, "good"))
	require.NoError(t, err)
	node := startProcess(t, Options{Listener: listenOn(t, "127.0.0.1:0"), TLS: config})
	for _, revokedConfig := range revokedConfigs {
		peer := startProcess(t, Options{Listener: listenOn(t, "127.0.0.1:0"), TLS: revokedConfig})
		peer.sendUntil(t, node.GetAddress(), func() bool { return peer.GetDialError(node.GetAddress()) != nil })
		node.sendUntil(t, peer.GetAddress(), func() bool { return node.GetDialError(peer.GetAddress()) != nil })
		require.ErrorContains(t, node.GetDialError(peer.GetAddress()), "is revoked")
		require.Empty(t, node.deliveries)
		require.Empty(t, peer.deliveries)
	}
	startProcess(t, Options{TLS: createMachine("leaked")}).Send(node.GetAddress(), newEnvelope(7, 1))
	require.EqualValues(t, 7, node.receive(t).envelope.Sequence, "a later certificate of the same machine")
}

func FuzzReadConnection(f *testing.F) {
	envelope := newEnvelope(1, 100)
	f.Add(appendFrame(encodeHello("127.0.0.1:1", clusterversion.Initial), envelope, envelope.SizeVT()))
	f.Add(append(encodeHello("n", clusterversion.Initial), 0xff, 0xff, 0xff, 0xff))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := bufio.NewReaderSize(bytes.NewReader(data), 64)
		for _, err := readHello(reader); err == nil; {
			var decoded *wire.Envelope
			if decoded, err = readFrame(reader, &roundTripMeter{observeRoundTrip: func(float64) {}}); err == nil {
				again, err := readFrame(bufio.NewReader(bytes.NewReader(appendFrame(nil, decoded, decoded.SizeVT()))), nil)
				require.NoError(t, err)
				require.Equal(t, decoded.SizeVT(), again.SizeVT())
			}
		}
	})
}

func TestBacklogKeepsItsOrderAndIsNotCopied(t *testing.T) {
	stalled, sizes := newConnection(nil), []int{100, 700 << 10, 700 << 10, 100, 3 << 20, 100, 2 << 20, 2 << 20}
	var expected []byte
	for index := range 4 * len(sizes) {
		envelope := newEnvelope(uint64(index), sizes[index%len(sizes)])
		require.True(t, stalled.send(envelope, envelope.SizeVT()))
		expected = appendFrame(expected, envelope, envelope.SizeVT())
	}
	var written []byte
	for stalled.socket = (&socket{}); len(stalled.queue) > 0; {
		stalled.mutex.Lock()
		buffer := stalled.takeQueueAndUnlock()
		require.Less(t, cap(buffer), 4<<20)
		clear(buffer[clockOffset : clockOffset+4])
		written = append(written, buffer...)
	}
	require.Zero(t, stalled.backlogBytes)
	require.True(t, bytes.Equal(expected, written))
}

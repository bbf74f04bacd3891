package gateway

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/gobwas/ws/wsutil"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/process"
	"github.com/readset/readset/internal/protocol"
)

// The sockets of these benchmarks are never read, so the process's CPU time is the server's. Run
// them with -benchtime 50x: more iterations would fill the receive buffers.
const benchmarkSocketCount = 5000

func getLiveBytes() float64 {
	runtime.GC()
	runtime.GC() // empties the pools
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc + statistics.StackInuse)
}

// BenchmarkSocketWrite is the roofline of a push: one write of a delta's size to each socket.
func BenchmarkSocketWrite(b *testing.B) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	defer listener.Close()
	sockets := make([]net.Conn, benchmarkSocketCount)
	for index := range sockets {
		peer, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(b, err)
		sockets[index], err = listener.Accept()
		require.NoError(b, err)
		b.Cleanup(func() { _, _ = peer.Close(), sockets[index].Close() })
	}
	frame, startCPUTime := make([]byte, 80), process.GetCPUTime()
	for b.Loop() {
		for _, socket := range sockets {
			if _, err := socket.Write(frame); err != nil {
				b.Fatal(err)
			}
		}
	}
	b.ReportMetric(float64(process.GetCPUTime()-startCPUTime)/float64(b.N*len(sockets)), "cpu-ns/push")
}

// BenchmarkHerd changes one value that every subscription shares. Subscriptions are opened in
// random order, as they are after churn.
func BenchmarkHerd(b *testing.B) {
	for _, variant := range []struct {
		subscriptionsPerSocket int
		hasTLS                 bool
	}{{1, false}, {1, true}, {10, false}} {
		subscriptionsPerSocket := variant.subscriptionsPerSocket
		b.Run(fmt.Sprintf("subscriptionsPerSocket=%d/TLS=%t", subscriptionsPerSocket, variant.hasTLS), func(b *testing.B) {
			s := startServer(b, newStore(), func(g *Gateway) {
				g.timeouts = defaultTimeouts
				g.timeouts.Heartbeat, g.timeouts.Silence = time.Hour, time.Hour
				if variant.hasTLS {
					enableTLS(g)
				}
			})
			s.write("a", formatLongValue(""))
			sockets := make([]*rawSocket, benchmarkSocketCount)
			for index := range sockets {
				sockets[index] = s.dial()
			}
			pushCount := len(sockets) * subscriptionsPerSocket
			for _, index := range rand.Perm(pushCount) {
				sockets[index%len(sockets)].send(formatSubscribe(index+1, "keys:get", "a"))
			}
			waitUntil(b, func() bool { return int(testutil.ToFloat64(s.metrics.fullUpdates)) == pushCount })
			startWriteCount, startCPUTime := testutil.ToFloat64(s.metrics.writes), process.GetCPUTime()
			b.ReportAllocs()
			for iteration := 1; b.Loop(); iteration++ {
				s.write("a", formatLongValue(strconv.Itoa(iteration)))
				for int(testutil.ToFloat64(s.metrics.deltaUpdates)) < iteration*pushCount {
					time.Sleep(500 * time.Microsecond)
				}
				b.StopTimer()
				time.Sleep(20 * time.Millisecond)
				b.StartTimer()
			}
			b.ReportMetric(float64(process.GetCPUTime()-startCPUTime)/float64(b.N*pushCount), "cpu-ns/push")
			b.ReportMetric((testutil.ToFloat64(s.metrics.writes)-startWriteCount)/float64(b.N*pushCount), "writes/push")
		})
	}
}

// BenchmarkIdleConnection reports the heap and stack of an authenticated connection, and of the
// net.Conn at its other end.
func BenchmarkIdleConnection(b *testing.B) {
	s := startServer(b, newStore())
	for b.Loop() {
		startBytes := getLiveBytes()
		sockets := make([]*rawSocket, benchmarkSocketCount)
		for index := range sockets {
			sockets[index] = s.dial()
			sockets[index].send(formatAuthenticate(signToken(b, strconv.Itoa(index), time.Hour)))
			sockets[index].expect(protocol.TypeAuthenticated)
			sockets[index].reader = nil
		}
		b.ReportMetric((getLiveBytes()-startBytes)/benchmarkSocketCount, "bytes/connection")
		for _, socket := range sockets {
			require.NoError(b, socket.Close())
		}
		s.waitForUsage(usage{})
	}
}

func BenchmarkDecodeRequest(b *testing.B) {
	line := []byte(`{"type":"mutation","id":1234,"function":"routes:recordCheckpoint","args":{"truck":"000-T1869","time":1800000049,` +
		`"latitude":41.8781,"longitude":-87.6298,"speed":61.5,"heading":270},"requestId":"01a2b3c4-d5e6-7f80-9a1b-2c3d4e5f6071"}`)
	b.ReportAllocs()
	for b.Loop() {
		if failure := decodeObject(line, new(protocol.Request)); failure != nil {
			b.Fatal(failure)
		}
	}
}

// BenchmarkRefusal sends messages of six subscriptions, as a reconnecting client does, to a full server.
func BenchmarkRefusal(b *testing.B) {
	socket := startServer(b, newStore(), func(g *Gateway) { g.limits.quotas.server[resourceSubscriptions] = 0 }).dial()
	lines := slices.Repeat([]string{formatSubscribe(1, "keys:get", "a")}, 6)
	startCPUTime := process.GetCPUTime()
	for b.Loop() {
		socket.send(lines...)
		for remainingCount := len(lines); remainingCount > 0; {
			message, err := wsutil.ReadServerText(socket.reader)
			require.NoError(b, err)
			remainingCount -= bytes.Count(message, []byte(`"ended"`))
		}
	}
	b.ReportMetric(float64(process.GetCPUTime()-startCPUTime)/float64(b.N*len(lines)), "cpu-ns/refusal")
}

// BenchmarkClosedLoop has callers that each wait for a reply before they send again. Its CPU time
// includes theirs.
func BenchmarkClosedLoop(b *testing.B) {
	for _, callerCount := range []int{1, 64} {
		b.Run(fmt.Sprintf("callers=%d", callerCount), func(b *testing.B) {
			s := startServer(b, newStore())
			var callers sync.WaitGroup
			startCPUTime := process.GetCPUTime()
			for index := range callerCount {
				socket := s.dial()
				callers.Go(func() {
					for range b.N / callerCount {
						socket.send(formatMutation(1, strconv.Itoa(index)))
						socket.expect(protocol.TypeReply)
					}
				})
			}
			callers.Wait()
			b.ReportMetric(float64(process.GetCPUTime()-startCPUTime)/float64(b.N), "cpu-ns/op")
		})
	}
}

func BenchmarkDeflatePart(b *testing.B) {
	var text []byte
	for random := rand.New(rand.NewPCG(1, 1)); len(text) < protocol.MaxDeflatedBytes; {
		text = fmt.Appendf(text, `{"id":"%03d-L%06d","state":"open","rate":%d,"shipper":"Shipper %d","latitude":%.5f,"longitude":%.5f,"pickupAt":%d},`,
			random.IntN(100), random.IntN(1e6), random.IntN(5000), random.IntN(200), 50*random.Float64(), -100*random.Float64(), 18e11+random.IntN(1e8))
	}
	b.SetBytes(protocol.MaxDeflatedBytes)
	var deflated []byte
	for b.Loop() {
		deflated = appendDeflated(deflated[:0], text[:protocol.MaxDeflatedBytes])
	}
	b.ReportMetric(float64(len(deflated))/protocol.MaxDeflatedBytes, "size-ratio")
}

// BenchmarkReconnect has clients that each dial, authenticate, get one result and leave. Its CPU time includes theirs.
func BenchmarkReconnect(b *testing.B) {
	s := startServer(b, newStore())
	authenticate := fmt.Sprintf(`{"type":"authenticate","token":%q}`, signToken(b, "user", time.Hour))
	b.SetParallelism(16)
	b.ReportAllocs()
	startCPUTime := process.GetCPUTime()
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			socket := s.dial()
			socket.send(authenticate, formatSubscribe(1, "keys:get", "a"))
			socket.expect(protocol.TypeAuthenticated)
			socket.expect(protocol.TypeResult)
			_ = socket.Close()
		}
	})
	b.ReportMetric(float64(process.GetCPUTime()-startCPUTime)/float64(b.N), "cpu-ns/op")
}

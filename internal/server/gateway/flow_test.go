package gateway

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol"
)

// bufferingProxy reads all that the server sends, for a client that has read nothing yet and so has answered no ping.
type bufferingProxy struct {
	*rawSocket
	mutex     sync.Mutex
	heldPongs []byte
	isHolding bool
}

func (p *bufferingProxy) Write(pong []byte) (int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isHolding {
		return p.Conn.Write(pong)
	}
	p.heldPongs = append(p.heldPongs, pong...)
	return len(pong), nil
}

func (p *bufferingProxy) releasePongs() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isHolding = false
	_, err := p.Conn.Write(p.heldPongs)
	require.NoError(p.t, err)
}

func (s *testServer) dialThroughProxy(parameters string) *bufferingProxy {
	socket := s.dialWithHeader(protocol.SyncPath+parameters, http.Header{"X-Forwarded-For": {"192.0.2.1"}})
	proxy := &bufferingProxy{rawSocket: socket.skipStaleNotices(), isHolding: true}
	socket.reader = struct {
		io.Reader
		io.Writer
	}{socket.reader, proxy}
	return proxy
}

func (s *testServer) waitForFullWindow() {
	c := s.registry.listConnections()[0]
	waitUntil(s.t, func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return c.awaitsWindow
	})
}

func disableWriteTimeout(g *Gateway) { g.timeouts.Write, g.timeouts.Silence = time.Hour, time.Hour }

func formatRepeatedValue(index, byteCount int) string {
	return `"` + strings.Repeat(string(rune('a'+index)), byteCount) + `"`
}

// fillWindow has the proxy read three values of 40 KiB. The server withholds all later ones.
func (s *testServer) fillWindow(valueCount int) (proxy *bufferingProxy, lastValue string) {
	proxy = s.dialThroughProxy("")
	proxy.send(formatSubscribe(1, "keys:get", "a"))
	proxy.expect(protocol.TypeResult)
	for index := range valueCount {
		lastValue = formatRepeatedValue(index, 40<<10)
		if s.write("a", lastValue); index < 3 {
			require.Equal(s.t, lastValue, string(proxy.expect(protocol.TypeResult).Value))
		}
	}
	s.waitForFullWindow()
	return proxy, lastValue
}

func TestSlowReaderBehindAProxyGetsRepliesAndSkipsValues(t *testing.T) {
	s := startServer(t, newStore(), disableWriteTimeout)
	proxy, lastValue := s.fillWindow(25)
	proxy.send(formatMutation(2, "b"))
	proxy.expect(protocol.TypeReply)
	c := s.registry.listConnections()[0]
	waitUntil(t, func() bool { // the slot has the last value
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return string(c.subscriptions[1].latest.text) == lastValue
	})
	proxy.releasePongs()
	require.Equal(t, lastValue, string(proxy.expect(protocol.TypeResult).Value))
}

func TestUploadOpensTheWindowSinceItMayDelayThePongs(t *testing.T) {
	s := startServer(t, newStore(), disableWriteTimeout)
	proxy, lastValue := s.fillWindow(4)
	_, err := proxy.Conn.Write(ws.MustCompileFrame(ws.MaskFrame(ws.NewTextFrame(make([]byte, 1<<20))))[:2*flowUploadBytes])
	require.NoError(t, err)
	require.Equal(t, lastValue, string(proxy.expect(protocol.TypeResult).Value))
}

func TestClientThatAnswersNoPingGetsUpdatesAfterTheWriteTimeout(t *testing.T) {
	s := startServer(t, newStore(), disableWriteTimeout, shortenHeartbeat)
	proxy, lastValue := s.fillWindow(4)
	c := s.registry.listConnections()[0]
	c.mutex.Lock()
	c.flow.waitTime -= time.Hour
	c.mutex.Unlock()
	require.Equal(t, lastValue, string(proxy.expect(protocol.TypeResult).Value))
}

func TestReplyOvertakesADownloadBehindAProxy(t *testing.T) {
	const valueBytes = 1 << 20
	s := startServer(t, newStore(), disableWriteTimeout)
	s.write("a", formatRepeatedValue(0, valueBytes))
	proxy := s.dialThroughProxy("?parts=true&overtaking=true")
	require.NoError(t, proxy.SetReadDeadline(time.Now().Add(testTimeout)))
	proxy.send(formatSubscribe(1, "keys:get", "a"))
	messages := make(chan []byte, valueBytes/maxPartBytes*2)
	go func() {
		for {
			message, _, err := wsutil.ReadServerData(proxy.reader)
			if err != nil {
				return
			}
			messages <- message
		}
	}()
	countBytesBefore := func(text string) (byteCount int) {
		for message := receiveFrom(t, messages); !strings.Contains(string(message), text); message = receiveFrom(t, messages) {
			byteCount += len(message)
		}
		return byteCount
	}
	s.waitForFullWindow()
	proxy.send(formatMutation(2, "b"))
	earlierBytes := countBytesBefore(`"type":"reply"`)
	require.Less(t, earlierBytes, minFlowWindowBytes+2*maxBatchBytes)
	proxy.releasePongs()
	require.InDelta(t, valueBytes, earlierBytes+countBytesBefore("\"}\n"), maxPartBytes)
}

// The model is a link behind an unbounded buffer, to which the server sends batches whenever the window allows.
func TestWindowFillsTheLinkAndKeepsItsQueueShort(t *testing.T) {
	for _, bytesPerSecond := range []int64{125_000, 1_250_000, 125_000_000} {
		for _, roundTrip := range []time.Duration{time.Millisecond, 100 * time.Millisecond, 300 * time.Millisecond} {
			f := newFlowControl(&http.Request{Header: http.Header{"X-Forwarded-For": {"192.0.2.1"}}}, 0)
			pongs := []timedPong{{roundTrip, f.newPing(flowPosition{}).Payload}}
			var now, idleTime, maxQueueTime time.Duration
			for now < 20*time.Second {
				for f.pingedCount-f.acknowledged.ByteCount < f.windowBytes {
					maxQueueTime = max(maxQueueTime, idleTime-now)
					idleTime = max(idleTime, now) + time.Duration(maxBatchBytes*int64(time.Second)/bytesPerSecond)
					pongs = append(pongs, timedPong{idleTime + roundTrip, f.newPing(flowPosition{f.pingedCount + maxBatchBytes, now}).Payload})
				}
				now = pongs[0].time
				f.recordPong(pongs[0].payload, now)
				pongs = pongs[1:]
			}
			name := fmt.Sprintf("%d bytes a second, with a round trip of %v", bytesPerSecond, roundTrip)
			require.Greater(t, float64(f.acknowledged.ByteCount), 0.85*now.Seconds()*float64(bytesPerSecond), name)
			require.Less(t, maxQueueTime, 1100*time.Millisecond, name)
		}
	}
}

// proxiedLink is a model of a link behind an unbounded buffer.
type proxiedLink struct {
	*flowControl
	bytesPerSecond           int64
	roundTrip, now, idleTime time.Duration
	writtenCount             int64
	pongs                    []timedPong
}

type timedPong struct {
	time    time.Duration
	payload []byte
}

func newProxiedLink(bytesPerSecond int64, roundTrip time.Duration) *proxiedLink {
	f := newFlowControl(&http.Request{Header: http.Header{"X-Forwarded-For": {"192.0.2.1"}}}, 0)
	return &proxiedLink{flowControl: f, bytesPerSecond: bytesPerSecond, roundTrip: roundTrip, pongs: []timedPong{{roundTrip, f.newPing(flowPosition{}).Payload}}}
}

func (l *proxiedLink) receivePong() {
	l.now = max(l.now, l.pongs[0].time)
	l.recordPong(l.pongs[0].payload, l.now)
	l.pongs = l.pongs[1:]
}

// pushAfterPause returns how long the last of byteCount bytes has waited for the window.
func (l *proxiedLink) pushAfterPause(byteCount int64) time.Duration {
	for len(l.pongs) > 0 {
		l.receivePong()
	}
	l.now += 2500 * time.Millisecond
	startTime := l.now
	for ; byteCount > 0; byteCount -= maxBatchBytes {
		for l.pingedCount-l.acknowledged.ByteCount >= l.windowBytes {
			l.receivePong()
		}
		batchBytes := min(byteCount, maxBatchBytes)
		l.writtenCount += batchBytes
		l.idleTime = max(l.idleTime, l.now) + time.Duration(batchBytes*int64(time.Second)/l.bytesPerSecond)
		if l.recordBatch(l.writtenCount) {
			l.pongs = append(l.pongs, timedPong{l.idleTime + l.roundTrip, l.newPing(flowPosition{l.writtenCount, l.now}).Payload})
		}
	}
	return l.now - startTime
}

func TestPausesAndSmallPushesKeepTheWindowOfAFastLongPath(t *testing.T) {
	for _, roundTrip := range []time.Duration{300 * time.Millisecond, 600 * time.Millisecond, time.Second} {
		for _, byteCount := range []int64{200_000, 1_900_000} {
			link := newProxiedLink(12_500_000, roundTrip)
			link.pushAfterPause(byteCount) // TCP's slow start takes longer
			require.LessOrEqual(t, link.pushAfterPause(byteCount), roundTrip+100*time.Millisecond)
			for _, pushBytes := range []int64{byteCount, 40_000, 100, 40_000, byteCount} {
				require.Zero(t, link.pushAfterPause(pushBytes), "%d bytes with a round trip of %v", pushBytes, roundTrip)
			}
		}
	}
}

func TestWindowGrowsAheadOfAGrowingResult(t *testing.T) {
	link := newProxiedLink(12_500_000, 600*time.Millisecond)
	for byteCount := int64(90_000); byteCount < 2<<20; byteCount += byteCount / 2 {
		require.Zero(t, link.pushAfterPause(byteCount), "%d bytes", byteCount)
	}
}

func TestSmallPushesDoNotOpenTheWindowOfASlowLink(t *testing.T) {
	link := newProxiedLink(125_000, time.Millisecond)
	for range 1000 {
		link.pushAfterPause(100)
		require.Less(t, link.windowBytes, int64(2*maxBatchBytes))
	}
}

func TestWindowShrinksWithItsLinkAlthoughItIsNotFull(t *testing.T) {
	link := newProxiedLink(12_500_000, 100*time.Millisecond)
	link.pushAfterPause(8 << 20)
	link.bytesPerSecond = 125_000
	require.Zero(t, link.pushAfterPause(200_000))
	link.pushAfterPause(0)
	require.Less(t, link.windowBytes, int64(2*maxBatchBytes))
}

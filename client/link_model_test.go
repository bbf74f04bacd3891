package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"github.com/readset/readset/internal/protocol"
)

const (
	propagationDelay = 5 * time.Millisecond
	minRTO           = 200 * time.Millisecond
)

// sharedLink is a tail-drop queue that carries the packets of many clients in both directions, in a synctest bubble.
// Its mutex guards the whole model, and every callback holds it.
type sharedLink struct {
	mutex        sync.Mutex
	packetTime   time.Duration
	maxQueued    int
	queuedCount  int
	idleTime     time.Time     // from which the link can send the next packet
	dropEndTime  time.Time     // until which all packets are lost
	pausedURLs   []string      // of servers whose kernel answers, but whose process does not
	lostURLs     []string      // of servers that answer no packet
	pushInterval time.Duration // at which a server writes to each socket
	// linearSYNCount is net.ipv4.tcp_syn_linear_timeouts: the number of SYN timeouts of a second that are not doubled.
	linearSYNCount int
	dialCount      int
	synCount       int
}

func (l *sharedLink) schedule(delay time.Duration, callback func()) *time.Timer {
	return time.AfterFunc(max(delay, time.Nanosecond), func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		callback()
	})
}

func (l *sharedLink) sendPacket(serverURL string, deliver func()) {
	if l.queuedCount >= l.maxQueued || time.Now().Before(l.dropEndTime) || slices.Contains(l.lostURLs, serverURL) {
		return
	}
	l.queuedCount++
	l.idleTime = time.Now().Add(max(0, time.Until(l.idleTime)) + l.packetTime)
	l.schedule(time.Until(l.idleTime)+propagationDelay, func() {
		l.queuedCount--
		deliver()
	})
}

// tcpEndpoint acknowledges each packet, and retransmits with exponential backoff. A nil segment is a FIN.
type tcpEndpoint struct {
	link                      *sharedLink
	serverURL                 string
	peer                      *tcpEndpoint
	handleSegment             func([]byte)
	segments                  [][]byte
	ackedCount, receivedCount int
	roundTrip                 time.Duration
	timeoutCount              int
	timer                     *time.Timer
	owesACK                   bool
	isClosed, isReset         bool
}

func (e *tcpEndpoint) write(segment []byte) {
	if e.isClosed || e.isReset {
		return
	}
	e.segments, e.isClosed = append(e.segments, segment), segment == nil
	if e.timeoutCount == 0 {
		e.transmit(len(e.segments) - 1)
	}
	if e.timer == nil {
		e.restartTimer()
	}
}

// transmit sends the segments from startIndex on as one packet, which is only an ACK if there are none.
func (e *tcpEndpoint) transmit(startIndex int) {
	endIndex, receivedCount, sendTime, peer := len(e.segments), e.receivedCount, time.Now(), e.peer
	e.owesACK = false
	e.link.sendPacket(e.serverURL, func() {
		if startIndex < endIndex && (peer.isReset || peer.isClosed && e.segments[startIndex] != nil) {
			peer.isReset = true
			e.link.sendPacket(e.serverURL, e.reset)
			return
		}
		peer.handleACK(receivedCount, 2*time.Since(sendTime))
		peer.owesACK = startIndex < endIndex
		for startIndex <= peer.receivedCount && peer.receivedCount < endIndex {
			peer.receivedCount++
			peer.handleSegment(e.segments[peer.receivedCount-1])
		}
		if peer.owesACK {
			peer.transmit(len(peer.segments))
		}
	})
}

func (e *tcpEndpoint) handleACK(ackedCount int, roundTrip time.Duration) {
	if ackedCount <= e.ackedCount {
		return
	}
	wasRecovering := e.timeoutCount > 0
	e.ackedCount, e.timeoutCount, e.roundTrip = ackedCount, 0, (3*e.roundTrip+roundTrip)/4
	if e.restartTimer(); wasRecovering && e.timer != nil {
		e.transmit(ackedCount)
	}
}

func (e *tcpEndpoint) restartTimer() {
	if e.timer != nil {
		e.timer.Stop()
	}
	if e.timer = nil; e.ackedCount == len(e.segments) || e.isReset {
		return
	}
	e.timer = e.link.schedule((minRTO+2*e.roundTrip)<<e.timeoutCount, func() {
		if e.timeoutCount++; e.timeoutCount > 8 {
			e.reset()
		}
		if e.restartTimer(); e.timer != nil {
			e.transmit(e.ackedCount)
		}
	})
}

func (e *tcpEndpoint) reset() {
	e.isReset = true
	e.handleSegment(nil)
}

// connect returns once a SYN has been answered, and retransmits it as Linux does.
func (l *sharedLink) connect(ctx context.Context, serverURL string) error {
	answered := make(chan struct{})
	markAnswered := sync.OnceFunc(func() { close(answered) })
	for index := 0; ; index++ {
		l.mutex.Lock()
		l.synCount++
		l.sendPacket(serverURL, func() {
			l.sendPacket(serverURL, func() {
				l.sendPacket(serverURL, func() {}) // an ACK, or a reset if the dial has ended
				markAnswered()
			})
		})
		l.mutex.Unlock()
		select {
		case <-answered:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(time.Second << max(0, index-l.linearSYNCount)):
		}
	}
}

// dial opens a socket to a server, or through a round-robin load balancer if backendURLs is not empty.
func (l *sharedLink) dial(ctx context.Context, serverURL string, backendURLs []string) (net.Conn, error) {
	l.mutex.Lock()
	l.dialCount++
	backendURL := serverURL
	if len(backendURLs) > 0 {
		backendURL = backendURLs[l.dialCount%len(backendURLs)]
	}
	l.mutex.Unlock()
	if err := l.connect(ctx, serverURL); err != nil {
		return nil, err
	}
	local, remote := net.Pipe()
	received := make(chan []byte, 256)
	client := &tcpEndpoint{link: l, serverURL: serverURL}
	client.handleSegment = func(segment []byte) {
		if !client.isClosed {
			received <- segment
		}
	}
	client.peer = &tcpEndpoint{link: l, serverURL: serverURL, peer: client}
	client.peer.handleSegment = (&modelSession{socket: client.peer, backendURL: backendURL}).handleSegment
	go func() {
		for segment := <-received; segment != nil; segment = <-received {
			_, _ = remote.Write(segment) // the client may have gone
		}
		_ = remote.Close()
	}()
	go func() {
		for buffer := make([]byte, 1<<10); ; {
			count, err := remote.Read(buffer)
			l.mutex.Lock()
			if err != nil {
				client.handleSegment(nil)
				client.write(nil)
				l.mutex.Unlock()
				return
			}
			client.write(bytes.Clone(buffer[:count]))
			l.mutex.Unlock()
		}
	}()
	return local, nil
}

// modelSession is the server's side of one socket. Each result and heartbeat is a packet.
type modelSession struct {
	socket        *tcpEndpoint
	backendURL    string
	startTime     time.Time
	reportedDelay time.Duration
}

func (s *modelSession) isPaused() bool {
	return slices.Contains(s.socket.link.pausedURLs, s.backendURL)
}

// sendLines writes one packet.
func (s *modelSession) sendLines(lines ...protocol.Response) {
	s.socket.write(encodeMessage(lines))
}

func (s *modelSession) sendHeartbeat(pongs ...protocol.Response) {
	s.sendLines(append(pongs, protocol.NewRenewal(time.Since(s.startTime), time.Since(s.startTime)))...)
}

// scheduleHeartbeat renews the lease more often on a late link, as the gateway does.
func (s *modelSession) scheduleHeartbeat() {
	interval := s.socket.link.pushInterval
	if leaseTime := protocol.DefaultMaxStaleness - s.reportedDelay; leaseTime >= protocol.DefaultMaxStaleness/4 {
		interval = min(interval, leaseTime*7/8)
	}
	s.socket.link.schedule(interval, func() {
		if !s.socket.isClosed && !s.socket.isReset && !s.isPaused() {
			s.sendHeartbeat()
			s.scheduleHeartbeat()
		}
	})
}

// newFrameReader returns the unmasked payload of segment. Each write of a client is one frame.
func newFrameReader(segment []byte) io.Reader {
	source := bytes.NewReader(segment)
	header, _ := ws.ReadHeader(source)
	return wsutil.NewCipherReader(source, header.Mask)
}

func (s *modelSession) handleSegment(segment []byte) {
	switch {
	case s.isPaused():
	case segment == nil:
		s.socket.write(nil)
	case s.startTime.IsZero():
		var response bytes.Buffer
		if _, err := ws.Upgrade(struct {
			io.Reader
			io.Writer
		}{bytes.NewReader(segment), &response}); err != nil {
			panic(fmt.Sprintf("upgrade %q: %v", segment, err))
		}
		s.startTime = time.Now()
		s.socket.write(response.Bytes())
		s.sendLines(protocol.Response{Type: protocol.TypeHello, HeartbeatIntervalMillis: defaultHeartbeatInterval.Milliseconds()})
		s.scheduleHeartbeat()
	default:
		var unchanged []protocol.Response
		payload, _ := io.ReadAll(newFrameReader(segment)) // the segment is in memory
		for line := range bytes.Lines(payload) {
			var request protocol.Request
			switch _ = json.Unmarshal(line, &request); request.Type { // a close frame has no type
			case protocol.TypePing:
				s.reportedDelay = cmp.Or(time.Duration(request.DelayMillis)*time.Millisecond, s.reportedDelay)
				s.sendHeartbeat(protocol.NewPong(request.ID, time.Since(s.startTime)))
			case protocol.TypeAdvance:
				unchanged = append(unchanged, protocol.Response{Type: protocol.TypeUnchanged, ID: request.ID, Timestamp: uint64(time.Now().UnixMicro())})
			case protocol.TypeSubscribe:
				s.sendLines(protocol.Response{Type: protocol.TypeResult, ID: request.ID, Timestamp: uint64(time.Now().UnixMicro()), Value: []byte("1")})
			}
		}
		if len(unchanged) > 0 {
			s.sendLines(unchanged...)
		}
	}
}

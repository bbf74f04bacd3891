package poller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/readset/readset/internal/base/host"
)

// newWatchedSocket returns a socket whose first event has been collected, and its peer.
func newWatchedSocket(t *testing.T) (p *Poller, socket, peer int) {
	p, err := New()
	require.NoError(t, err)
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _, _, _ = p.Close(), unix.Close(pair[0]), unix.Close(pair[1]) })
	require.NoError(t, unix.SetNonblock(pair[0], true))
	require.NoError(t, p.Add(pair[0]))
	require.Equal(t, []Event{{Descriptor: pair[0]}}, waitForEvents(t, p))
	return p, pair[0], pair[1]
}

func waitForEvents(t *testing.T, p *Poller) (events []Event) {
	for len(events) == 0 {
		var err error
		events, err = p.Wait(nil)
		require.NoError(t, err)
	}
	return events
}

func TestWaitOnThreadMissesNoInput(t *testing.T) {
	p, socket, peer := newWatchedSocket(t)
	for index := range 2000 {
		go func() {
			if index%200 == 0 { // outlasts a wait on the thread
				time.Sleep(5 * time.Millisecond)
			}
			_, _ = Send(peer, []byte("a"))
		}()
		for count := 0; count == 0; count, _ = Receive(socket, make([]byte, 2)) {
			_, err := p.WaitOnThread(nil)
			require.NoError(t, err)
		}
	}
}

func TestThreadSignalConsumesEachNotificationOnce(t *testing.T) {
	request, answer := NewThreadSignal(host.NewSystem().NewSignal()), NewThreadSignal(host.NewSystem().NewSignal())
	const roundCount = 2000
	answerCount := 0
	go func() {
		for index := range roundCount {
			if request.Wait(host.Forever); index%200 == 0 { // outlasts a wait on the thread
				time.Sleep(5 * time.Millisecond)
			}
			answerCount++
			answer.Notify()
		}
	}()
	for index := range roundCount {
		request.Notify()
		require.True(t, answer.Wait(host.Forever))
		require.Equal(t, index+1, answerCount)
	}
	require.False(t, answer.Wait(time.Millisecond))
}

func TestWaitMissesNoInput(t *testing.T) {
	p, socket, peer := newWatchedSocket(t)
	buffer := make([]byte, 2)
	for range 5000 {
		go func() { _, _ = Send(peer, []byte("a")) }() // races with the start of Wait
		count := 0
		for count == 0 {
			require.Equal(t, socket, waitForEvents(t, p)[0].Descriptor)
			count, _ = Receive(socket, buffer)
		}
		require.Equal(t, "a", string(buffer[:count]))
	}
}

func TestUnreadInputIsReportedOnceAndItsEndIsMarked(t *testing.T) {
	p, socket, peer := newWatchedSocket(t)
	_, err := Send(peer, []byte("a"))
	require.NoError(t, err)
	require.NoError(t, unix.Shutdown(peer, unix.SHUT_WR))
	require.Contains(t, waitForEvents(t, p), Event{Descriptor: socket, IsHungUp: true})
	events, err := p.Poll(nil)
	require.NoError(t, err)
	require.Empty(t, events)
}

func TestInterruptEndsWait(t *testing.T) {
	p, _, _ := newWatchedSocket(t)
	time.AfterFunc(10*time.Millisecond, p.Interrupt)
	events, err := p.Wait(nil)
	require.NoError(t, err)
	require.Empty(t, events)
}

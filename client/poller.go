package client

import (
	"errors"
	"os"
	"sync"
	"time"
)

// pollerProbe shows how long an event of a socket waits until the runtime wakes its reader. A busy runtime runs timers at once, but
// takes events from the kernel in small batches, so a hello can lie unread for far longer than any timer is late.
type pollerProbe struct {
	mutex sync.Mutex
	// running is locked until the current probe ends, or nil. Unlike a channel, it may be shared by the bubbles of package synctest.
	running        *sync.RWMutex
	reader, writer *os.File // of a pipe, or nil before the first probe; only the running probe uses them
}

// processProbe is shared, since thousands of clients may need it at once.
var processProbe pollerProbe

// measureOwnDelay returns how long a dial now waits for this process: at its start, after its connect, and after each of its two
// reads. A further dial would only add to that wait.
func measureOwnDelay() time.Duration {
	startTime := time.Now()
	processProbe.waitForEvent()
	return 4 * time.Since(startTime)
}

// waitForEvent starts a probe or joins the running one, and returns at its end.
func (p *pollerProbe) waitForEvent() {
	p.mutex.Lock()
	running := p.running
	if running != nil {
		p.mutex.Unlock()
		running.RLock()
		defer running.RUnlock()
		return
	}
	running = new(sync.RWMutex)
	running.Lock()
	defer running.Unlock()
	p.running = running
	p.mutex.Unlock()
	_ = p.passByte() // without a descriptor for the pipe, the delay counts as 0
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.running = nil
}

// passByte writes to the pipe, and reads it only after the runtime has delivered that event.
func (p *pollerProbe) passByte() (err error) {
	if p.reader == nil {
		p.reader, p.writer, err = os.Pipe()
	}
	if err != nil {
		return err
	}
	raw, err := p.reader.SyscallConn()
	if err != nil {
		return err
	}
	buffer, writtenCount := []byte{0}, 0
	waitError := raw.Read(func(uintptr) (isDone bool) {
		if writtenCount > 0 {
			return true
		}
		writtenCount, err = p.writer.Write(buffer)
		return err != nil
	})
	if writtenCount > 0 {
		_, err = p.reader.Read(buffer)
	}
	return errors.Join(waitError, err)
}

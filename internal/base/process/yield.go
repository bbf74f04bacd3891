package process

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
)

// yielder waits for a pipe that it has written itself. The runtime polls the network only when a processor has no goroutine
// to run, or else every 10 ms, and runtime.Gosched leaves its caller runnable.
type yielder struct {
	mutex        sync.Mutex
	writer       *os.File
	reader       syscall.RawConn
	buffer       [1]byte
	isWritten    bool
	exchangeByte func(descriptor uintptr) (isDone bool)
}

var processYielder atomic.Pointer[yielder] // nil before Tune

func newYielder() (*yielder, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	y := &yielder{writer: writer}
	y.exchangeByte = func(descriptor uintptr) bool {
		if y.isWritten = !y.isWritten; y.isWritten {
			_, err := y.writer.Write(y.buffer[:])
			return err != nil
		}
		_, _ = syscall.Read(int(descriptor), y.buffer[:]) // the byte is there
		return true
	}
	y.reader, err = reader.SyscallConn()
	return y, err
}

func (y *yielder) yield() {
	if y.mutex.TryLock() {
		y.isWritten = false
		_ = y.reader.Read(y.exchangeByte) // fails only for a closed pipe
		y.mutex.Unlock()
	}
	runtime.Gosched() // the poll may have made this goroutine the first
}

// Yield runs the goroutines that are runnable or whose sockets are ready. A task that keeps the last processor busy calls it
// regularly. It takes about 3 µs, and does nothing before Tune.
func Yield() {
	if y := processYielder.Load(); y != nil {
		y.yield()
	}
}

package gateway

import "sync"

// maxPooledBytes keeps the buffer of an unusually large write out of the pool.
const maxPooledBytes = 1 << 20

// buffers are borrowed for one write, so that an idle connection holds none.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

func getBuffer() *[]byte { return buffers.Get().(*[]byte) }

func putBuffer(buffer *[]byte) {
	if cap(*buffer) <= maxPooledBytes {
		*buffer = (*buffer)[:0]
		buffers.Put(buffer)
	}
}

package gateway

import (
	"io"

	"github.com/readset/readset/internal/server/function"
)

// freeUploadBytes of a request are not metered, so small requests pass whatever large ones hold.
const freeUploadBytes = 64 << 10

// uploadMeter charges the bytes of a request that is still arriving, which would otherwise take
// memory outside every quota.
type uploadMeter struct {
	source    io.Reader // needed only by Read
	limits    *limiter
	holder    *account
	byteCount int
}

func (m *uploadMeter) Read(buffer []byte) (int, error) {
	count, err := m.source.Read(buffer)
	if failure := m.setByteCount(m.byteCount + count); failure != nil {
		return 0, failure
	}
	return count, err
}

// setByteCount charges for byteCount bytes in all, or changes nothing and returns the refusal.
func (m *uploadMeter) setByteCount(byteCount int) *function.Error {
	if added := max(byteCount, freeUploadBytes) - max(m.byteCount, freeUploadBytes); added < 0 {
		m.limits.release(m.holder, usage{resourceUploadBytes: -added})
	} else if added > 0 {
		if failure := m.limits.acquire(m.holder, usage{resourceUploadBytes: added}); failure != nil {
			return failure
		}
	}
	m.byteCount = byteCount
	return nil
}

// reset ends the request.
func (m *uploadMeter) reset() { _ = m.setByteCount(0) } // only growth is refused

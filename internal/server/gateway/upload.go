package gateway

import "io"

// freeUploadBytes of a request are not metered, so small requests pass whatever large ones hold.
const freeUploadBytes = 64 << 10

// uploadMeter charges the bytes of a request that is still arriving, which would otherwise take
// memory outside every quota.
type uploadMeter struct {
	source    io.Reader
	limits    *limiter
	holder    *account
	byteCount int
}

func (m *uploadMeter) Read(buffer []byte) (int, error) {
	count, err := m.source.Read(buffer)
	if added := min(count, m.byteCount+count-freeUploadBytes); added > 0 {
		if failure := m.limits.acquire(m.holder, usage{resourceUploadBytes: added}); failure != nil {
			return 0, failure
		}
	}
	m.byteCount += count
	return count, err
}

// reset ends the request.
func (m *uploadMeter) reset() {
	if m.byteCount > freeUploadBytes {
		m.limits.release(m.holder, usage{resourceUploadBytes: m.byteCount - freeUploadBytes})
	}
	m.byteCount = 0
}

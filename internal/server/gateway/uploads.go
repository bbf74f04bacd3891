package gateway

import (
	"context"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// uploadMemoryDivisor sets the size of each uploadMemory, as a part of the memory of clients.
	uploadMemoryDivisor = 8
	// adminBodyCopyCount covers the body of an import or a deploy as received, as parsed, and in its transaction.
	adminBodyCopyCount = 8
	// maxSmallHeaderBytes holds a TLS handshake and an ordinary header, which need no reservation.
	maxSmallHeaderBytes = 16 << 10
	headerTimeout       = 10 * time.Second
)

// uploadMemory bounds input that no caller's account covers: headers, which precede authentication, and the bodies of admin
// requests. Such input stays in the kernel until it has its memory, oldest first.
type uploadMemory struct {
	limitBytes int64
	semaphore  *semaphore.Weighted
}

func newUploadMemory(clientMemoryBytes int) *uploadMemory {
	limitBytes := int64(clientMemoryBytes / uploadMemoryDivisor)
	return &uploadMemory{limitBytes, semaphore.NewWeighted(limitBytes)}
}

// reserve waits for byteCount. Input whose size is negative, for unknown, or above the limit gets all of the memory.
func (m *uploadMemory) reserve(ctx context.Context, byteCount int64) (release func(), err error) {
	if byteCount == 0 {
		return func() {}, nil
	}
	if byteCount < 0 || byteCount > m.limitBytes {
		byteCount = m.limitBytes
	}
	if err := m.semaphore.Acquire(ctx, byteCount); err != nil {
		return nil, err
	}
	return func() { m.semaphore.Release(byteCount) }, nil
}

// serveWithinMemory calls handler once the memory for the body of an admin request is reserved.
func (g *Gateway) serveWithinMemory(handler http.Handler, writer http.ResponseWriter, request *http.Request) {
	bodyBytes := min(request.ContentLength, g.adminMemory.limitBytes)
	if request.Header.Get("Content-Encoding") != "" {
		bodyBytes = -1 // its size is unknown until ReadBody has decompressed it
	}
	release, err := g.adminMemory.reserve(request.Context(), adminBodyCopyCount*bodyBytes)
	if err != nil {
		return // the client has gone
	}
	defer release()
	handler.ServeHTTP(writer, request)
}

// reserveHeaderMemory is called before a socket reads more of a header.
func (s *socket) reserveHeaderMemory() (err error) {
	if s.header.byteCount < maxSmallHeaderBytes || s.header.releaseMemory != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), headerTimeout)
	defer cancel()
	s.header.releaseMemory, err = s.header.memory.reserve(ctx, maxRawHeaderBytes)
	return err
}

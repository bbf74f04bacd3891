package gateway

import (
	"net/http"
	"time"
)

// heartbeatWriter is a JSON response whose body may start with spaces, which show the client that its request is still being served.
// The first space sets the status to 200, also for an error.
type heartbeatWriter struct {
	http.ResponseWriter
	hasHeartbeat bool
}

// Unwrap serves http.ResponseController.
func (w *heartbeatWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// WriteHeader implements http.ResponseWriter.
func (w *heartbeatWriter) WriteHeader(status int) {
	if !w.hasHeartbeat {
		w.ResponseWriter.WriteHeader(status)
	}
}

// startHeartbeats writes a space after each interval. The request body must have been read, and the caller must not use w until stop has returned.
func (w *heartbeatWriter) startHeartbeats(interval time.Duration) (stop func()) {
	stopping, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for err := error(nil); err == nil; {
			select {
			case <-stopping:
				return
			case <-time.After(interval):
			}
			w.Header().Set("Content-Type", "application/json")
			w.Header().Set("X-Accel-Buffering", "no") // nginx would hold the spaces back
			w.hasHeartbeat = true
			err = writeWithTimeout(w.ResponseWriter, []byte(" "), defaultTimeouts.Write)
		}
	}()
	return func() {
		close(stopping)
		<-stopped
	}
}

package gateway

import (
	"bytes"
	"time"

	"github.com/gobwas/ws"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/auth"
	"github.com/readset/readset/internal/server/function"
)

const (
	// maxDeferredBytes bounds input.deferredLines: the message that delayed the token, and those between it and the token.
	maxDeferredBytes = 2 * protocol.MaxRequestBytes
	// maxExpiredTime bounds how long an expired token holds its caller's quotas. The largest message takes that long at 5 kB/s.
	maxExpiredTime = time.Hour
)

var errAwaitingToken = function.NewError(errorcode.Unavailable, "token has expired during an upload; send the call again after a new token")

// isUploading reports whether a new token may be waiting behind a message. It requires that the current one has expired.
func (c *connection) isUploading() bool {
	return c.gateway.getTime() < time.Duration(c.uploadDeadline.Load()) && time.Since(c.principal.ExpiresAt) < maxExpiredTime
}

// updateUploadDeadline follows each read, before which the reader held previousBytes.
func (c *connection) updateUploadDeadline(previousBytes int) {
	switch bufferedBytes := c.reader.GetBufferedBytes(); {
	case bufferedBytes > 0 && bufferedBytes != previousBytes:
		c.uploadDeadline.Store(int64(c.gateway.getTime() + c.gateway.timeouts.Write))
	case bufferedBytes == 0 && c.deferredLines == nil:
		c.uploadDeadline.Store(0)
	}
}

// enforceExpiry closes a connection whose token has expired. During an upload it only ends the subscriptions. The caller
// holds the mutex.
func (c *connection) enforceExpiry() {
	if !c.isUploading() {
		c.queueFailure(errTokenExpired, ws.StatusPolicyViolation)
	} else if len(c.subscriptions) > 0 {
		var handles []schedulerHandle
		for id, s := range c.subscriptions {
			handles = append(handles, c.removeSubscription(s))
			c.queueRefusal(protocol.TypeSubscribe, id, errAwaitingToken)
		}
		go closeHandles(handles...)
	}
}

// deferLine keeps line until handleToken has a valid token of the same caller.
func (c *connection) deferLine(line []byte) error {
	if len(c.deferredLines)+len(line) > maxDeferredBytes {
		return errTokenExpired
	}
	c.deferredLines = append(append(c.deferredLines, line...), '\n')
	return nil
}

// handleToken skips the caller's tokens that have expired behind an upload. The first valid one runs the deferred lines.
func (c *connection) handleToken(token string) error {
	previous := c.principal
	if hasExpired(previous) && c.isUploading() && auth.IsExpiredTokenOf(token, previous) {
		return nil
	}
	if err := c.authenticate(token); err != nil || c.deferredLines == nil {
		return err
	}
	if getIdentityKey(c.principal) != getIdentityKey(previous) {
		return errTokenExpired
	}
	lines := c.deferredLines
	c.deferredLines = nil
	for line := range bytes.Lines(lines) {
		if err := c.HandleLine(bytes.TrimSpace(line)); err != nil {
			return err
		}
	}
	return nil
}

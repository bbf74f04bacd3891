package gateway

import (
	"maps"
	"time"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/auth"
	"github.com/readset/readset/internal/server/function"
)

var errTokenExpired = function.NewError(errorcode.Unauthenticated, "token has expired")

func hasExpired(principal auth.Principal) bool {
	return !principal.ExpiresAt.IsZero() && hasExpiredAt(principal, time.Now())
}

func hasExpiredAt(principal auth.Principal, wallClock time.Time) bool {
	return !principal.ExpiresAt.IsZero() && !wallClock.Before(principal.ExpiresAt)
}

// authenticate moves every subscription to the token's identity. A failure closes the connection,
// so that requests sent behind a bad token never run under another identity.
func (c *connection) authenticate(token string) error {
	// Blocking flushes the pool's batches and gives up the processor, which thousands of reconnecting clients must not each cause.
	principal, err := c.gateway.config.Authenticator.AuthenticateWithHook(token, func() func() {
		stopWriting := c.startPolledWrites()
		c.worker.BeginBlocking()
		return func() {
			c.worker.EndBlocking()
			stopWriting()
		}
	})
	if err != nil {
		return err
	}
	if failure := c.gateway.limits.transfer(&c.account, getIdentityKey(principal)); failure != nil {
		return failure
	}
	c.memory.SetCaller(getCallerKey(principal, c.clientAddress))
	c.mutex.Lock()
	if len(c.subscriptions) > 0 {
		err = c.gateway.config.Authenticator.CheckCaller(principal)
	}
	if err != nil {
		c.mutex.Unlock()
		return err
	}
	if principal.IsAdmin != c.principal.IsAdmin || !maps.Equal(principal.Identity, c.principal.Identity) {
		c.suspendSubscriptions()
	}
	c.principal = principal
	response := protocol.Response{Type: protocol.TypeAuthenticated}
	if !principal.ExpiresAt.IsZero() {
		response.ExpiresInMillis = max(time.Until(principal.ExpiresAt).Milliseconds(), 1)
	}
	c.queueResponse(&response)
	c.flushAndUnlock()
	return nil
}

// suspendSubscriptions stops the deliveries for the current identity, until resumeSubscriptions runs. That is charged to
// the caller, and further changes of identity cost nothing meanwhile. The caller holds the mutex.
func (c *connection) suspendSubscriptions() {
	if c.isSuspended || len(c.subscriptions) == 0 {
		return
	}
	c.isSuspended, c.lease.isUniform = true, false
	var handles []schedulerHandle
	for _, s := range c.subscriptions {
		handles, s.awaitsIdentity = append(handles, s.rebind(c, c.principal)), s.sentLabel != 0
	}
	c.gateway.config.Pool.AddTo(batch.Route{Class: batch.Continuation, Caller: c.memory.GetFlow()}, batch.JobFunc(func(*batch.Worker) {
		c.resumeSubscriptions()
		closeHandles(handles...) // closing last keeps the shared results alive for the new bindings
	}))
	if !c.hasIdentityTimer {
		c.hasIdentityTimer = true
		time.AfterFunc(c.gateway.timeouts.Identity, c.markAwaitingStale)
	}
}

func (c *connection) resumeSubscriptions() {
	var bindings []*binding
	c.mutex.Lock()
	principal := c.principal
	for _, s := range c.subscriptions {
		s.rebind(c, principal) // the previous binding was never started
		bindings = append(bindings, s.binding)
	}
	c.isSuspended = false
	c.mutex.Unlock()
	for _, current := range bindings {
		current.start(c.gateway.config.Scheduler, principal)
	}
}

// markAwaitingStale reports the subscriptions that have no result for the new identity yet. The scheduler counts their
// delay only from the change, although they may have been late before it.
func (c *connection) markAwaitingStale() {
	c.mutex.Lock()
	c.hasIdentityTimer = false
	for _, s := range c.subscriptions {
		if s.awaitsIdentity {
			s.isStale = true
			c.markDirty(s)
		}
	}
	c.queueFlushAndUnlock(promptly)
}

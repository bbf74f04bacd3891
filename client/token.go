package client

import (
	"context"
	"fmt"
	"time"

	"github.com/readset/readset/internal/protocol"
)

const tokenTimeout = 10 * time.Second

// fetchToken isolates the Client from a GetToken that panics or ignores its context.
func (c *Client) fetchToken() (string, error) {
	if c.options.GetToken == nil {
		return "", nil
	}
	ctx, cancel := context.WithTimeout(c.lifetime, tokenTimeout)
	defer cancel()
	var token string
	done := make(chan error, 1)
	go func() {
		defer func() {
			if cause := recover(); cause != nil {
				done <- fmt.Errorf("panic: %v", cause)
			}
		}()
		var err error
		token, err = c.options.GetToken(ctx)
		done <- err
	}()
	select {
	case err := <-done:
		if err != nil {
			return "", fmt.Errorf("GetToken: %w", err)
		}
		return token, nil
	case <-ctx.Done():
		return "", fmt.Errorf("GetToken: %w", ctx.Err())
	}
}

// recordTokenLifetime takes 0 for a token that does not expire.
func (c *connection) recordTokenLifetime(remaining time.Duration) {
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	if c.refreshDelay = 0; remaining > 0 {
		c.refreshDelay = max(remaining-min(remaining/2, time.Minute), minBackoff)
	}
	c.scheduleTokenRefresh(c.refreshDelay)
}

// scheduleTokenRefresh replaces the scheduled refresh, with none if delay is 0. The caller holds Client.mutex.
func (c *connection) scheduleTokenRefresh(delay time.Duration) {
	if c.refreshTimer != nil {
		c.refreshTimer.Stop()
	}
	if c.closeCause == nil && delay > 0 {
		c.refreshTimer = time.AfterFunc(delay, c.refreshToken)
	}
}

func (c *connection) refreshToken() {
	if c.isRefreshing.Swap(true) {
		return // the refresh in progress schedules the next
	}
	token, err := c.client.fetchToken()
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	if c.isRefreshing.Store(false); err != nil || token == c.token { // GetToken may have a cache
		c.scheduleTokenRefresh(time.Second)
	} else if c.closeCause == nil {
		c.client.setIdentity(token)
		c.authenticate(token)
		// The answer gives the token's lifetime, but may wait behind a download for longer than that.
		c.scheduleTokenRefresh(c.refreshDelay / 2)
	}
}

// authenticate makes later lines those of the token's caller. A token of the same caller precedes the lines that are not yet
// written, since it could expire behind them. The caller holds Client.mutex, and has passed token to setIdentity.
func (c *connection) authenticate(token string) {
	if c.identity != *c.client.identity {
		c.urgentIndex = len(c.output)
	}
	c.token, c.identity = token, *c.client.identity
	c.sendUrgent(outputItem{payload: encodeLine(&protocol.Request{Type: protocol.TypeAuthenticate, Token: token})})
}

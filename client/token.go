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

func (c *connection) scheduleTokenRefresh(delay time.Duration) {
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	if c.closeCause == nil {
		c.refreshTimer = time.AfterFunc(delay, c.refreshToken)
	}
}

func (c *connection) refreshToken() {
	token, err := c.client.fetchToken()
	if err != nil {
		c.scheduleTokenRefresh(time.Second)
		return
	}
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	if c.closeCause == nil {
		c.client.setIdentity(token)
		c.authenticate(token)
	}
}

// authenticate makes later lines those of the token's caller. The caller holds Client.mutex.
func (c *connection) authenticate(token string) {
	c.send(&protocol.Request{Type: protocol.TypeAuthenticate, Token: token})
}

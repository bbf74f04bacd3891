package client

import (
	"context"
	"errors"
)

// ErrPaused is the cause that Options.OnConnectionChange gets after Client.Pause.
var ErrPaused = errors.New("the client is paused")

// activity is the time from New or Resume until Pause or Close. Client.mutex guards it.
type activity struct {
	ctx     context.Context
	cancel  context.CancelFunc
	resumed chan struct{} // nil unless paused; Resume closes it
}

// Pause closes the connection, and opens none until Resume. Meanwhile results are stale, and requests wait.
func (c *Client) Pause() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.activity.resumed != nil {
		return
	}
	c.activity.cancel()
	c.activity.resumed, c.connectionError = make(chan struct{}), ErrPaused
	if c.connection != nil {
		c.connection.close(ErrPaused)
	}
}

// Resume ends a Pause, and connects at once.
func (c *Client) Resume() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.activity.resumed != nil {
		close(c.activity.resumed)
		c.startActivity()
	}
}

func (c *Client) startActivity() {
	ctx, cancel := context.WithCancel(c.lifetime)
	c.activity = activity{ctx: ctx, cancel: cancel}
}

// waitForActivity returns a context that ends at the next Pause or Close, which may have happened already.
func (c *Client) waitForActivity() context.Context {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if resumed := c.activity.resumed; resumed != nil {
		c.mutex.Unlock()
		select {
		case <-resumed:
		case <-c.lifetime.Done():
		}
		c.mutex.Lock()
	}
	return c.activity.ctx
}

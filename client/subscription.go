package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/readset/readset/internal/protocol"
)

// UpdateKind says what an Update reports.
type UpdateKind uint8

// The kinds of Update. Changed, Unchanged and Thrown carry a new label.
const (
	// Changed is a new Value.
	Changed UpdateKind = iota + 1
	// Unchanged is the last Value, which is also exact at a later label.
	Unchanged
	// Thrown is an Err that the query threw at the label.
	Thrown
	// Stale means that the subscription cannot advance for now: the connection is lost or late, the server is
	// overloaded, or storage is behind. Err may hold the cause. The next label ends this state.
	Stale
	// Failed is an Err without a label, such as a timeout. The subscription stays open.
	Failed
	// Ended is the last update of a subscription that the server refused for good, with Err.
	Ended
)

func (k UpdateKind) hasLabel() bool { return k == Changed || k == Unchanged || k == Thrown }

// Update is a change in the state of a subscription.
type Update struct {
	Kind UpdateKind
	// Timestamp is the newest label, or 0 before the first.
	Timestamp uint64
	// Value is the query's exact answer at Timestamp, or nil if there is none. It may be retained,
	// and must not be modified.
	Value json.RawMessage
	Err   *Error
}

// Query names a member of a group.
type Query struct {
	Function  string
	Arguments any
}

// MemberResult is one element of a group's Value: a value, or the error that the query threw.
type MemberResult struct {
	Value json.RawMessage `json:"value"`
	Err   *Error          `json:"error"`
}

// Subscription is a live query or group.
type Subscription struct {
	client      *Client
	id          uint64
	call        protocol.Call
	group       []protocol.Call
	onUpdate    func(Update)
	minInterval time.Duration

	// Client.mutex guards these fields.
	timestamp        uint64
	handledTimestamp uint64 // the newest label for which onUpdate has returned
	value            []byte
	isLeased         bool // the server has sent a label on this connection, and no stale notice or error since
	awaitsLabel      bool // an advance line after a lapse is unanswered
	isSent           bool // the current connection knows the subscription
	isEnded          bool
	failureCount     int
	waiters          []waiter
	pending          []pendingUpdate
	delivered        Update // the last that onUpdate has got
}

type waiter struct {
	timestamp uint64
	done      chan error
}

// SubscribeOption configures one subscription.
type SubscribeOption func(*Subscription)

// WithMinInterval has the server send at most one change in each interval, of up to an hour, and skip the runs in between. The
// subscription may lag by interval more without being stale. The first result and WaitForTimestamp do not wait.
func WithMinInterval(interval time.Duration) SubscribeOption {
	return func(s *Subscription) { s.minInterval = interval }
}

// Subscribe calls onUpdate with the query's result, and again whenever it changes. Labels strictly
// increase, also across reconnects. arguments is encoded with encoding/json, and may be nil.
func (c *Client) Subscribe(functionName string, arguments any, onUpdate func(Update), options ...SubscribeOption) (*Subscription, error) {
	call, err := encodeCall(functionName, arguments)
	if err != nil {
		return nil, err
	}
	return c.addSubscription(&Subscription{call: call, onUpdate: onUpdate}, options)
}

// SubscribeGroup subscribes to queries that always move to one label together. Update.Value
// decodes into a []MemberResult in the order of queries.
func (c *Client) SubscribeGroup(queries []Query, onUpdate func(Update), options ...SubscribeOption) (*Subscription, error) {
	if len(queries) == 0 {
		return nil, errors.New("readset: queries is empty")
	}
	group, byteCount := make([]protocol.Call, len(queries)), 0
	for index, query := range queries {
		var err error
		if group[index], err = encodeCall(query.Function, query.Arguments); err != nil {
			return nil, err
		}
		byteCount += len(query.Function) + len(group[index].Arguments) + len(`{"function":"","args":},`)
	}
	if err := checkCallSize(byteCount); err != nil {
		return nil, err
	}
	return c.addSubscription(&Subscription{group: group, onUpdate: onUpdate}, options)
}

func (c *Client) addSubscription(s *Subscription, options []SubscribeOption) (*Subscription, error) {
	for _, configure := range options {
		configure(s)
	}
	if s.minInterval < 0 || s.minInterval > protocol.MaxMinInterval {
		return nil, fmt.Errorf("readset: the interval of WithMinInterval must be from 0 to %v, got %v", protocol.MaxMinInterval, s.minInterval)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.lifetime.Err() != nil {
		return nil, ErrClosed
	}
	c.lastID++
	s.client, s.id = c, c.lastID
	c.subscriptions[s.id] = s
	s.sendSubscribe()
	return s, nil
}

// sendSubscribe needs no advance line for waiters: the first label is a fresh timestamp. The caller
// holds Client.mutex.
func (s *Subscription) sendSubscribe() {
	if s.client.connection == nil || s.isSent || s.isEnded || !s.isOpen() {
		return
	}
	s.isSent = true
	line := protocol.Request{Type: protocol.TypeSubscribe, ID: s.id, Call: s.call, Group: s.group, MinIntervalMillis: uint64(s.minInterval.Milliseconds())}
	if s.timestamp != 0 {
		line.Resume = &protocol.Resume{Timestamp: s.timestamp}
	}
	if s.value != nil {
		line.Resume.Hash = protocol.HashValue(s.value)
	}
	s.client.send(&line)
}

func (s *Subscription) isOpen() bool { return s.client.subscriptions[s.id] == s }

// Close ends the subscription. A callback that is already starting may still run.
func (s *Subscription) Close() {
	s.client.mutex.Lock()
	defer s.client.mutex.Unlock()
	if s.isOpen() {
		s.remove(ErrClosed)
		s.client.send(&protocol.Request{Type: protocol.TypeUnsubscribe, ID: s.id})
	}
}

func (s *Subscription) remove(cause error) {
	delete(s.client.subscriptions, s.id)
	for _, waiting := range s.waiters {
		waiting.done <- cause
	}
	s.waiters, s.pending, s.isLeased = nil, nil, false
}

// WaitForTimestamp returns once onUpdate has handled a label of timestamp or later. Given a
// mutation's Result.Timestamp, it waits until the subscription includes that commit.
func (s *Subscription) WaitForTimestamp(ctx context.Context, timestamp uint64) error {
	waiting := waiter{timestamp: timestamp, done: make(chan error, 1)}
	s.client.mutex.Lock()
	switch {
	case !s.isOpen():
		waiting.done <- ErrClosed
	case s.handledTimestamp >= timestamp:
		waiting.done <- nil
	default:
		s.waiters = append(s.waiters, waiting)
		if s.isSent {
			s.client.send(&protocol.Request{Type: protocol.TypeAdvance, ID: s.id, Timestamp: timestamp})
		}
	}
	s.client.mutex.Unlock()
	select {
	case err := <-waiting.done:
		return err
	case <-ctx.Done():
		s.client.mutex.Lock()
		defer s.client.mutex.Unlock()
		s.waiters = slices.DeleteFunc(s.waiters, func(other waiter) bool { return other == waiting })
		return ctx.Err()
	}
}

// markStale requires Client.mutex.
func (s *Subscription) markStale() {
	_ = s.handleResponse(&protocol.Response{Type: protocol.TypeStale}) // only a labeled response can fail
}

// handleResponse returns an error if the server broke the protocol, which ends the connection. The caller holds Client.mutex.
func (s *Subscription) handleResponse(response *protocol.Response) error {
	previousExpiry := s.getExpiry()
	kind, err := s.applyResponse(response)
	if err != nil {
		return fmt.Errorf("%w: subscription %d: %w", ErrProtocolViolation, s.id, err)
	}
	if kind == 0 {
		return nil
	}
	s.isLeased, s.awaitsLabel = kind.hasLabel(), false
	s.queueUpdate(Update{Kind: kind, Timestamp: s.timestamp, Value: s.value, Err: response.Error}, previousExpiry)
	if response.IsStale {
		s.markStale()
	}
	return nil
}

// applyResponse returns kind 0 if there is nothing to report.
func (s *Subscription) applyResponse(response *protocol.Response) (kind UpdateKind, err error) {
	switch {
	case s.isEnded:
		return 0, nil
	case response.Timestamp != 0:
		return s.applyLabel(response)
	case response.IsEnded && !response.Error.IsRetryable:
		s.isEnded = true
		return Ended, nil
	case response.IsEnded:
		s.isSent = false
		s.failureCount++
		time.AfterFunc(getRetryDelay(response.Error, s.failureCount), func() {
			s.client.mutex.Lock()
			defer s.client.mutex.Unlock()
			s.sendSubscribe()
		})
	case response.Type == protocol.TypeError:
		return Failed, nil
	case response.Type != protocol.TypeStale:
		return 0, nil
	}
	return Stale, nil
}

func (s *Subscription) applyLabel(response *protocol.Response) (kind UpdateKind, err error) {
	if response.Timestamp <= s.timestamp {
		return 0, fmt.Errorf("label %d is not above the last label %d", response.Timestamp, s.timestamp)
	}
	value := s.value
	switch {
	case response.Type == protocol.TypeError:
		kind, value = Thrown, nil
	case response.Type == protocol.TypeResult:
		kind, value = Changed, slices.Clone([]byte(response.Value))
	case response.Type == protocol.TypeUnchanged && value != nil:
		kind = Unchanged
	case response.Type == protocol.TypeDelta && value != nil:
		kind = Changed
		if value, err = protocol.ApplyDelta(nil, value, response.Splices); err != nil {
			return 0, err
		}
	default:
		return 0, fmt.Errorf("unexpected %s response", response.Type)
	}
	s.timestamp, s.value, s.failureCount = response.Timestamp, value, 0
	return kind, nil
}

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
	client   *Client
	id       uint64
	call     protocol.Call
	group    []protocol.Call
	onUpdate func(Update)

	// Client.mutex guards these fields.
	timestamp        uint64
	handledTimestamp uint64 // the newest label for which onUpdate has returned
	value            []byte
	isStale          bool
	isDelayed        bool // it is stale only because the connection's lines were late
	isSent           bool // the current connection knows the subscription
	failureCount     int
	waiters          []waiter
	withheld         *Update // the newest labeled update that onUpdate has not got because of a backlog
	// The durations of the last such callbacks predict that of the one which ends the state of markDelayed.
	staleCallbackTime, unchangedCallbackTime time.Duration
}

type waiter struct {
	timestamp uint64
	done      chan error
}

// Subscribe calls onUpdate with the query's result, and again whenever it changes. Labels strictly
// increase, also across reconnects. arguments is encoded with encoding/json, and may be nil.
func (c *Client) Subscribe(functionName string, arguments any, onUpdate func(Update)) (*Subscription, error) {
	call, err := encodeCall(functionName, arguments)
	if err != nil {
		return nil, err
	}
	return c.addSubscription(&Subscription{call: call, onUpdate: onUpdate})
}

// SubscribeGroup subscribes to queries that always move to one label together. Update.Value
// decodes into a []MemberResult in the order of queries.
func (c *Client) SubscribeGroup(queries []Query, onUpdate func(Update)) (*Subscription, error) {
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
	return c.addSubscription(&Subscription{group: group, onUpdate: onUpdate})
}

func (c *Client) addSubscription(s *Subscription) (*Subscription, error) {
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
	if s.client.connection == nil || s.isSent || !s.isOpen() {
		return
	}
	s.isSent = true
	line := protocol.Request{Type: protocol.TypeSubscribe, ID: s.id, Call: s.call, Group: s.group}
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
	s.waiters = nil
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

// listInMarkingOrder returns the subscriptions with a withheld update last. They show as stale already, and marking one
// runs the callback of that update, for which a result that shows as current must not wait. The caller holds c.mutex.
func (c *Client) listInMarkingOrder() []*Subscription {
	var delivered, withheld []*Subscription
	for _, s := range c.subscriptions {
		if s.withheld == nil {
			delivered = append(delivered, s)
		} else {
			withheld = append(withheld, s)
		}
	}
	return append(delivered, withheld...)
}

// markDelayed marks the current results stale, although the connection stays.
func (c *Client) markDelayed() {
	c.mutex.Lock()
	current := slices.DeleteFunc(c.listInMarkingOrder(), func(s *Subscription) bool { return s.isStale || s.timestamp == 0 })
	c.mutex.Unlock()
	for _, s := range current {
		s.markDelayed()
	}
}

func (s *Subscription) markDelayed() {
	s.markStale()
	s.client.mutex.Lock()
	defer s.client.mutex.Unlock()
	s.isDelayed = true
}

// clearDelayed keeps a subscription that is stale on the server out of the batches, which would wait for its label.
// The server ends that state by itself.
func (s *Subscription) clearDelayed() {
	s.client.mutex.Lock()
	defer s.client.mutex.Unlock()
	s.isDelayed = false
}

// takeNextBatch selects as many subscriptions in the state of markDelayed as callbacks handle in maxRecoveryBatchTime, so only
// the last can be slower than that. batchTime is the predicted time of their callbacks.
func (c *Client) takeNextBatch() (batch []*Subscription, batchTime time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, s := range c.subscriptions {
		if s.isDelayed && s.isStale && s.isSent {
			if batchTime >= maxRecoveryBatchTime {
				break
			}
			batch, batchTime = append(batch, s), batchTime+max(s.staleCallbackTime, s.unchangedCallbackTime)
		}
		s.isDelayed = false
	}
	return batch, batchTime
}

// requestLabel asks for the label that ends the state of markDelayed, of which the server knows nothing.
func (s *Subscription) requestLabel() {
	s.client.mutex.Lock()
	defer s.client.mutex.Unlock()
	if s.isOpen() {
		s.client.send(&protocol.Request{Type: protocol.TypeAdvance, ID: s.id, Timestamp: s.timestamp + 1})
	}
}

func (s *Subscription) markStale() {
	_ = s.handleResponse(&protocol.Response{Type: protocol.TypeStale}) // only a labeled response can fail
}

// handleResponse returns an error if the server broke the protocol, which ends the connection.
func (s *Subscription) handleResponse(response *protocol.Response) error {
	if response.Timestamp == 0 {
		s.deliverWithheld()
	}
	s.client.mutex.Lock()
	update, err := s.computeUpdate(response)
	s.client.mutex.Unlock()
	if update.Kind != 0 {
		s.deliverUpdate(update)
	}
	return err
}

// withholdResponse is handleResponse for a labeled response that is late. A later one replaces it until deliverWithheld.
// isFirst reports that it has replaced no other.
func (s *Subscription) withholdResponse(response *protocol.Response) (isFirst bool, err error) {
	s.client.mutex.Lock()
	isFirst = s.withheld == nil
	isCurrent := isFirst && !s.isStale && s.timestamp != 0
	s.client.mutex.Unlock()
	if isCurrent {
		s.markDelayed()
	}
	s.client.mutex.Lock()
	defer s.client.mutex.Unlock()
	update, err := s.computeUpdate(response)
	if update.Kind != 0 {
		s.withheld = &update
	}
	return isFirst, err
}

func (s *Subscription) deliverWithheld() {
	s.client.mutex.Lock()
	update, isOpen := s.withheld, s.isOpen()
	s.withheld = nil
	s.client.mutex.Unlock()
	if update != nil && isOpen {
		s.deliverUpdate(*update)
		s.markDelayed() // the label is old
	}
}

// computeUpdate applies response, whose label replaces any withheld update. Kind is 0 if there is nothing to report, or an error.
// The caller holds Client.mutex.
func (s *Subscription) computeUpdate(response *protocol.Response) (Update, error) {
	kind, err := s.applyResponse(response)
	if err != nil {
		return Update{}, fmt.Errorf("%w: subscription %d: %w", ErrProtocolViolation, s.id, err)
	}
	if response.Timestamp != 0 && s.withheld != nil {
		if kind == Unchanged {
			kind = s.withheld.Kind
		}
		s.withheld = nil
	}
	return Update{Kind: kind, Timestamp: s.timestamp, Value: s.value, Err: response.Error}, nil
}

func (s *Subscription) deliverUpdate(update Update) {
	startTime := time.Now()
	s.onUpdate(update)

	s.client.mutex.Lock()
	defer s.client.mutex.Unlock()
	switch update.Kind {
	case Stale:
		s.staleCallbackTime = time.Since(startTime)
	case Unchanged:
		s.unchangedCallbackTime = time.Since(startTime)
	}
	s.handledTimestamp = update.Timestamp
	s.waiters = slices.DeleteFunc(s.waiters, func(waiting waiter) bool {
		if waiting.timestamp <= update.Timestamp {
			waiting.done <- nil
		}
		return waiting.timestamp <= update.Timestamp
	})
}

// applyResponse returns kind 0 if there is nothing to report.
func (s *Subscription) applyResponse(response *protocol.Response) (kind UpdateKind, err error) {
	switch {
	case !s.isOpen():
		return 0, nil
	case response.Timestamp != 0:
		return s.applyLabel(response)
	case response.IsEnded && !response.Error.IsRetryable:
		s.remove(response.Error)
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
	case response.Type != protocol.TypeStale || s.isStale:
		return 0, nil
	}
	s.isStale = true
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
	s.timestamp, s.value, s.isStale, s.failureCount = response.Timestamp, value, false, 0
	return kind, nil
}

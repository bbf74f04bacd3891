package cache

import (
	"errors"
	"slices"
	"time"

	"github.com/readset/readset/internal/base/fifo"
	"github.com/readset/readset/internal/cluster/kv"
)

const (
	// inlineReadTimeout is how long a read waits on the task of its run, where it cannot be abandoned.
	// See journal/lost-regions.md.
	inlineReadTimeout = 400 * time.Millisecond
	stallCheckPeriod  = 50 * time.Millisecond
	// StallDelay is three of the periods at which storage advances an idle frontier.
	StallDelay = 300 * time.Millisecond
)

// sampleFrontiers keeps c.earlierFrontier StallDelay behind the present.
func (c *Cache) sampleFrontiers() {
	var samples fifo.Queue[kv.Frontier]
	for !c.samplerCloseSignal.Wait(stallCheckPeriod) {
		if samples.Push(c.GetFrontier()); samples.GetLength() > int(StallDelay/stallCheckPeriod) {
			c.earlierFrontier.Store(new(samples.Pop()))
		}
	}
}

// IsStalled reports whether the frontier of key has stopped for StallDelay, as behind a lock in doubt or in a region without
// a majority. It is then below the newest stamp, which a run can wait for. A frontier that lags but advances is not
// stalled, or its uncached keys would never be read.
func (c *Cache) IsStalled(key kv.Span) bool {
	earlier, resolved := c.earlierFrontier.Load(), c.GetFrontier().Get(key)
	return earlier != nil && resolved <= (*earlier).Get(key) && resolved < c.store.GetNewestStamp().Timestamp
}

// IsHeld reports whether key is stalled by its own lock or region, and not by a feed that has stopped as a whole.
func (c *Cache) IsHeld(key kv.Span) bool {
	if !c.IsStalled(key) {
		return false
	}
	frontier := c.GetFrontier()
	return frontier.Get(key) < frontier.Get(kv.Span{Start: kv.MaxKey}) // which is in no region
}

// StalledError means that storage is unlikely to return Span before its frontier advances again.
type StalledError struct {
	Span kv.Span
}

func (e *StalledError) Error() string {
	return "the frontier of " + e.Span.String() + " has stopped advancing"
}

// readUnlessStalled is Store.Read, but fails once Options.IsStalled reports a key that it waits for.
func (s *Snapshot) readUnlessStalled(ranges []kv.ReadRange, timeout time.Duration) ([]kv.ReadResult, error) {
	c, at := s.cache, s.options.At
	if s.options.IsStalled == nil || timeout <= inlineReadTimeout {
		return c.store.Read(at, ranges, timeout)
	}
	if results, err := c.store.Read(at, ranges, inlineReadTimeout); !errors.Is(err, kv.ErrUnavailable) {
		return results, err
	}
	if err := s.checkStalls(ranges); err != nil {
		return nil, err
	}
	copied := slices.Clone(ranges) // the read may outlive the run, which owns the keys
	for index := range copied {
		copied[index].Span = cloneSpan(copied[index].Span)
	}
	var results []kv.ReadResult
	var readErr error
	done := c.host.NewSignal()
	c.host.Go(func() {
		results, readErr = c.store.Read(at, copied, timeout-inlineReadTimeout)
		done.Notify()
	})
	for !done.Wait(stallCheckPeriod) {
		if err := s.checkStalls(ranges); err != nil {
			return nil, err
		}
	}
	return results, readErr
}

// checkStalls looks only at the leading key of each range, since storage ends a range before a lock or
// another region.
func (s *Snapshot) checkStalls(ranges []kv.ReadRange) error {
	for _, readRange := range ranges {
		if key := getLeadingKey(readRange.Span, readRange.Reverse); s.isStalled(key.Start) {
			return &StalledError{cloneSpan(key)}
		}
	}
	return nil
}

// checkAssumedKeys returns a *StalledError if the run has inserted a held key without reading it, and so cannot commit.
func (s *Snapshot) checkAssumedKeys() error {
	if s.options.IsStalled == nil {
		return nil
	}
	for _, key := range s.assumedKeys {
		if span := (kv.Span{Start: key}); s.cache.IsHeld(span) {
			return &StalledError{span}
		}
	}
	return nil
}

func (s *Snapshot) isStalled(key []byte) bool {
	return s.options.IsStalled != nil && s.options.IsStalled(kv.Span{Start: key})
}

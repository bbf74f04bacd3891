package job

import (
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/jobstore"
)

// routeCheckInterval is how often the scan looks at the routes of a region that it waits for. That sends no message.
const routeCheckInterval = 20 * time.Millisecond

// regionRouter is a kv.Store that has regions.
type regionRouter interface {
	FindLeaderlessEnd(key []byte) []byte
}

// findLeaderlessEnd returns the end of the region of key if that has no reachable leader, and otherwise nil.
func (r *Runner) findLeaderlessEnd(key []byte) []byte {
	if router, ok := r.Store.(regionRouter); ok {
		return router.FindLeaderlessEnd(key)
	}
	return nil
}

// skipLeaderlessRegion reports whether it has moved lowestKey past its region.
func (r *Runner) skipLeaderlessRegion() bool {
	end := r.findLeaderlessEnd(r.lowestKey)
	if end == nil {
		return false
	}
	r.skippedKeys[string(end)] = findLowerKey(r.skippedKeys[string(end)], r.lowestKey)
	if r.lowestKey = end; !jobstore.QueueSpan.Contains(end) {
		r.lowestKey = nil
	}
	return true
}

// resumeSkippedRegions moves lowestKey back to each skipped region that has a leader again, or other bounds.
func (r *Runner) resumeSkippedRegions() {
	for end, key := range r.skippedKeys {
		if string(r.findLeaderlessEnd(key)) != end {
			delete(r.skippedKeys, end)
			r.lowestKey = findLowerKey(r.lowestKey, key)
		}
	}
}

// readPage returns neither results nor an error if the region of page loses its leader meanwhile.
func (r *Runner) readPage(at kv.Stamp, page kv.ReadRange) ([]kv.ReadResult, error) {
	var results []kv.ReadResult
	done := make(chan error, 1)
	go func() {
		var err error
		results, err = r.Store.Read(at, []kv.ReadRange{page}, storageTimeout)
		done <- err
	}()
	for r.findLeaderlessEnd(page.Span.Start) == nil {
		select {
		case err := <-done:
			return results, err
		case <-time.After(routeCheckInterval):
		}
	}
	return nil, nil
}

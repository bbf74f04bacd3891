package generator

import (
	"context"
	"time"
)

// freshnessPollInterval is the resolution of history.Push.FreshAt.
const freshnessPollInterval = 200 * time.Millisecond

// pollFreshness asks the clients which results they show as fresh, until ctx ends. Unlike a callback, the answer does not
// depend on how late this process runs.
func (w *Worker) pollFreshness(ctx context.Context) {
	for ticks := time.Tick(freshnessPollInterval); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		w.mutex.Lock()
		users := w.users
		w.mutex.Unlock()
		for _, u := range users {
			u.recordFreshResults()
		}
	}
}

func (u *user) recordFreshResults() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for s := range u.open {
		if pushes := s.record.Pushes; s.isSampled && len(pushes) > 0 {
			// The time is read first, so the client shows the result as fresh at that time or later.
			if last, now := &pushes[len(pushes)-1], u.worker.getTime(); s.handle.GetFreshLabel() == last.Label {
				last.FreshAt = now
			}
		}
	}
}

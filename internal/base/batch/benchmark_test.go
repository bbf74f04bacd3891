package batch

import (
	"sync"
	"testing"
	"time"

	"github.com/readset/readset/internal/base/host"
)

// BenchmarkResumeAfterAnOutage measures the time until 8,000 jobs that were blocked together have computed for 20 µs each.
func BenchmarkResumeAfterAnOutage(b *testing.B) {
	const jobCount = 8000
	pool := NewPool(host.NewSystem(), 4, func() {})
	defer pool.Close()
	for b.Loop() {
		b.StopTimer()
		var blocked, ended sync.WaitGroup
		blocked.Add(jobCount)
		ended.Add(jobCount)
		outage := make(chan struct{})
		for range jobCount {
			pool.AddTo(Route{Class: Update}, JobFunc(func(w *Worker) {
				w.RunBlocking(func() {
					blocked.Done()
					<-outage
				})
				for startTime := time.Now(); time.Since(startTime) < 20*time.Microsecond; { //nolint:revive // it stands for a computation
				}
				ended.Done()
			}))
		}
		blocked.Wait()
		b.StartTimer()
		close(outage)
		ended.Wait()
	}
}

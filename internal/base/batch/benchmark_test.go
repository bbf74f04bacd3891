package batch

import (
	"runtime"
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

// BenchmarkBlockingJobs resembles first runs on a cold cache. Its metric is the share of the processors that computes.
func BenchmarkBlockingJobs(b *testing.B) {
	const blockCount, computeTime, roundTrip = 2, 40 * time.Microsecond, 2 * time.Millisecond
	processorCount := runtime.GOMAXPROCS(0)
	pool := NewPool(host.NewSystem(), processorCount, func() {})
	defer pool.Close()
	compute := func() {
		for startTime := time.Now(); time.Since(startTime) < computeTime; { //nolint:revive // it stands for a computation
		}
	}
	var remaining sync.WaitGroup
	remaining.Add(b.N)
	route := Route{Class: Resume, Cause: &Flow{}}
	for range b.N {
		pool.AddTo(route, JobFunc(func(w *Worker) {
			defer remaining.Done()
			defer w.AcquirePermit().Release(true)
			compute()
			for range blockCount {
				w.RunBlocking(func() { time.Sleep(time.Until(time.Now().Add(roundTrip).Truncate(roundTrip / 2))) })
				compute()
			}
		}))
	}
	remaining.Wait()
	b.ReportMetric(float64(time.Duration(b.N)*(blockCount+1)*computeTime)/float64(b.Elapsed())/float64(processorCount), "utilization")
}

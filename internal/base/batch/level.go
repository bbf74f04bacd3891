package batch

import (
	"sync/atomic"
	"time"
)

// A flow that holds the jobs of many callers is a multilevel feedback queue. Each level is a Flow with a share of its own.
// A caller's jobs move to higher levels as it uses more time, so they delay the jobs of another caller only in proportion to
// that caller's own use.
const (
	// Level 0 is for callers that have used less than firstLevelTime, and each later level for levelFactor times more.
	firstLevelTime = 25 * time.Millisecond
	levelFactor    = 4
	// MaxLevel has no limit of time.
	MaxLevel = 3
)

// Backlog is the jobs of one caller in flows that it shares with others. It is safe for concurrent use.
// Its use counts from 0 again once as many jobs have ended as it has had at one time. Under repeated writes even a caller with
// a few cheap jobs always has one, and would otherwise reach MaxLevel.
type Backlog struct {
	jobCount                        atomic.Int64
	peakCount, endedCount, usedTime atomic.Int64 // since the last reset
}

// AddJob counts a job until its EndJob.
func (b *Backlog) AddJob() {
	if jobCount := b.jobCount.Add(1); jobCount > b.peakCount.Load() {
		b.peakCount.Store(jobCount) // a race only moves the next reset
	}
}

// EndJob charges the caller for a job that ran for runTime.
func (b *Backlog) EndJob(runTime time.Duration) {
	b.usedTime.Add(int64(runTime))
	if jobCount := b.jobCount.Add(-1); jobCount == 0 || b.endedCount.Add(1) >= b.peakCount.Load() {
		b.peakCount.Store(jobCount)
		b.endedCount.Store(0)
		b.usedTime.Store(0)
	}
}

// GetLevel returns the level to which the caller's jobs belong.
func (b *Backlog) GetLevel() (level int) {
	usedTime := time.Duration(b.usedTime.Load())
	for limit := firstLevelTime; usedTime >= limit && level < MaxLevel; limit *= levelFactor {
		level++
	}
	return level
}

// AddToLevel is AddTo for one level of flow, which must be neither a caller's nor new work. Level 0 is flow itself.
func (p *Pool) AddToLevel(flow *Flow, level int, job Job) {
	now := p.host.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for previousLevel := range level {
		if flow.nextLevel == nil {
			if flow.nextLevel = new(Flow); previousLevel+1 < MaxLevel {
				flow.nextLevel.MaxDelay = flow.MaxDelay
			}
		}
		flow = flow.nextLevel
	}
	p.addJob(flow, job, now)
}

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
type Backlog struct {
	jobCount atomic.Int64
	usedTime atomic.Int64 // since jobCount was last 0
}

// AddJob counts a job until its EndJob.
func (b *Backlog) AddJob() { b.jobCount.Add(1) }

// EndJob charges the caller for a job that ran for runTime.
func (b *Backlog) EndJob(runTime time.Duration) {
	if b.usedTime.Add(int64(runTime)); b.jobCount.Add(-1) == 0 {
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
	for range level {
		if flow.nextLevel == nil {
			flow.nextLevel = &Flow{}
		}
		flow = flow.nextLevel
	}
	p.addJob(flow, job, now)
}

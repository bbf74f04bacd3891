package batch

// maxDiskWaitCount bounds the workers that start in place of those that wait for the disk. More reads at once would delay the
// syncs of the log on a disk with a limited rate.
const maxDiskWaitCount = 32

// BeginDiskWait declares that some task, which is presumed to be a worker, is about to wait for the disk. Until EndDiskWait, the pool
// has one more processor, so that the jobs and the output behind that worker do not wait too. Unlike Worker.BeginBlocking, it can be
// called deep within a library, and with any lock held. journal/cold-reads.md has the measurements.
func (p *Pool) BeginDiskWait() {
	now := p.host.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.diskWaitCount++
	if p.takeOutput() {
		p.host.Go(p.flush)
	}
	p.startWorkerIfLate(now)
}

// EndDiskWait follows BeginDiskWait.
func (p *Pool) EndDiskWait() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.diskWaitCount--
}

func (p *Pool) getSubstituteCount() int { return min(p.diskWaitCount, maxDiskWaitCount) }

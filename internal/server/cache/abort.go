package cache

// Abort voids the run with err, unless it has an error already. Options.Blocker may call it from EndBlocking.
func (s *Snapshot) Abort(err error) {
	if s.err == nil {
		s.err = err
	}
}

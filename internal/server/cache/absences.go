package cache

// Caching a key makes the server follow its index for good. A table that mutations only insert into, such as a log, would be followed
// after the first check that a key is free. So in an index that is not followed, a transaction caches an absent key only when it ends,
// and only if it has not written that key.

// deferAbsence reports whether e, which was just read, is left to installAbsences.
func (s *Snapshot) deferAbsence(e entry) bool {
	if s.options.IsQuery || e.getValue(0) != nil || s.cache.followed.followsIndex(e.getKey(0)) {
		return false
	}
	if s.absences == nil {
		s.absences = map[string]int{}
	}
	s.absences[string(e.getKey(0))], s.absentEntries = len(s.absentEntries), append(s.absentEntries, e)
	return true
}

// discardAbsence follows a write of key.
func (s *Snapshot) discardAbsence(key []byte) {
	if index, isFound := s.absences[string(key)]; isFound {
		s.absentEntries[index] = nil
	}
}

func (s *Snapshot) installAbsences() {
	entries := s.absentEntries
	if s.absences, s.absentEntries = nil, nil; len(entries) == 0 || s.err != nil {
		return
	}
	c := s.cache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, e := range entries {
		if e != nil {
			c.installPoint(e, s.level)
		}
	}
	c.enforceMemoryLimit()
}

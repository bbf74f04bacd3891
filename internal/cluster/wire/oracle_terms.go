package wire

import "slices"

// MaxOracleTermCount bounds the terms that the system region keeps.
const MaxOracleTermCount = 32

// OracleTerms are the recent terms of one history, oldest first. They are replaced, never modified.
type OracleTerms []*OracleTerm

// GetLastID returns 0 if there is no term.
func (t OracleTerms) GetLastID() uint64 {
	if len(t) == 0 {
		return 0
	}
	return t[len(t)-1].GetId()
}

func (t OracleTerms) findIndex(id uint64) int {
	return slices.IndexFunc(t, func(term *OracleTerm) bool { return term.GetId() == id })
}

// isEntirelyAfter reports whether t has dropped all the terms that it could share with other.
func (t OracleTerms) isEntirelyAfter(other OracleTerms) bool {
	return len(t) == MaxOracleTermCount && t[0].GetFloor() >= other[len(other)-1].GetFloor()
}

// SelectNewer returns whichever of t and other ends later. Both belong to one history, and either may be empty.
func (t OracleTerms) SelectNewer(other OracleTerms) OracleTerms {
	if len(other) == 0 || t.findIndex(other.GetLastID()) >= 0 || t.isEntirelyAfter(other) {
		return t
	}
	return other
}

// IsDiscardedBy reports whether other proves that the history with the terms t, up to timestamp, is no longer that of the cluster.
// The terms of a deposed leader, which are a prefix, prove nothing.
func (t OracleTerms) IsDiscardedBy(other OracleTerms, timestamp uint64) bool {
	if len(t) == 0 || len(other) == 0 {
		return false
	}
	if index := other.findIndex(t.GetLastID()); index >= 0 { // the stores may have been copied during that term
		return index+1 < len(other) && other[index+1].GetFloor() < timestamp
	}
	return t.findIndex(other.GetLastID()) < 0 && !t.isEntirelyAfter(other) && !other.isEntirelyAfter(t)
}

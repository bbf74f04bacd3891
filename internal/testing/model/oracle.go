package model

// oracleTermSize is the distance between the ceilings of two terms.
const oracleTermSize = 8

// Oracle is the timestamp oracle as the fence and feed models see it. It has two terms, and the leader of
// the first keeps issuing after the failover. Term 0 issues 1 to 7, and term 1 starts at 8.
//
// As package timestamp checks, a participant accepts a grant only from the term that was current when it
// took its locks, or from a later one.
type Oracle struct {
	Issued Set
	// Fences holds the marked grants.
	Fences Set
}

// GetTerm returns the current term.
func (o *Oracle) GetTerm() uint8 { return GetOracleTerm(o.GetNewest()) }

// GetNewest returns the highest timestamp issued.
func (o *Oracle) GetNewest() uint8 { return o.Issued.GetMax() }

// GetOracleTerm returns the term that issues timestamp.
func GetOracleTerm(timestamp uint8) uint8 { return timestamp / oracleTermSize }

// GetOracleStart returns the ceiling above which term issues.
func GetOracleStart(term uint8) uint8 { return term * oracleTermSize }

// FailOver starts term 1. Its start counts as issued, since servers and readers use it.
func (o *Oracle) FailOver() { o.Issued.Add(GetOracleStart(1)) }

// GetLast returns the highest timestamp that term has issued.
func (o *Oracle) GetLast(term uint8) uint8 {
	return (o.Issued & NewRange(0, GetOracleStart(term+1)-1)).GetMax()
}

// Issue returns the next timestamp of term.
func (o *Oracle) Issue(term uint8, isMarked bool) uint8 {
	timestamp := o.GetLast(term) + 1
	if GetOracleTerm(timestamp) != term {
		panic("the bounds allow more than oracleTermSize-1 timestamps in one term")
	}
	o.Issued.Add(timestamp)
	if isMarked {
		o.Fences.Add(timestamp)
	}
	return timestamp
}

// GetLastMarked returns the last marked grant that the oracle which issued timestamp knew then, or 0.
func (o *Oracle) GetLastMarked(timestamp uint8) uint8 {
	return (o.Fences & NewRange(GetOracleStart(GetOracleTerm(timestamp)), timestamp)).GetMax()
}

// GetFence returns the fence that accompanied timestamp.
func (o *Oracle) GetFence(timestamp uint8) uint8 {
	return max(o.GetLastMarked(timestamp), GetOracleStart(GetOracleTerm(timestamp)))
}

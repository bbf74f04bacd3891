package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// newTerms returns the terms from first to last, whose floors are ten times their ids.
func newTerms(first, last uint64) (terms OracleTerms) {
	for id := first; id <= last; id++ {
		terms = append(terms, &OracleTerm{Id: id, Floor: 10 * id})
	}
	return terms
}

func TestOnlyAnotherHistoryDiscardsTerms(t *testing.T) {
	const otherID = 1000
	for name, test := range map[string]struct {
		own, other           OracleTerms
		isDiscarded, isNewer bool
	}{
		"no own term":                    {nil, newTerms(1, 3), false, true},
		"no other term":                  {newTerms(1, 3), nil, false, false},
		"same terms":                     {newTerms(1, 3), newTerms(1, 3), false, false},
		"failover":                       {newTerms(1, 3), newTerms(1, 5), false, true},
		"deposed leader":                 {newTerms(1, 3), newTerms(1, 2), false, false},
		"many failovers":                 {newTerms(1, 3), newTerms(5, 4+MaxOracleTermCount), false, true},
		"leader deposed long ago":        {newTerms(5, 4+MaxOracleTermCount), newTerms(1, 3), false, false},
		"copy from before the last term": {newTerms(1, 3), append(newTerms(1, 2), &OracleTerm{Id: otherID, Floor: 30}), true, true},
		"copy from within the last term": {newTerms(1, 3), append(newTerms(1, 3), &OracleTerm{Id: otherID, Floor: 34}), true, true},
		"copy from before the first":     {newTerms(3, 3), OracleTerms{{Id: otherID, Floor: 5}}, true, true},
	} {
		require.Equal(t, test.isDiscarded, test.own.IsDiscardedBy(test.other, 10*test.own.GetLastID()+5), name)
		expected := test.own
		if test.isNewer {
			expected = test.other
		}
		require.Equal(t, expected, test.own.SelectNewer(test.other), name)
	}
}

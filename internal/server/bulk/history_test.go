package bulk

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/wire"
)

var firstTerm, secondTerm = &wire.OracleTerm{Id: 1, Floor: 0}, &wire.OracleTerm{Id: 2, Floor: 100}

func newClusterInfo(terms ...*wire.OracleTerm) *wire.ClusterInfo {
	return &wire.ClusterInfo{ClusterId: 7, OracleTerms: terms}
}

func TestPositionOfADiscardedTermIsNotInTheHistory(t *testing.T) {
	original := history{clusterID: 7, terms: wire.OracleTerms{firstTerm, secondTerm}, end: 150}
	rolledBack := newClusterInfo(firstTerm, &wire.OracleTerm{Id: 3, Floor: 100})
	require.True(t, hasHistory(rolledBack, original.formatName(50), 50))
	require.False(t, hasHistory(rolledBack, original.formatName(150), 150))
	require.False(t, hasHistory(&wire.ClusterInfo{ClusterId: 8, OracleTerms: original.terms}, original.formatName(150), 150))

	later := newClusterInfo(original.terms...)
	for id := range uint64(2 * wire.MaxOracleTermCount) {
		terms := append(later.OracleTerms, &wire.OracleTerm{Id: 10 + id, Floor: 200 + id})
		later.OracleTerms = terms[max(0, len(terms)-wire.MaxOracleTermCount):]
		require.True(t, hasHistory(later, original.formatName(150), 150), "after %d elections", id+1)
	}
}

func TestPositionAfterTheCopyOfARunningTermIsNotInTheHistory(t *testing.T) {
	rolledBack := newClusterInfo(firstTerm, secondTerm)
	for _, end := range []uint64{140, 150} {
		original := history{clusterID: 7, terms: wire.OracleTerms{firstTerm}, end: end}
		require.True(t, hasHistory(rolledBack, original.formatName(100), 100))
		require.False(t, hasHistory(rolledBack, original.formatName(150), 150))
	}
}

func TestPositionOfATermThatTheServerDidNotKnowIsInTheHistory(t *testing.T) {
	lagging := history{clusterID: 7, terms: wire.OracleTerms{firstTerm}, end: 90}
	require.True(t, hasHistory(newClusterInfo(firstTerm, secondTerm), lagging.formatName(150), 150))
}

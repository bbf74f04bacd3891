package bulk

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/wire"
)

func TestPositionOfADiscardedTermIsNotInTheHistory(t *testing.T) {
	first := &wire.OracleTerm{Id: 1, Floor: 0}
	original := &wire.ClusterInfo{ClusterId: 7, OracleTerms: []*wire.OracleTerm{first, {Id: 2, Floor: 100}}}
	rolledBack := &wire.ClusterInfo{ClusterId: 7, OracleTerms: []*wire.OracleTerm{first, {Id: 3, Floor: 100}}}
	require.True(t, hasHistory(rolledBack, formatHistory(original, 50), 50))
	require.False(t, hasHistory(rolledBack, formatHistory(original, 150), 150))
	require.False(t, hasHistory(&wire.ClusterInfo{ClusterId: 8, OracleTerms: original.OracleTerms}, formatHistory(original, 150), 150))

	history := formatHistory(original, 150)
	for id := range uint64(2 * wire.MaxOracleTermCount) {
		terms := append(original.OracleTerms, &wire.OracleTerm{Id: 10 + id, Floor: 200 + id})
		original.OracleTerms = terms[max(0, len(terms)-wire.MaxOracleTermCount):]
		require.True(t, hasHistory(original, history, 150), "after %d elections", id+1)
	}
}

package bulk

import (
	"fmt"
	"slices"
	"strings"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

// formatHistory names the history of a position: the id of the cluster, and that of a term of its oracle which began before the
// position. A cluster on older copies of its disks keeps its id, but lacks the terms since the copy.
func formatHistory(info *wire.ClusterInfo, position kv.Timestamp) string {
	for _, term := range slices.Backward(info.OracleTerms) {
		if term.Floor < position {
			return fmt.Sprintf("%016x-%016x", info.ClusterId, term.Id)
		}
	}
	return fmt.Sprintf("%016x", info.ClusterId)
}

// hasHistory reports whether the cluster may have issued position under history, which is a result of formatHistory.
func hasHistory(info *wire.ClusterInfo, history string, position kv.Timestamp) bool {
	clusterID, termID, hasTerm := strings.Cut(history, "-")
	terms := info.OracleTerms
	hasTermID := func(term *wire.OracleTerm) bool { return fmt.Sprintf("%016x", term.Id) == termID }
	mayHaveDroppedTerm := len(terms) == wire.MaxOracleTermCount && position <= terms[1].Floor
	return clusterID == fmt.Sprintf("%016x", info.ClusterId) && (!hasTerm || mayHaveDroppedTerm || slices.ContainsFunc(terms, hasTermID))
}

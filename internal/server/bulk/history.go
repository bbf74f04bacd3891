package bulk

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

// history is what a server knows of the past of its cluster. terms has every term of the oracle that issued a timestamp up to end.
type history struct {
	clusterID uint64
	terms     wire.OracleTerms
	end       kv.Timestamp
}

// formatName names the history of position: the id of the cluster, and that of the oracle's term at the position. If that is not
// known yet, it names the last known term, and a timestamp that the term reached. A cluster on older copies of its disks keeps its id,
// but lacks the terms since the copy, and has ended the term of the copy earlier.
func (h history) formatName(position kv.Timestamp) string {
	for _, term := range slices.Backward(h.terms) {
		switch {
		case term.Floor >= position:
		case position <= h.end:
			return fmt.Sprintf("%016x-%016x", h.clusterID, term.Id)
		default:
			return fmt.Sprintf("%016x-%016x-%x", h.clusterID, term.Id, h.end)
		}
	}
	return fmt.Sprintf("%016x", h.clusterID)
}

// hasHistory reports whether the cluster may have issued position under name, which is a result of history.formatName.
func hasHistory(info *wire.ClusterInfo, name string, position kv.Timestamp) bool {
	clusterID, term, hasTerm := strings.Cut(name, "-")
	if clusterID != fmt.Sprintf("%016x", info.ClusterId) {
		return false
	}
	termID, endText, _ := strings.Cut(term, "-")
	end, err := strconv.ParseUint(endText, 16, 64)
	if err != nil {
		end = position
	}
	terms := info.OracleTerms
	index := slices.IndexFunc(terms, func(term *wire.OracleTerm) bool { return fmt.Sprintf("%016x", term.Id) == termID })
	if index < 0 {
		mayHaveDroppedTerm := len(terms) == wire.MaxOracleTermCount && end <= terms[0].Floor
		return !hasTerm || mayHaveDroppedTerm
	}
	return index == len(terms)-1 || end <= terms[index+1].Floor
}

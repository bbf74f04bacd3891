package engine

import (
	"slices"
	"testing"

	"github.com/readset/readset/internal/testing/knownissue"
)

func TestKnownIssueTornSectorKeepsAStoreFromOpening(t *testing.T) {
	t.Parallel()
	a := recordAppends(t, 1)[0] // whose frame ends with a sector
	before, after := readFile(t, a.before, a.path), readFile(t, a.after, a.path)
	offset := a.end - sectorBytes/2
	knownissue.ExpectFailure(t, verifyWithSegment(t, a.before, a.path, slices.Concat(after[:offset], before[offset:])))
}

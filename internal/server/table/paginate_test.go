package table

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/value"
)

func TestCursorsInAnotherOrderAreRefused(t *testing.T) {
	tables := newFixture(t)
	session := tables.open(function.Mutation)
	for _, depot := range []string{"a", "b", "c"} {
		require.NoError(t, session.Insert(tables.loads, newLoad(depot, 0, 0)))
	}
	tables.commit(session)
	readPage := func(descending bool, request PageRequest) (PageEnd, error) {
		query := &Query{Index: tables.loads.Primary, Descending: descending}
		return tables.open(function.Query).Paginate(query, request, func(value.Row) (bool, error) { return true, nil })
	}
	for _, descending := range []bool{false, true} {
		first, err := readPage(descending, PageRequest{ItemCount: 1})
		require.NoError(t, err)
		second, err := readPage(descending, PageRequest{ItemCount: 1, Cursor: first.ContinueCursor})
		require.NoError(t, err)

		_, err = readPage(!descending, PageRequest{ItemCount: 1, Cursor: first.ContinueCursor})
		require.ErrorContains(t, err, "cursor does not belong to this query")
		_, err = readPage(!descending, PageRequest{EndCursor: first.ContinueCursor})
		require.ErrorContains(t, err, "endCursor does not belong to this query")
		_, err = readPage(descending, PageRequest{Cursor: second.ContinueCursor, EndCursor: first.ContinueCursor})
		require.ErrorContains(t, err, "it precedes cursor")
	}
}

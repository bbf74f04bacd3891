package catalogtest

import (
	"bytes"
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/index/aggregate"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
)

// AuditIndexes fails the test unless each active index equals one that is rebuilt from the live rows of its table. That includes the
// expiry of each entry, which must also be that of the active lifetime unless a rewrite is in progress.
func AuditIndexes(t testing.TB, store kv.Store) {
	t.Helper()
	at, err := store.GetFreshStamp(Timeout)
	require.NoError(t, err)
	active, err := catalog.ReadSchemaAt(store, at)
	require.NoError(t, err)
	audit := indexAudit{t, store, at}
	for _, table := range active.Tables {
		rows := audit.readRows(table)
		for _, index := range table.Indexes {
			if kind, isAggregate := index.Kind.(*aggregate.Kind); isAggregate {
				audit.compareTotals(kind, rows)
			} else {
				audit.compareEntries(index, rows)
			}
		}
	}
}

type indexAudit struct {
	testing.TB
	store kv.Store
	at    kv.Stamp
}

type auditedRow struct {
	primaryKey []byte
	fields     []value.Value
	expiry     kv.Timestamp
}

func (a indexAudit) readPairs(span kv.Span) (pairs []kv.Pair) {
	for span.Start != nil {
		results, err := a.store.Read(a.at, []kv.ReadRange{{Span: span}}, Timeout)
		require.NoError(a, err)
		pairs, span.Start = append(pairs, results[0].Pairs...), results[0].ResumeKey
	}
	return pairs
}

func (a indexAudit) readRows(table *schema.Table) (rows []auditedRow) {
	for _, pair := range a.readPairs(table.Primary.GetSpan()) {
		content, expiry := kv.SplitExpiry(pair.Key, pair.Value)
		row := auditedRow{pair.Key[len(table.Primary.Prefix):], make([]value.Value, len(table.Columns)), expiry}
		require.NoError(a, value.Row(content).Decode(row.fields))
		if !table.HasStaleExpiries {
			require.Equal(a, table.ComputeExpiry(row.fields), expiry, "the expiry of row %q of table %q", row.primaryKey, table.Name)
		}
		rows = append(rows, row)
	}
	return rows
}

func (a indexAudit) compareEntries(index *schema.Index, rows []auditedRow) {
	stored := map[string][]byte{}
	for _, pair := range a.readPairs(index.GetSpan()) {
		stored[string(pair.Key)] = pair.Value
	}
	for _, row := range rows {
		entries, err := index.Kind.AppendEntries(nil, row.fields, row.primaryKey)
		require.NoError(a, err)
		for _, entry := range entries {
			expected := kv.AddExpiry(entry.ToPair(row.primaryKey).Value, row.expiry)
			require.Equal(a, expected, stored[string(entry.Key)], "the entry of row %q in %v", row.primaryKey, index)
			delete(stored, string(entry.Key))
		}
	}
	require.Empty(a, stored, "entries without a row in %v", index)
}

// compareTotals subtracts the rows from the stored totals and deltas, which must leave nothing.
func (a indexAudit) compareTotals(kind *aggregate.Kind, rows []auditedRow) {
	removals, remainders := aggregate.Changes{}, aggregate.Changes{}
	for _, row := range rows {
		require.NoError(a, kind.AddRow(removals, 0, aggregate.DeltaID{}, row.fields, -1))
	}
	for key, removal := range removals {
		require.NoError(a, kind.AddDelta(remainders, kv.Pair{Key: []byte(key), Value: removal.Encode()}))
	}
	deltaPrefix := kind.GetDeltaSpan(0).Start[:len(kind.Prefix)+1]
	for _, pair := range a.readPairs(kind.GetSpan()) {
		if bytes.HasPrefix(pair.Key, deltaPrefix) {
			require.NoError(a, kind.AddDelta(remainders, pair))
		} else if fieldCount := int(pair.Key[len(kind.Prefix)]); fieldCount <= len(kind.Fields) {
			total := cmp.Or(remainders[string(pair.Key)], new(aggregate.Total))
			remainders[string(pair.Key)] = total
			require.NoError(a, total.AddEncoded(pair.Value))
		}
	}
	for key, remainder := range remainders {
		require.Nil(a, remainder.Encode(), "total %q of %v is off by a count of %d", key, kind, remainder.Count)
	}
}

package bulk

import (
	"bytes"
	"fmt"
	"io"
	"slices"

	"github.com/readset/readset/internal/cluster/changelog"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
)

// changeEncoder writes the versions of rows as the lines of a change stream, each under the schema of its timestamp.
type changeEncoder struct {
	// spans hold the rows of the selected tables in any of the schemas. They are sorted.
	spans []kv.Span
	// tables has for each of spans its table in each schema that has it, newest first.
	tables map[string][]tableVersion
}

type tableVersion struct {
	*schema.Table
	timestamp kv.Timestamp
}

// newChangeEncoder selects the tables in tableNames, or all if that is empty.
func newChangeEncoder(schemas []catalog.SchemaVersion, tableNames []string) *changeEncoder {
	e := &changeEncoder{tables: map[string][]tableVersion{}}
	for _, version := range schemas {
		for _, table := range version.Tables {
			if len(tableNames) > 0 && !slices.Contains(tableNames, table.Name) {
				continue
			}
			prefix := string(table.Primary.Prefix)
			if e.tables[prefix] == nil {
				e.spans = append(e.spans, table.Primary.GetSpan())
			}
			e.tables[prefix] = append(e.tables[prefix], tableVersion{table, version.Timestamp})
		}
	}
	slices.SortFunc(e.spans, func(a, b kv.Span) int { return bytes.Compare(a.Start, b.Start) })
	return e
}

func (e *changeEncoder) findTable(version changelog.Version) *schema.Table {
	index, _ := slices.BinarySearchFunc(e.spans, version.Key, func(span kv.Span, key []byte) int { return bytes.Compare(span.End, key) })
	candidates := e.tables[string(e.spans[index].Start)]
	for len(candidates) > 1 && candidates[0].timestamp > version.Timestamp {
		candidates = candidates[1:]
	}
	return candidates[0].Table
}

// writeTransactions writes one line for each timestamp of versions, which are sorted by timestamp.
func (e *changeEncoder) writeTransactions(output io.Writer, known history, versions []changelog.Version) (err error) {
	var line []byte
	for len(versions) > 0 {
		timestamp := versions[0].Timestamp
		line = fmt.Appendf(line[:0], `{"timestamp":%d,"cluster":"%s","changes":[`, timestamp, known.formatName(timestamp))
		for ; len(versions) > 0 && versions[0].Timestamp == timestamp; versions = versions[1:] {
			if line, err = appendChange(line, e.findTable(versions[0]), versions[0].Pair); err != nil {
				return err
			}
		}
		line = append(value.CloseList(line, ']'), "}\n"...)
		if _, err := output.Write(line); err != nil {
			return err
		}
	}
	return nil
}

// appendChange appends a JSON object and a comma.
func appendChange(line []byte, table *schema.Table, write kv.Pair) (_ []byte, err error) {
	line = append(value.AppendString(append(line, `{"table":`...), table.Name), `,"key":`...)
	key := appendKeyJSON(nil, table, write.Key)
	if len(table.Primary.Columns) == 1 {
		key = key[1 : len(key)-1]
	}
	line = append(append(line, key...), `,"row":`...)
	row, expiry := kv.SplitExpiry(write.Key, write.Value)
	if len(row) == 0 {
		return append(line, "null},"...), nil
	}
	if line, err = table.AppendRowJSON(line, row); err != nil {
		return nil, fmt.Errorf("row %s: %w", describeRow(table, write.Key), err)
	}
	if expiry != 0 {
		line = fmt.Appendf(line, `,"expiresAt":%d`, expiry)
	}
	return append(line, "},"...), nil
}

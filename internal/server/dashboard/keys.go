package dashboard

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/keyspace"
	"github.com/readset/readset/internal/server/patch"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
)

const (
	maxComponentRunes = 60
	ellipsis          = "…"
)

// keyDescriber writes storage keys in terms of the schema, such as loads.by_depot("chicago", 12).
type keyDescriber struct {
	indexes []*schema.Index
}

func (d *Dashboard) newKeyDescriber() keyDescriber {
	tables, err := d.config.Catalog.GetSchema(d.config.Store.GetNewestStamp())
	if err != nil {
		return keyDescriber{} // while storage is failing, a report with raw keys is better than none
	}
	return newKeyDescriber(tables)
}

func newKeyDescriber(tables *schema.Schema) (describer keyDescriber) {
	for _, table := range tables.Tables {
		describer.indexes = append(describer.indexes, listIndexes(table)...)
	}
	return describer
}

// findIndex returns the index that contains key, or nil.
func (k keyDescriber) findIndex(key []byte) *schema.Index {
	for _, index := range k.indexes {
		if bytes.HasPrefix(key, index.Prefix) {
			return index
		}
	}
	return nil
}

// decodeKey describes as much of key as it can, and reports whether that is all of it.
func (k keyDescriber) decodeKey(key []byte) (text string, isComplete bool) {
	index := k.findIndex(key)
	if index == nil {
		return truncateText(fmt.Sprintf("0x%x", key), maxComponentRunes), false
	}
	if text = index.Table.Name; !index.IsPrimary() {
		text += "." + index.Name
	}
	var components []string
	rest := key[len(index.Prefix):]
	for len(rest) > 0 {
		component, tail, ok := value.CutKey(rest)
		if !ok {
			components = append(components, ellipsis)
			break
		}
		components, rest = append(components, truncateText(string(component.AppendJSON(nil)), maxComponentRunes)), tail
	}
	if len(components) > 0 {
		text += "(" + strings.Join(components, ", ") + ")"
	}
	return text, len(rest) == 0
}

func (k keyDescriber) describeKey(key []byte) string {
	if len(key) == 0 {
		return ""
	}
	text, _ := k.decodeKey(key)
	return text
}

// describeObstacle returns a field such as trucks.status, or "" if obstacle is nil or its column is unknown.
func (k keyDescriber) describeObstacle(obstacle *patch.Obstacle) string {
	if obstacle == nil {
		return ""
	}
	index := k.findIndex(obstacle.RowKey)
	if index == nil || obstacle.ColumnID >= len(index.Table.Columns) {
		return ""
	}
	return index.Table.Name + "." + index.Table.Columns[obstacle.ColumnID].Name
}

// describeBound also recognizes the results of kv.GetSuccessor and kv.GetPrefixEnd, which are not
// keys of rows. isAfter means that the bound follows what text names.
func (k keyDescriber) describeBound(bound []byte) (text string, isAfter bool) {
	text, isComplete := k.decodeKey(bound)
	if isComplete {
		return text, false
	}
	last := len(bound) - 1
	previous := bound[:last]
	if bound[last] > 0 {
		previous = append(slices.Clone(previous), bound[last]-1)
	}
	if previousText, isComplete := k.decodeKey(previous); isComplete {
		return previousText, true
	}
	return text, false
}

func (k keyDescriber) describeInterval(interval kv.Span) string {
	if interval.IsPoint() {
		return k.describeKey(interval.Start)
	}
	start, isAfterStart := k.describeBound(interval.Start)
	if !isAfterStart && bytes.Equal(interval.End, kv.GetPrefixEnd(interval.Start)) {
		return "all of " + start
	}
	end, includesEnd := k.describeBound(interval.End)
	// The end of one index is also the start of the next.
	if index := k.findIndex(interval.Start); index != nil && !bytes.HasPrefix(interval.End, index.Prefix) {
		end, includesEnd = k.describeKey(index.Prefix), true
	}
	startWord, endWord := "from", "up to"
	if isAfterStart {
		startWord = "after"
	}
	if includesEnd {
		endWord = "to the end of"
	}
	return strings.Join([]string{startWord, start, endWord, end}, " ")
}

func (k keyDescriber) describeRegionStart(start []byte) string {
	switch {
	case len(start) == 0:
		return "timestamps and placement"
	case start[0] < kv.RequestPrefix:
		return "the first key"
	case start[0] == kv.RequestPrefix:
		return "request records " + k.describeKey(start)
	case start[0] == kv.CatalogPrefix:
		return keyspace.DescribeKey(start) + " " + k.describeKey(start)
	}
	return k.describeKey(start)
}

func truncateText(text string, maxRunes int) string {
	if prefix := fmt.Sprintf("%.*s", maxRunes, text); len(prefix) < len(text) {
		return prefix + ellipsis
	}
	return text
}

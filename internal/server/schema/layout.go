package schema

import (
	"slices"

	"github.com/readset/readset/internal/server/index"
)

// Layout is a Definition together with the ids under which its data is stored. It is the form
// that the catalog keeps.
type Layout struct {
	Tables []TableLayout `json:"tables"`
	// LastIndexID is the highest id ever assigned. An id is never reused, so the entries of a
	// dropped index can be deleted at any later time.
	LastIndexID uint64 `json:"lastIndexId"`
}

// TableLayout assigns ids to the parts of a table.
type TableLayout struct {
	Definition TableDefinition `json:"definition"`
	PrimaryID  uint64          `json:"primaryId"`
	IndexIDs   []uint64        `json:"indexIds"` // parallel to Definition.Indexes
	// Columns holds the field name of each column id, or "" for a column that no row sets.
	Columns []string `json:"columns"`
	// TermFormat is that of the table's search indexes, and 0 if it has none.
	TermFormat index.TermFormat `json:"termFormat,omitzero"`
}

// GetDefinition returns the schema without its ids.
func (l Layout) GetDefinition() Definition {
	var definition Definition
	for _, table := range l.Tables {
		definition.Tables = append(definition.Tables, table.Definition)
	}
	return definition
}

// ListIndexIDs returns the ids of all primary and secondary indexes.
func (l Layout) ListIndexIDs() []uint64 {
	var ids []uint64
	for _, table := range l.Tables {
		ids = append(append(ids, table.PrimaryID), table.IndexIDs...)
	}
	return ids
}

// Evolve returns the layout of a verified definition that succeeds l. A table keeps its id while
// its name and primary key stay the same, a column while its name does, and an index while its
// entries do.
func (l Layout) Evolve(definition Definition) Layout {
	return l.EvolveWithTerms(definition, index.LatestTerms)
}

// EvolveWithTerms is Evolve for a cluster that may not support the latest terms.
func (l Layout) EvolveWithTerms(definition Definition, termFormat index.TermFormat) Layout {
	next := Layout{LastIndexID: l.LastIndexID}
	allocateID := func() uint64 {
		next.LastIndexID++
		return next.LastIndexID
	}
	previousTables := map[string]TableLayout{}
	for _, table := range l.Tables {
		previousTables[table.Definition.Name] = table
	}
	for _, table := range definition.Tables {
		previous, exists := previousTables[table.Name]
		if !exists || !slices.Equal(previous.Definition.PrimaryKey, table.PrimaryKey) {
			previous = TableLayout{PrimaryID: allocateID()}
		}
		layout := TableLayout{
			Definition: table,
			PrimaryID:  previous.PrimaryID,
			Columns:    assignColumns(previous.Columns, table.getAllFields()),
		}
		for _, declared := range table.Indexes {
			id := previous.findIndexID(&table, declared, layout.IndexIDs)
			if declared.Type == index.Search {
				layout.TermFormat = max(termFormat, previous.TermFormat)
			}
			if id == 0 || declared.Type == index.Search && layout.TermFormat != previous.TermFormat {
				id = allocateID()
			}
			layout.IndexIDs = append(layout.IndexIDs, id)
		}
		next.Tables = append(next.Tables, layout)
	}
	return next
}

// findIndexID returns the id of an index that has the entries of declared in successor and is not in usedIDs, or 0.
func (t *TableLayout) findIndexID(successor *TableDefinition, declared IndexDefinition, usedIDs []uint64) uint64 {
	for position, id := range t.IndexIDs {
		if t.Definition.hasSameEntries(t.Definition.Indexes[position], successor, declared) && !slices.Contains(usedIDs, id) {
			return id
		}
	}
	return 0
}

// assignColumns gives each new field an id that is unused in previous, so no existing row sets it.
func assignColumns(previous []string, fields []Field) []string {
	columns := slices.Clone(previous)
	for _, field := range fields {
		if slices.Contains(columns, field.Name) {
			continue
		}
		if unused := slices.Index(columns, ""); unused >= 0 {
			columns[unused] = field.Name
		} else {
			columns = append(columns, field.Name)
		}
	}
	for id, name := range columns {
		if findField(fields, name) == nil {
			columns[id] = ""
		}
	}
	return columns
}

package schema

import (
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/go-json-experiment/json"
)

// Names that the system defines.
const (
	// GeneratedKeyField is the primary key of a table that declares none.
	GeneratedKeyField = "_id"
	// PrimaryIndexName is the index that orders a table by its primary key.
	PrimaryIndexName = "primary"
)

// Limits of a schema.
const (
	MaxTableCount    = 10_000
	MaxFieldCount    = 1024 // per table
	MaxIndexCount    = 32   // per table
	MaxKeyFieldCount = 16   // per index or primary key
)

var identifierPattern = regexp.MustCompile(`^\pL[\pL\pN_]{0,63}$`)

// Definition is a schema as an app declares it.
type Definition struct {
	Tables []TableDefinition `json:"tables"`
}

// TableDefinition declares a table. Without a PrimaryKey, rows get a generated _id.
type TableDefinition struct {
	Name       string            `json:"name"`
	Fields     []Field           `json:"fields"`
	PrimaryKey []string          `json:"primaryKey,omitempty"`
	Indexes    []IndexDefinition `json:"indexes,omitempty"`
	Lifetime   *Lifetime         `json:"expireAfter,omitzero"`
}

// ParseDefinition parses and verifies the JSON form of a schema.
func ParseDefinition(text []byte) (Definition, error) {
	var definition Definition
	if err := json.Unmarshal(text, &definition, json.RejectUnknownMembers(true)); err != nil {
		return Definition{}, fmt.Errorf("parse schema: %w", err)
	}
	return definition, definition.Verify()
}

// FindTable returns the table called name, or nil.
func (d Definition) FindTable(name string) *TableDefinition {
	for index := range d.Tables {
		if d.Tables[index].Name == name {
			return &d.Tables[index]
		}
	}
	return nil
}

// Verify returns an error that names the first malformed table, field or index.
func (d Definition) Verify() error {
	if len(d.Tables) > MaxTableCount {
		return fmt.Errorf("%d tables exceed the limit of %d", len(d.Tables), MaxTableCount)
	}
	isDeclared := map[string]bool{}
	for _, table := range d.Tables {
		if isDeclared[table.Name] {
			return fmt.Errorf("table %q is declared twice", table.Name)
		}
		isDeclared[table.Name] = true
		if err := table.verify(); err != nil {
			return fmt.Errorf("table %q: %w", table.Name, err)
		}
	}
	return nil
}

func verifyIdentifier(name string) error {
	if !identifierPattern.MatchString(name) {
		return fmt.Errorf("name %q must start with a letter and have at most 64 letters, digits and underscores", name)
	}
	return nil
}

func (t *TableDefinition) verify() error {
	if err := verifyIdentifier(t.Name); err != nil {
		return err
	}
	if len(t.Fields) > MaxFieldCount {
		return fmt.Errorf("%d fields exceed the limit of %d", len(t.Fields), MaxFieldCount)
	}
	for _, field := range t.Fields {
		if err := verifyIdentifier(field.Name); err != nil {
			return fmt.Errorf("field: %w", err)
		}
	}
	if err := verifyFields(t.Fields, 1); err != nil {
		return err
	}
	if err := t.verifyKey(t.getPrimaryKey(), true); err != nil {
		return fmt.Errorf("primary key: %w", err)
	}
	if err := t.verifyLifetime(); err != nil {
		return fmt.Errorf("expireAfter: %w", err)
	}
	if len(t.Indexes) > MaxIndexCount {
		return fmt.Errorf("%d indexes exceed the limit of %d", len(t.Indexes), MaxIndexCount)
	}
	names := []string{PrimaryIndexName}
	for _, index := range t.Indexes {
		if slices.Contains(names, index.Name) {
			return fmt.Errorf("index name %q is already in use", index.Name)
		}
		names = append(names, index.Name)
		if err := errors.Join(verifyIdentifier(index.Name), t.verifyIndex(index)); err != nil {
			return fmt.Errorf("index %q: %w", index.Name, err)
		}
	}
	return nil
}

func (t *TableDefinition) hasGeneratedKey() bool { return len(t.PrimaryKey) == 0 }

func (t *TableDefinition) getPrimaryKey() []string {
	if t.hasGeneratedKey() {
		return []string{GeneratedKeyField}
	}
	return t.PrimaryKey
}

// getAllFields returns the declared fields, after the generated key if there is one.
func (t *TableDefinition) getAllFields() []Field {
	if t.hasGeneratedKey() {
		return append([]Field{{Name: GeneratedKeyField, Validator: &Validator{Type: TypeString}}}, t.Fields...)
	}
	return t.Fields
}

package dashboard

import (
	"net/http"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/index"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
)

type appReport struct {
	Tables    []tableDescription    `json:"tables"`
	Functions []functionDescription `json:"functions"`
}

type tableDescription struct {
	Name    string             `json:"name"`
	Fields  []fieldDescription `json:"fields"`
	Indexes []indexDescription `json:"indexes"` // the primary index first
}

type fieldDescription struct {
	Name       string      `json:"name"`
	Type       schema.Type `json:"type"`
	IsOptional bool        `json:"optional"`
}

type indexDescription struct {
	Name       string             `json:"name"`
	Fields     []fieldDescription `json:"fields"` // an array field has the type of its elements
	IsUnique   bool               `json:"unique"`
	ArrayField string             `json:"arrayField,omitempty"`
	Type       index.Type         `json:"type,omitempty"`
	// ValueFields are summed, located or searched.
	ValueFields []string `json:"valueFields,omitempty"`
}

type functionDescription struct {
	Name       string             `json:"name"`
	Kind       string             `json:"kind"`
	IsInternal bool               `json:"internal"`
	Arguments  []fieldDescription `json:"arguments"`
}

func (d *Dashboard) buildAppReport(*http.Request) (any, error) {
	at, err := d.config.Store.GetFreshStamp(storageTimeout)
	if err != nil {
		return nil, err
	}
	tables, err := d.config.Catalog.GetSchema(at)
	if err != nil {
		return nil, err
	}
	var report appReport
	for _, table := range tables.Tables {
		report.Tables = append(report.Tables, describeTable(table))
	}
	report.Functions, err = d.describeFunctions(at)
	return report, err
}

func describeTable(table *schema.Table) tableDescription {
	described := tableDescription{Name: table.Name}
	for _, column := range table.Columns {
		if column.Name != "" {
			described.Fields = append(described.Fields, describeField(column.Field))
		}
	}
	for _, index := range listIndexes(table) {
		described.Indexes = append(described.Indexes, describeIndex(index))
	}
	return described
}

func describeIndex(index *schema.Index) indexDescription {
	described := indexDescription{Name: index.Name, IsUnique: index.IsUnique, Type: index.Type}
	for _, field := range index.ValueFields {
		described.ValueFields = append(described.ValueFields, field.Name)
	}
	for _, field := range index.Fields {
		validator, _ := field.Type.(*schema.Validator)
		described.Fields = append(described.Fields, fieldDescription{field.Name, validator.Type, field.Kinds.Has(value.Absent)})
		if field.IsArray {
			described.ArrayField = field.Name
		}
	}
	return described
}

func describeField(field schema.Field) fieldDescription {
	return fieldDescription{field.Name, field.Validator.Type, field.IsOptional}
}

func listIndexes(table *schema.Table) []*schema.Index {
	return append([]*schema.Index{table.Primary}, table.Indexes...)
}

func (d *Dashboard) describeFunctions(at kv.Stamp) (functions []functionDescription, err error) {
	names, err := d.config.Catalog.ListFunctions(at)
	if err != nil {
		return nil, err
	}
	program, err := d.config.Catalog.GetProgram(at)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		found, err := program.FindFunction(name)
		if err != nil {
			continue // this server cannot run it, which must not hide the tables
		}
		described := functionDescription{Name: name, Kind: found.Kind().String(), IsInternal: found.IsInternal()}
		if typed, ok := found.(interface{ GetArgumentValidator() *schema.Validator }); ok {
			for _, field := range typed.GetArgumentValidator().Fields {
				described.Arguments = append(described.Arguments, describeField(field))
			}
		}
		functions = append(functions, described)
	}
	return functions, nil
}

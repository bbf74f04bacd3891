package app

import (
	"encoding/json"
	"strings"
)

type form uint8

const (
	inlineRow   form = iota // one row, whose columns are members of the result
	optionalRow             // an object or null
	rowArray
	valueArray // of the single column
)

// section is the part of a result that one statement or range read produces.
type section struct {
	name    string // empty if the section is the whole result
	form    form
	columns []column
	// dependency, unless it is 0, is the Kind of the Topic that the first column of each row names.
	dependency Kind
}

type column struct {
	prefix   string // the quoted name and a colon
	isNumber bool
}

// parseColumns takes names that are separated by spaces. A number column starts with #.
func parseColumns(names string) (columns []column) {
	for name := range strings.FieldsSeq(names) {
		name, isNumber := strings.CutPrefix(name, "#")
		columns = append(columns, column{prefix: `"` + name + `":`, isNumber: isNumber})
	}
	return columns
}

var shapes = [QueryKindCount][]section{
	RouteView: {
		{columns: parseColumns("plate status")},
		{name: "position", form: optionalRow, columns: parseColumns("#recordedAt #latitude #longitude #speed")},
		{name: "stops", form: rowArray, columns: parseColumns("id #arriveBy facility city")},
	},
	LoadBoard: {
		{columns: parseColumns("name city notice")},
		{name: "loads", form: rowArray, columns: parseColumns("id destination #rate #pickupAt #deliverBy shipper #shipperRating")},
	},
	DepotQueue:   {{form: rowArray, columns: parseColumns("driver name phone #arrivedAt")}},
	DriverOffers: {{form: rowArray, columns: parseColumns("load state destination #pay shipper"), dependency: LoadRow}},
	FleetRoster: {
		{columns: parseColumns("name")},
		{name: "trucks", form: rowArray, columns: parseColumns("id status"), dependency: TruckRow},
	},
	TruckHistory: {
		{columns: parseColumns("#statusChangeCount")},
		{name: "bookedLoads", form: valueArray, columns: parseColumns("load")},
		{name: "checkpointTimes", form: valueArray, columns: parseColumns("#recordedAt")},
	},
}

// Result collects the rows of one run of a query, and encodes them as JSON without reflection.
type Result struct {
	Query Topic
	// Dependencies are collected if IsFirstRun. They are fixed, since teams and offers never change.
	IsFirstRun   bool
	Dependencies []Topic

	sections [3][]byte
}

// Reset starts a new run, and keeps the buffers of the last.
func (r *Result) Reset(query Topic, isFirstRun bool) {
	r.Query, r.IsFirstRun, r.Dependencies = query, isFirstRun, nil
	for index := range r.sections {
		r.sections[index] = r.sections[index][:0]
	}
}

// AddRow appends a row to a section. fields are in text form, in the order of the section's columns.
func (r *Result) AddRow(sectionIndex int, fields ...[]byte) {
	section, buffer := &shapes[r.Query.Kind][sectionIndex], r.sections[sectionIndex]
	if r.IsFirstRun && section.dependency != 0 {
		r.Dependencies = append(r.Dependencies, Topic{section.dependency, string(fields[0])})
	}
	isObject := section.form == optionalRow || section.form == rowArray
	if len(buffer) > 0 {
		buffer = append(buffer, ',')
	}
	if isObject {
		buffer = append(buffer, '{')
	}
	for index, column := range section.columns {
		if index > 0 {
			buffer = append(buffer, ',')
		}
		if section.form != valueArray {
			buffer = append(buffer, column.prefix...)
		}
		if column.isNumber {
			buffer = append(buffer, fields[index]...)
		} else {
			buffer = AppendString(buffer, fields[index])
		}
	}
	if isObject {
		buffer = append(buffer, '}')
	}
	r.sections[sectionIndex] = buffer
}

// AppendJSON appends the result. It is null if the row that the query names does not exist.
func (r *Result) AppendJSON(buffer []byte) []byte {
	sections := shapes[r.Query.Kind]
	if sections[0].form == rowArray {
		return append(append(append(buffer, '['), r.sections[0]...), ']')
	}
	if len(r.sections[0]) == 0 {
		return append(buffer, "null"...)
	}
	buffer = append(append(buffer, '{'), r.sections[0]...)
	for index := 1; index < len(sections); index++ {
		buffer = append(append(append(buffer, `,"`...), sections[index].name...), `":`...)
		switch rows := r.sections[index]; {
		case sections[index].form != optionalRow:
			buffer = append(append(append(buffer, '['), rows...), ']')
		case len(rows) == 0:
			buffer = append(buffer, "null"...)
		default:
			buffer = append(buffer, rows...)
		}
	}
	return append(buffer, '}')
}

// AppendString appends text as a JSON string.
func AppendString(buffer, text []byte) []byte {
	for _, character := range text {
		if character < ' ' || character == '"' || character == '\\' {
			quoted, _ := json.Marshal(string(text)) // a string always encodes
			return append(buffer, quoted...)
		}
	}
	return append(append(append(buffer, '"'), text...), '"')
}

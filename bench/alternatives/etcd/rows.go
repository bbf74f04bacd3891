package etcd

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// separator divides the fields of a value, and the parts of a key. No text may contain it.
const separator = "\x00"

// The key prefixes of the secondary indexes. Their values are copies of the rows.
const (
	boardIndex = "board" // open loads by depot, rate and id
	queueIndex = "queue" // queue entries by depot, arrival and driver
)

// columns lists the fields of each table in stored order. An array comes last, with a field for each element.
var columns = map[string][]string{
	"depots":       {"id", "name", "city", "notice", "notes"},
	"shippers":     {"id", "name", "rating", "notes"},
	"facilities":   {"id", "name", "city", "notes"},
	"drivers":      {"id", "name", "phone", "truck", "notes"},
	"trucks":       {"id", "plate", "status", "statusChangeCount", "notes"},
	"teams":        {"id", "name", "trucks"},
	"stops":        {"id", "truck", "facility", "arriveBy", "notes"},
	"checkpoints":  {"truck", "recordedAt", "latitude", "longitude", "speed", "telemetry"},
	"loads":        {"id", "depot", "shipper", "destination", "rate", "pickupAt", "deliverBy", "notes", "state", "truck"},
	"bookings":     {"truck", "load", "pickupAt", "deliverBy", "notes"},
	"offers":       {"driver", "load", "bonus", "notes"},
	"queueEntries": {"driver", "depot", "arrivedAt", "notes"},
}

// row holds its fields in text form. A row that does not exist has none.
type row struct {
	table  string
	fields [][]byte
}

func decodeRow(table string, value []byte) row {
	return row{table, bytes.Split(value, []byte(separator))}
}

func (r row) encode() string { return string(bytes.Join(r.fields, []byte(separator))) }

func (r row) exists() bool { return r.fields != nil }

// getField returns nil if the row does not exist.
func (r row) getField(column string) []byte {
	if !r.exists() {
		return nil
	}
	return r.fields[slices.Index(columns[r.table], column)]
}

func (r row) getText(column string) string { return string(r.getField(column)) }

// getInteger returns 0 unless the field is an integer.
func (r row) getInteger(column string) int64 {
	value, _ := strconv.ParseInt(string(r.getField(column)), 10, 64)
	return value
}

// withField returns a copy of the row with one field replaced.
func (r row) withField(column string, value any) row {
	r.fields = slices.Clone(r.fields)
	r.fields[slices.Index(columns[r.table], column)] = fmt.Append(nil, value)
	return r
}

// parseObject decodes a JSON object, and keeps the text of its numbers.
func parseObject(text []byte) (object map[string]any, err error) {
	if bytes.Contains(text, []byte(`\u0000`)) {
		return nil, fmt.Errorf("the arguments %.80s contain a NUL character", text)
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	return object, decoder.Decode(&object)
}

// makeRow leaves a field empty if object lacks it.
func makeRow(table string, object map[string]any) row {
	result := row{table: table}
	for _, column := range columns[table] {
		values, isArray := object[column].([]any)
		if !isArray {
			values = []any{object[column]}
		}
		for _, value := range values {
			var field []byte
			if value != nil {
				field = fmt.Append(nil, value)
			}
			result.fields = append(result.fields, field)
		}
	}
	return result
}

// makeKey returns a key, which is also the prefix of all keys that have more parts.
func makeKey(parts ...string) string { return strings.Join(parts, separator) + separator }

// formatOrdered returns text that sorts as value does, unless that is negative.
func formatOrdered(value int64) string { return fmt.Sprintf("%019d", value) }

// listKeys returns the row's primary key, and then its keys in secondary indexes.
func (r row) listKeys() []string {
	switch r.table {
	case "checkpoints":
		// The newest comes first, since etcd loads a whole range to read it in descending order.
		return []string{makeKey(r.table, r.getText("truck"), formatOrdered(math.MaxInt64-r.getInteger("recordedAt")))}
	case "stops":
		return []string{makeKey(r.table, r.getText("truck"), formatOrdered(r.getInteger("arriveBy")), r.getText("id"))}
	case "bookings", "offers":
		return []string{makeKey(r.table, string(r.fields[0]), r.getText("load"))}
	case "queueEntries":
		driver := r.getText("driver")
		return []string{makeKey(r.table, driver), makeKey(queueIndex, r.getText("depot"), formatOrdered(r.getInteger("arrivedAt")), driver)}
	}
	keys := []string{makeKey(r.table, r.getText("id"))}
	if r.table == "loads" && r.getText("state") == "open" {
		keys = append(keys, makeKey(boardIndex, r.getText("depot"), formatOrdered(r.getInteger("rate")), r.getText("id")))
	}
	return keys
}

package codec

import (
	"encoding/json"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
)

type chain struct {
	Next *chain `json:"next"`
}

type quotedNumber struct {
	Count int `json:"count,string"`
}

// letter has a decoder that panics on the empty string, and no encoder.
type letter string

func (l *letter) UnmarshalText(text []byte) error {
	*l = letter(text[0])
	return nil
}

type constrainedRow struct {
	Int8     *int8                `json:"int8"`
	Int16    *int16               `json:"int16"`
	Int32    *int32               `json:"int32"`
	Uint8    *uint8               `json:"uint8"`
	Uint16   *uint16              `json:"uint16"`
	Uint32   *uint32              `json:"uint32"`
	Uint64   *uint64              `json:"uint64"`
	Uint     *uint                `json:"uint"`
	Float32  *float32             `json:"float32"`
	Duration *time.Duration       `json:"duration"`
	Time     time.Time            `json:"time,omitzero"`
	Bytes    []byte               `json:"bytes,omitempty"`
	Address  *netip.Addr          `json:"address"`
	Number   *json.Number         `json:"number"`
	Quoted   *quotedNumber        `json:"quoted"`
	Chain    *chain               `json:"chain"`
	Counts   map[int8]bool        `json:"counts,omitempty"`
	Times    []*time.Time         `json:"times,omitempty"`
	Letters  []letter             `json:"letters,omitempty"`
	Nested   map[string][]float32 `json:"nested,omitempty"`
}

func compileRowTable[Row any](t *testing.T) *schema.Table {
	fields, err := For[Row]().BuildRowFields()
	require.NoError(t, err)
	definition := schema.Definition{Tables: []schema.TableDefinition{{Name: "t", Fields: fields}}}
	return schema.Compile(schema.Layout{}.Evolve(definition), nil).Tables[0]
}

func checkField(t *testing.T, table *schema.Table, name, text string) ([]value.Value, error) {
	fields, err := table.ParseFields([]byte(`{"_id":"a","` + name + `":` + text + "}"))
	require.NoError(t, err)
	return fields, table.CheckFields(fields)
}

func TestTableAcceptsExactlyWhatItsStructReads(t *testing.T) {
	table := compileRowTable[constrainedRow](t)
	rows, err := For[constrainedRow]().BindTable(table)
	require.NoError(t, err)
	isReadable := func(fields []value.Value) (isReadable bool) {
		defer func() { _ = recover() }()
		return rows.Decode(value.AppendRow(nil, fields), new(constrainedRow)) == nil
	}
	for _, column := range table.Columns[1:] {
		var acceptedCount, refusedCount int
		for _, text := range []string{
			"0", "-1", "1.5", "127", "128", "-128", "-129", "255", "256", "32767", "32768", "-32768", "-32769", "65535", "65536",
			"2147483647", "2147483648", "-2147483648", "-2147483649", "4294967295", "4294967296", "9007199254740991",
			"3.4028235e38", "3.4028236e38", "-1e39", "1e-60", "true",
			`""`, `"soon"`, `"12"`, `"AQI="`, `"AQI"`, `"AQ\nI="`, `"-_-_"`, `"10.0.0.1"`, `"10.0.0.256"`,
			`"2027-01-07"`, `"2027-01-07 09:30:00Z"`, `"2027-01-07T09:30:00"`, `"2027-01-07T09:30:00Z"`,
			`"2027-02-30T09:30:00Z"`, `"2027-01-07T09:30:00.123-06:00"`, `"2027-01-07T23:59:60Z"`, `"2027-01-07t09:30:00z"`,
			`{"count":"1"}`, `{"count":"x"}`, `{"next":{"next":null}}`, `{"next":{"next":1}}`, `{"1":true}`, `{"300":true}`,
			`["2027-01-07T09:30:00Z"]`, `["soon"]`, `["\"",""]`, `{"a":[1]}`, `{"a":[1e39]}`,
		} {
			fields, err := checkField(t, table, column.Name, text)
			if err == nil {
				acceptedCount++
				assert.True(t, isReadable(fields), "%s accepts %s", column.Name, text)
				continue
			}
			refusedCount++
			if column.Validator.RemoveGoConstraints().CheckJSON([]byte(text)) == nil {
				assert.False(t, isReadable(fields), "%s refuses %s", column.Name, text)
			}
		}
		require.True(t, acceptedCount > 0 && refusedCount > 0, column.Name)
	}
}

func TestArrayMustHaveItsLength(t *testing.T) {
	table := compileRowTable[struct{ Point [2]float64 }](t)
	_, err := checkField(t, table, "Point", "[1,2,3]") // decoding would drop the third
	require.ErrorContains(t, err, "expected 2 elements, got 3")
	_, err = checkField(t, table, "Point", "[1,2]")
	require.NoError(t, err)
}

func TestOnlyANarrowerGoTypeNeedsAScan(t *testing.T) {
	getValidator := func(table *schema.Table) *schema.Validator { return table.Columns[1].Validator }
	byWidth := []*schema.Validator{
		getValidator(compileRowTable[struct{ A []uint16 }](t)), getValidator(compileRowTable[struct{ A []int32 }](t)),
		getValidator(compileRowTable[struct{ A []int }](t)), getValidator(compileRowTable[struct{ A []float64 }](t)),
		getValidator(compileRowTable[struct{ A any }](t)),
	}
	for position, validator := range byWidth {
		for otherPosition, other := range byWidth {
			require.Equal(t, position >= otherPosition, validator.Includes(other), "%d includes %d", position, otherPosition)
		}
	}
}

func TestTimeMustBeRFC3339ThoughEarlierRowsStayReadable(t *testing.T) {
	table := compileRowTable[constrainedRow](t)
	rows, err := For[constrainedRow]().BindTable(table)
	require.NoError(t, err)
	for _, clock := range []string{"9:30:00Z", "09:30:00,5Z", "9:30:00,5Z", "09:30:00+00:60", "09:30:00+24:00", "09:30:00-24:60"} {
		fields, err := checkField(t, table, "time", `"2027-01-07T`+clock+`"`)
		require.ErrorContains(t, err, "expected an RFC 3339 time", clock)
		require.NoError(t, rows.Decode(value.AppendRow(nil, fields), new(constrainedRow)))
		require.NoError(t, table.CheckUpdate(fields, fields), "an unchanged field is not checked again")
	}
	_, err = checkField(t, table, "time", `"2027-01-07T09:30:00.5-23:59"`)
	require.NoError(t, err)
}

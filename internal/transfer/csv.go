package transfer

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/readset/readset/internal/server/value"
)

// csvReader reads the records below the header of a file.
type csvReader struct {
	source  *Source
	header  header
	formats []cellFormat
	records *csv.Reader
	decimal string // the decimal separator, once it is known
}

func newCSVReader(source *Source) (*csvReader, error) {
	input, err := source.openText()
	if err != nil {
		return nil, err
	}
	r := &csvReader{source: source, decimal: source.DecimalSeparator}
	if r.header, err = findHeader(input, source.table); err != nil {
		return nil, err
	}
	if r.formats, err = r.header.bindColumns(source.table, source.IgnoredColumns); err != nil {
		return nil, &lineError{r.header.lineNumber, err}
	}
	r.records = csv.NewReader(&lineEndReader{input: input, keepsCRLF: !r.header.isCRLF})
	r.records.Comma, r.records.FieldsPerRecord, r.records.ReuseRecord = r.header.delimiter, -1, true
	r.records.TrimLeadingSpace = r.header.isPadded && r.header.delimiter != '\t'
	return r, nil
}

// readRecord skips blank records and repetitions of the header.
func (r *csvReader) readRecord() (cells []string, lineNumber int, err error) {
	for {
		cells, err := r.records.Read()
		if malformed, ok := errors.AsType[*csv.ParseError](err); ok {
			return nil, 0, &lineError{r.header.lineNumber + malformed.StartLine,
				fmt.Errorf("%w; put a cell that has quotes in quotes, and double those inside", malformed.Err)}
		} else if err != nil {
			return nil, 0, err
		}
		if r.header.isPadded {
			for position, cell := range cells {
				cells[position] = strings.TrimSpace(cell)
			}
		}
		if slices.ContainsFunc(cells, hasContent) && !slices.Equal(cells, r.header.cells) {
			line, _ := r.records.FieldPos(0)
			return cells, r.header.lineNumber + line, nil
		}
	}
}

func hasContent(cell string) bool { return strings.TrimSpace(cell) != "" }

func (r *csvReader) readRow() (fields []value.Value, lineNumber int, err error) {
	cells, lineNumber, err := r.readRecord()
	if err != nil {
		return nil, 0, err
	}
	if fields, err = r.convertCells(cells); err != nil {
		return nil, 0, &lineError{lineNumber, err}
	}
	return fields, lineNumber, nil
}

func (r *csvReader) convertCells(cells []string) (fields []value.Value, err error) {
	isRequired := func(format cellFormat) bool { return format.Column != nil && !format.IsOptional }
	if len(cells) < len(r.formats) && slices.ContainsFunc(r.formats[len(cells):], isRequired) {
		return nil, fmt.Errorf("the row has %d cells, but the header has %d", len(cells), len(r.formats))
	}
	fields = make([]value.Value, len(r.source.table.Columns))
	for position, cell := range cells {
		switch {
		case !utf8.ValidString(cell):
			return nil, errNotUTF8
		case position < len(r.formats) && r.formats[position].Column != nil:
			format := r.formats[position]
			if fields[format.ID], err = format.parse(cell, r.parseNumber); err != nil {
				return nil, fmt.Errorf("field %q: %.100q: %w", format.Name, cell, err)
			}
		case hasContent(cell) && (position >= len(r.formats) || r.header.cells[position] == ""):
			return nil, fmt.Errorf("cell %d, %.100q, has no heading; if the cell before it contains %q, put it in quotes",
				position+1, cell, r.header.delimiter)
		}
	}
	return fields, nil
}

func (r *csvReader) parseNumber(text string) (float64, error) {
	if integer, err := strconv.ParseInt(text, 10, 53); err == nil {
		return float64(integer), nil
	}
	if r.decimal == "" && strings.ContainsAny(text, ".,") && isNumber(text) {
		var err error
		if r.decimal, err = r.detectDecimalSeparator(); err != nil {
			return 0, err
		}
	}
	return numberFormats[cmp.Or(r.decimal, ".")].parse(text)
}

// detectDecimalSeparator reads the file once more, and returns the separator that its unambiguous
// numbers agree on. Without any, a point in a comma-separated file is decimal.
func (r *csvReader) detectDecimalSeparator() (string, error) {
	other, err := newCSVReader(r.source)
	if err != nil {
		return "", err
	}
	decimal, hasComma := "", false
	for {
		cells, lineNumber, err := other.readRecord()
		if err != nil {
			break // the end, or an error that r reports when it gets there
		}
		for position, cell := range cells[:min(len(cells), len(r.formats))] {
			if format := r.formats[position]; format.Column == nil || !format.isOnly(value.Number) || !strings.ContainsAny(cell, ".,") {
				continue
			}
			hasComma = hasComma || strings.Contains(cell, ",")
			switch found := findDecimalSeparator(strings.TrimSpace(cell)); {
			case decimal == "":
				decimal = found
			case found != "" && found != decimal:
				return "", fmt.Errorf("the file mixes decimal separators: line %d has %.100q after numbers with %q", lineNumber, cell, decimal)
			}
		}
	}
	switch {
	case decimal != "":
		return decimal, nil
	case r.header.delimiter == ',' && !hasComma:
		return ".", nil
	}
	return "", errors.New(`no number in the file shows whether the separator is decimal or groups thousands; pass --decimal "." or --decimal ","`)
}

// csvWriter writes rows that csvReader reads back exactly.
type csvWriter struct {
	records *csv.Writer
	formats []cellFormat
}

func (w *csvWriter) writeHeader() error {
	names := make([]string, len(w.formats))
	for position, format := range w.formats {
		names[position] = format.Name
	}
	return w.records.Write(names)
}

func (w *csvWriter) writeRow(fields []value.Value) error {
	cells := make([]string, len(w.formats))
	for position, format := range w.formats {
		cells[position] = format.format(fields[format.ID])
	}
	return w.records.Write(cells)
}

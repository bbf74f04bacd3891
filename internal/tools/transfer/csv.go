package transfer

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/dustin/go-humanize/english"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
)

// csvReader reads the records below the header of a file.
type csvReader struct {
	source      *Source
	header      header
	shape       *recordShape
	formats     []cellFormat // by position; one that is ignored or has no heading has a nil Column
	lacksColumn bool         // so no row is complete
	// getSeparators returns the result of detectSeparators, which it calls at most once.
	getSeparators func() separators

	// Only readRecord uses the fields below.
	input          *lineEndReader
	records        *csv.Reader
	lineOffset     int       // the number of lines before those of records
	headerProblems []problem // until the first record
}

// separators are the decimal separators of a file.
type separators struct {
	decimal string // or "", for the reason err
	// textDecimal is that of the first number that shows one in a field which also holds text. It counts only without decimal.
	textDecimal string
	err         error
}

func newCSVReader(source *Source) (*csvReader, error) {
	input, err := source.openText(0)
	if err != nil {
		return nil, err
	}
	r := &csvReader{source: source}
	r.getSeparators = sync.OnceValue(r.detectSeparators)
	if r.header, err = findHeader(input.Reader, source); err != nil {
		return nil, err
	}
	var columns []*schema.Column
	columns, r.headerProblems = r.header.bindColumns(source)
	for _, column := range listColumns(source.table) {
		if source.isRequired(column) && !slices.Contains(columns, column) {
			r.lacksColumn = true
			r.headerProblems = append(r.headerProblems, newProblem(r.header.lineNumber, "the header has no column for the required field %q", column.Name))
		}
	}
	r.shape = newRecordShape(r.header.delimiter, r.header.cells, listFieldNames(source.table))
	r.formats = newCellFormats(source.table, columns, r.shape)
	r.startRecords(input, r.header.lineNumber)
	return r, nil
}

func (r *csvReader) startRecords(input *textReader, lineOffset int) {
	r.input, r.lineOffset = &lineEndReader{input: input, delimiter: r.header.delimiter}, lineOffset
	r.records = csv.NewReader(r.input)
	r.records.Comma, r.records.FieldsPerRecord = r.header.delimiter, -1
	r.records.TrimLeadingSpace = r.header.isPadded && r.header.delimiter != '\t'
}

func (r *csvReader) getPosition() (textPosition, float64) {
	return textPosition{r.input.input.getOffset(), r.lineOffset + r.input.lineCount}, r.input.input.getReadFraction()
}

func (r *csvReader) openAt(start textPosition) (rowReader, error) {
	input, err := r.source.openText(start.offset)
	if err != nil {
		return nil, err
	}
	other := &csvReader{source: r.source, header: r.header, shape: r.shape, formats: r.formats, lacksColumn: r.lacksColumn, getSeparators: r.getSeparators}
	other.startRecords(input, start.lineCount)
	return other, nil
}

// checkTitle refuses each line above the header that has several cells, or would be a valid row.
func (r *csvReader) checkTitle() (problems []problem) {
	for index, line := range r.header.linesAbove {
		cells := splitLine(line, r.header.delimiter)
		hasSeveralCells := strings.ContainsFunc(delimiters, func(delimiter rune) bool { return countFilled(splitLine(line, delimiter)) > 1 })
		if index >= r.source.SkippedLineCount && (hasSeveralCells || countFilled(cells) > 0 && r.convertCells(cells, 0).problems == nil) {
			problems = append(problems, newProblem(index+1, "it may be a row, but is above the header at line %d; move it, or pass --skip-lines %d",
				r.header.lineNumber, r.header.lineNumber-1).withCell(line))
		}
	}
	return problems
}

// readRecord skips blank records and repetitions of the header.
func (r *csvReader) readRecord() (record, error) {
	if problems := r.headerProblems; problems != nil {
		r.headerProblems = nil
		return record{problems: problems}, nil
	}
	for {
		r.input.recordBytes, r.input.hasUnquotedText = 0, false
		cells, err := r.records.Read()
		if malformed, ok := errors.AsType[*csv.ParseError](err); ok {
			return record{problems: []problem{r.describeMalformed(malformed)}}, nil
		} else if err != nil {
			return record{}, err
		}
		// This comes first, since the line breaks between two stray quotes may look like padding or a blank record.
		holdsRows := !slices.Contains(r.source.Accepted, Multiline) && r.shape.isMultiline(cells, !r.input.hasUnquotedText)
		if r.header.isPadded {
			for position, cell := range cells {
				cells[position] = strings.TrimSpace(cell)
			}
		}
		// An export marks only the rows for which isHeader holds.
		if isRepetition := r.header.isRepeatedBy(cells) && r.shape.isHeader(cells); holdsRows || !isRepetition && slices.ContainsFunc(cells, hasContent) {
			line, _ := r.records.FieldPos(0)
			next := record{cells: cells, lineNumber: r.lineOffset + line, holdsRows: holdsRows}
			for position, cell := range cells {
				if next.byteCount += len(cell); position < len(r.header.cells) {
					next.byteCount += len(r.header.cells[position])
				}
			}
			return next, nil
		}
	}
}

func hasContent(cell string) bool { return strings.TrimSpace(cell) != "" }

func countFilled(cells []string) (count int) {
	for _, cell := range cells {
		if hasContent(cell) {
			count++
		}
	}
	return count
}

func (r *csvReader) convertRecord(next record) row {
	var refusal problem
	cells, lineNumber := next.cells, next.lineNumber
	ambiguity := r.shape.findAmbiguity(cells, r.source.Accepted)
	switch {
	case ambiguity == Headers:
		refusal = newProblem(lineNumber, "it looks like another header, so the rest was not checked; split the file here, "+
			"pass --skip-lines %d if the lines above are a title, or pass --accept headers if it is a row", lineNumber-1)
	case ambiguity == Totals:
		refusal = newProblem(lineNumber, "it looks like a total; delete it, or pass --accept totals if it is a row")
	case next.holdsRows:
		refusal = newProblem(lineNumber, "a quoted cell spans lines that look like rows; close or remove a stray quote, "+
			"or pass --accept multiline if they are its text")
	default:
		return r.convertCells(cells, lineNumber)
	}
	return row{problems: []problem{refusal.withCell(strings.Join(cells, string(r.header.delimiter)))}, isLast: ambiguity == Headers}
}

func (r *csvReader) describeMalformed(malformed *csv.ParseError) problem {
	start, end := r.lineOffset+malformed.StartLine, r.lineOffset+malformed.Line
	if end > start {
		return newProblem(start, "a quoted cell is not closed correctly, so the lines up to %d were not checked", end)
	}
	return newProblem(start, "%v; put a cell that has quotes in quotes, and double those inside", malformed.Err)
}

// convertCells requires exactly one cell per column. With fewer the file may be cut off, and with
// more an unquoted delimiter may have moved cells to the wrong fields.
func (r *csvReader) convertCells(cells []string, lineNumber int) row {
	if len(cells) != len(r.formats) {
		hint := "it may be cut off"
		if len(cells) > len(r.formats) {
			hint = fmt.Sprintf("put a cell that contains %q in quotes", r.header.delimiter)
		}
		return row{problems: []problem{newProblem(lineNumber, "the row has %s, but the header has %d; %s",
			english.Plural(len(cells), "cell", ""), len(r.formats), hint)}}
	}
	converted := row{lineNumber: lineNumber, fields: make([]value.Value, len(r.source.table.Columns)), isIncomplete: r.lacksColumn}
	for position, cell := range cells {
		var err error
		switch format := r.formats[position]; {
		case !utf8.ValidString(cell):
			err = r.source.newEncodingError()
		case format.Column != nil:
			field := &converted.fields[format.ID]
			if *field, err = format.parse(cell, r.parseNumeric); err == nil {
				err = format.checkExactNumbers(cell, *field)
			}
			if err != nil {
				*field, err = value.Value{}, fmt.Errorf("field %q: %w", format.Name, err)
			} else {
				err = r.source.checkField(format.Column, field)
			}
		case r.header.cells[position] == "" && hasContent(cell):
			err = fmt.Errorf("column %d has no heading; name it, or leave it empty", position+1)
		}
		if err != nil {
			converted.problems = append(converted.problems, newProblem(lineNumber, "%v", err).withCell(cell))
		}
	}
	return converted
}

func (r *csvReader) listColumnNames() (names []string) {
	for _, format := range r.formats {
		if format.Column != nil {
			names = append(names, format.Name)
		}
	}
	return names
}

// parseNumeric converts a cell for which cellFormat.isNumeric holds.
func (r *csvReader) parseNumeric(cell string, allowsText bool) (value.Value, error) {
	text := strings.TrimSpace(cell)
	if integer, err := strconv.ParseInt(text, 10, 53); err == nil {
		return value.NewNumber(float64(integer)), nil
	}
	if strings.Contains(text, "E+") && roundedPattern.MatchString(text) && !slices.Contains(r.source.Accepted, Rounded) {
		return value.Value{}, errors.New("it looks like a long number that a spreadsheet has rounded; save the column in a number format, or pass --accept rounded")
	}
	if allowsText {
		return r.parseNumberOrText(cell, text)
	}
	if !strings.ContainsAny(text, ".,") { // so the file need not be searched for its separator
		if number, err := numberFormats["."].parse(text); err == nil {
			return value.NewNumber(number), nil
		}
	}
	found := r.getSeparators()
	if found.decimal == "" && strings.ContainsAny(text, ".,") && isNumber(text) {
		return value.Value{}, found.err
	}
	number, err := numberFormats[cmp.Or(found.decimal, ".")].parse(text)
	return value.NewNumber(number), err
}

// parseNumberOrText takes grouped digits for a number only with --decimal, since they may as well be a list or a code.
func (r *csvReader) parseNumberOrText(cell, text string) (value.Value, error) {
	found := r.getSeparators()
	decimal := found.decimal
	if decimal == "" { // so each such cell must show one, and all the same
		if decimal = findDecimalSeparator(text); decimal == "" || decimal != found.textDecimal {
			return value.Value{}, found.err
		}
	}
	number, err := numberFormats[decimal].parse(text)
	isAmbiguous := err == nil && r.source.DecimalSeparator == "" && strings.ContainsAny(strings.Replace(text, decimal, "", 1), ".,")
	isExportDialect := r.source.DecimalSeparator == "" && r.header.delimiter == ',' && decimal == "."
	switch {
	case (isExportDialect || errors.Is(err, errOtherSeparator)) && !jsontext.Value(text).IsValid():
		return value.NewString(cell), nil
	case isAmbiguous:
		return value.Value{}, fmt.Errorf("it may be text, or a number with grouped digits; put %s before text, or pass --decimal %q", textMarker, decimal)
	}
	return value.NewNumber(number), err
}

// detectSeparators takes --decimal, or else the separator of the file's first unambiguous number; a number that
// contradicts it fails to parse. Without one, a point in a comma-separated file is decimal.
func (r *csvReader) detectSeparators() (found separators) {
	if r.source.DecimalSeparator != "" {
		return separators{decimal: r.source.DecimalSeparator}
	}
	other, err := newCSVReader(r.source)
	if err != nil {
		return separators{err: err}
	}
	hasComma := false
	// An error ends the search, and r reports it when it gets there.
	for next, err := other.readRecord(); err == nil; next, err = other.readRecord() {
		for position, cell := range next.cells[:min(len(next.cells), len(r.formats))] {
			format := r.formats[position]
			if format.Column == nil || !strings.ContainsAny(cell, ".,") || !format.isNumeric(cell) {
				continue
			}
			switch decimal := findDecimalSeparator(strings.TrimSpace(cell)); {
			case format.allowsText(cell):
				found.textDecimal = cmp.Or(found.textDecimal, decimal)
			case decimal != "":
				return separators{decimal: decimal}
			default:
				hasComma = hasComma || strings.Contains(cell, ",")
			}
		}
	}
	if r.header.delimiter == ',' && !hasComma {
		return separators{decimal: "."}
	}
	found.err = errors.New(`no number in the file shows whether the separator is decimal or groups thousands; pass --decimal "." or --decimal ","`)
	return found
}

// lineEndReader prepares the line ends of a file for encoding/csv, which does not take a lone CR
// as one, and drops the CR of a CR LF even inside a quoted cell. A Read ends with its record.
type lineEndReader struct {
	input     *textReader
	lineCount int // as encoding/csv counts them
	delimiter rune
	isQuoted  bool
	isCRDue   bool
	// These are reset for each record. The limit of recordBytes keeps an unclosed quote from loading the whole file.
	recordBytes     int
	hasUnquotedText bool
}

// copyPlainLine returns 0 unless a whole record is buffered, fits in buffer, and has no quote or lone CR. It then does what Read
// would do, but much faster.
func (r *lineEndReader) copyPlainLine(buffer []byte) int {
	available, _ := r.input.Peek(min(len(buffer), r.input.Buffered()))
	line := available[:bytes.IndexByte(available, '\n')+1]
	text := bytes.TrimSuffix(bytes.TrimSuffix(line, []byte("\n")), []byte("\r"))
	if r.isQuoted || r.isCRDue || r.recordBytes > 0 || len(line) == 0 || bytes.IndexByte(text, '"') >= 0 || bytes.IndexByte(text, '\r') >= 0 {
		return 0
	}
	r.recordBytes, r.lineCount, r.hasUnquotedText = len(line), r.lineCount+1, true // which matters only beside a quoted cell
	count, _ := r.input.Discard(copy(buffer, line))
	return count
}

func (r *lineEndReader) Read(buffer []byte) (int, error) {
	if r.recordBytes > maxLineBytes {
		return 0, fmt.Errorf("the next row exceeds the limit of %d bytes; it may have an unclosed quote", maxLineBytes)
	}
	if count := r.copyPlainLine(buffer); count > 0 {
		return count, nil
	}
	for count := range buffer {
		if r.isCRDue {
			buffer[count], r.isCRDue = '\r', false
			continue
		}
		character, err := r.input.ReadByte()
		if err != nil {
			return count, err
		}
		switch r.recordBytes++; rune(character) {
		case '"':
			r.isQuoted = !r.isQuoted
		case '\r':
			next, _ := r.input.Peek(1) // the next ReadByte repeats an error
			if isCRLF := string(next) == "\n"; isCRLF {
				r.isCRDue = r.isQuoted
			} else if !r.isQuoted {
				character = '\n'
			}
		case '\n', r.delimiter:
		default:
			r.hasUnquotedText = r.hasUnquotedText || !r.isQuoted
		}
		if character == '\n' {
			r.lineCount++
		}
		if buffer[count] = character; character == '\n' && !r.isQuoted || r.recordBytes > maxLineBytes {
			return count + 1, nil
		}
	}
	return len(buffer), nil
}

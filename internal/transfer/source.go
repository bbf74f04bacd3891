// Package transfer imports and exports table rows as JSON Lines and CSV files. It is the client of
// package bulk.
package transfer

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/readset/readset/internal/server/bulk"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
)

// Format is a file format.
type Format string

// The file formats.
const (
	JSONLines Format = "jsonl"
	CSV       Format = "csv"
)

// ChooseFormat returns the format called name or, without a name, that of the path's extension.
// It returns "" if neither says.
func ChooseFormat(name, path string) (Format, error) {
	if name != "" && Format(name) != JSONLines && Format(name) != CSV {
		return "", fmt.Errorf("--format must be jsonl or csv, got %q", name)
	}
	if name == "" {
		name = strings.TrimPrefix(strings.ToLower(filepath.Ext(path)), ".")
	}
	return map[string]Format{"jsonl": JSONLines, "ndjson": JSONLines, "json": JSONLines, "csv": CSV, "tsv": CSV}[name], nil
}

// Source is a file to import. It is read several times.
type Source struct {
	Name      string // for messages
	TableName string
	Content   *io.SectionReader
	// ModificationTime and Content determine the generated keys, so repeating an import adds no rows.
	ModificationTime time.Time
	Format           Format   // if empty, a file that starts with "{" is JSON Lines
	Encoding         string   // if empty, UTF-8; a byte order mark takes precedence
	DecimalSeparator string   // if empty, that which the file's numbers show
	IgnoredColumns   []string // headings of CSV columns to leave out

	table *schema.Table
}

// rowReader returns rows by column id, and io.EOF after the last.
type rowReader interface {
	readRow() (fields []value.Value, lineNumber int, err error)
}

type lineError struct {
	lineNumber int
	cause      error
}

func (e *lineError) Error() string { return fmt.Sprintf("line %d: %v", e.lineNumber, e.cause) }

var errNotUTF8 = errors.New("the text is not UTF-8; save the file as UTF-8, or name its encoding, as in --encoding windows-1252")

// compileTable assigns column ids in declaration order, with none unused.
func compileTable(definition *schema.TableDefinition) *schema.Table {
	return schema.Compile(schema.Layout{}.Evolve(schema.Definition{Tables: []schema.TableDefinition{*definition}}), nil).Tables[0]
}

func (s *Source) openBytes() io.Reader { return io.NewSectionReader(s.Content, 0, s.Content.Size()) }

func (s *Source) openText() (*bufio.Reader, error) {
	var decoder transform.Transformer = transform.Nop // leaves invalid UTF-8 to be reported
	if s.Encoding != "" {
		named, err := htmlindex.Get(s.Encoding)
		if err != nil {
			return nil, fmt.Errorf("--encoding %q: %w", s.Encoding, err)
		}
		if named != unicode.UTF8 {
			decoder = named.NewDecoder()
		}
	}
	return bufio.NewReaderSize(transform.NewReader(s.openBytes(), unicode.BOMOverride(decoder)), maxHeaderBytes), nil
}

func (s *Source) openRows() (rowReader, error) {
	if _, exists := numberFormats[s.DecimalSeparator]; !exists && s.DecimalSeparator != "" {
		return nil, fmt.Errorf(`--decimal must be "." or ",", got %q`, s.DecimalSeparator)
	}
	input, err := s.openText()
	if err != nil {
		return nil, err
	}
	start, _ := input.Peek(1024) // the next read repeats an error
	switch start = bytes.TrimSpace(start); {
	case bytes.HasPrefix(start, []byte("PK\x03\x04")) || bytes.HasPrefix(start, []byte("\x1f\x8b")):
		return nil, errors.New("the file is a workbook or an archive; save or extract it as CSV or JSON Lines")
	case s.Format == CSV || s.Format == "" && len(start) > 0 && start[0] != '{':
		return newCSVReader(s)
	case bytes.HasPrefix(start, []byte("[")):
		return nil, errors.New("the file is a JSON array; JSON Lines has one object per line, as `jq -c '.[]'` writes it")
	}
	lines := bufio.NewScanner(input)
	lines.Buffer(nil, bulk.MaxImportBytes)
	return &jsonReader{lines: lines, table: s.table}, nil
}

type jsonReader struct {
	lines      *bufio.Scanner
	table      *schema.Table
	lineNumber int
}

func (r *jsonReader) readRow() (fields []value.Value, lineNumber int, err error) {
	for r.lines.Scan() {
		r.lineNumber++
		line := bytes.TrimSpace(r.lines.Bytes())
		if len(line) == 0 {
			continue
		}
		if fields, err = r.table.ParseFields(line); !utf8.Valid(line) {
			err = errNotUTF8
		}
		if err != nil {
			return nil, 0, &lineError{r.lineNumber, err}
		}
		for id, field := range fields {
			if column := &r.table.Columns[id]; field.Kind == value.Null && column.IsOptional && !column.Kinds.Has(value.Null) {
				fields[id] = value.Value{} // as other databases export a field that is not set
			}
		}
		return fields, r.lineNumber, nil
	}
	switch err := r.lines.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return nil, 0, &lineError{r.lineNumber + 1, fmt.Errorf("the line exceeds the limit of %d bytes", bulk.MaxImportBytes)}
	case err != nil:
		return nil, 0, err
	}
	return nil, 0, io.EOF
}

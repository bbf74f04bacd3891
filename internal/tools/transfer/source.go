// Package transfer imports and exports table rows as JSON Lines and CSV files. It is the client of
// package bulk.
package transfer

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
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
	// ModificationTime and Content determine the generated keys, so repeating an import adds no rows. See bulk.File.
	ModificationTime time.Time
	Format           Format      // if empty, a file that starts with "{" is JSON Lines
	Encoding         string      // if empty, UTF-8; a byte order mark takes precedence
	DecimalSeparator string      // if empty, that which the file's numbers show
	IgnoredColumns   []string    // headings of CSV columns, or names of JSON members, to leave out
	SkippedLineCount int         // of lines above the CSV header that are not checked
	Accepted         []Ambiguity // records of these kinds are rows

	table              *schema.Table
	mode               bulk.Mode
	run                bulk.Run
	contentDigest      []byte
	discardedTimestamp kv.Timestamp // see bulk.StartRequest
	isSuperseded       bool         // another command has imported into the table since run was interrupted
}

// maxLineBytes limits a row in a file, and as JSON. It leaves room for the rest of a request.
const maxLineBytes = bulk.MaxImportBytes - 2*batchBytes

// compileTable assigns column ids in declaration order, with none unused.
func compileTable(definition *schema.TableDefinition) *schema.Table {
	return schema.Compile(schema.Layout{}.Evolve(schema.Definition{Tables: []schema.TableDefinition{*definition}}), nil).Tables[0]
}

func (s *Source) openBytes(offset int64) *io.SectionReader {
	return io.NewSectionReader(s.Content, offset, s.Content.Size()-offset)
}

// describeRun sets s.run.
func (s *Source) describeRun(declared *schema.TableDefinition) error {
	hash := sha256.New()
	_, err := io.Copy(hash, s.openBytes(0))
	s.contentDigest = hash.Sum(nil)
	fmt.Fprintf(hash, "%x %q %q %q %q %d", s.contentDigest, s.mode, s.Encoding, s.DecimalSeparator, s.IgnoredColumns, s.SkippedLineCount)
	s.run = bulk.Run{Table: s.TableName, PrimaryKey: declared.PrimaryKey, Digest: hash.Sum(nil), KeyTime: s.ModificationTime}
	return err
}

// describeFile requires an earlier call of describeRun.
func (s *Source) describeFile() bulk.File {
	return bulk.File{ContentDigest: [sha256.Size]byte(s.contentDigest), ModificationTime: s.ModificationTime}
}

// checkOptions returns an error that names the first invalid flag.
func (s *Source) checkOptions() error {
	if _, exists := numberFormats[s.DecimalSeparator]; !exists && s.DecimalSeparator != "" {
		return fmt.Errorf(`--decimal must be "." or ",", got %q`, s.DecimalSeparator)
	}
	if s.SkippedLineCount < 0 {
		return fmt.Errorf("--skip-lines must not be negative, got %d", s.SkippedLineCount)
	}
	for _, accepted := range s.Accepted {
		if !slices.Contains(ambiguities, accepted) {
			return fmt.Errorf("--accept must be one of %v, got %q", ambiguities, accepted)
		}
	}
	return nil
}

func (s *Source) openRows() (rowReader, error) {
	input, err := s.openText(0)
	if err != nil {
		return nil, err
	}
	start, _ := input.Peek(1024) // the next read repeats an error
	firstLine, _, _ := bytes.Cut(start, []byte("\n"))
	switch start = bytes.TrimSpace(start); {
	case bytes.HasPrefix(start, []byte("PK\x03\x04")) || bytes.HasPrefix(start, []byte("\x1f\x8b")):
		return nil, errors.New("the file is a workbook or an archive; save or extract it as CSV or JSON Lines")
	case bytes.IndexByte(firstLine, 0) >= 0:
		return nil, errors.New("the first line has NUL bytes; if the file is UTF-16, pass --encoding utf-16le or utf-16be")
	case s.Format == CSV || s.Format == "" && len(start) > 0 && start[0] != '{':
		reader, err := newCSVReader(s)
		if err != nil {
			return nil, err
		}
		reader.headerProblems = append(reader.headerProblems, reader.checkTitle()...)
		return reader, nil
	case bytes.HasPrefix(start, []byte("[")):
		return nil, errors.New("the file is a JSON array; JSON Lines has one object per line, as `jq -c '.[]'` writes it")
	}
	return newJSONReader(s, input, textPosition{}), nil
}

// findIgnored returns the entry of IgnoredColumns that is name, or else one that differs from it only in case, or "".
func (s *Source) findIgnored(name string) (found string) {
	for _, ignored := range s.IgnoredColumns {
		if found != name && strings.EqualFold(ignored, name) {
			found = ignored
		}
	}
	return found
}

// isIgnored disregards case only if name is that of no column, so that ignoring "Note" does not drop the field "note".
func (s *Source) isIgnored(name string, column *schema.Column) bool {
	return slices.Contains(s.IgnoredColumns, name) || column == nil && s.findIgnored(name) != ""
}

// isRequired reports whether each row of the file needs a value for the column. A merge needs only
// the primary key, but cannot match a row by one that it would generate.
func (s *Source) isRequired(column *schema.Column) bool {
	if s.mode == bulk.Merge {
		return slices.Contains(s.table.Primary.Columns, column)
	}
	return !column.IsOptional && column.Name != schema.GeneratedKeyField
}

// checkField checks a field that a row gives, and lets it leave the key to be generated.
func (s *Source) checkField(column *schema.Column, field *value.Value) error {
	if column.Name == schema.GeneratedKeyField && field.Kind == value.Absent && !s.isRequired(column) {
		return nil
	}
	return column.Check(field)
}

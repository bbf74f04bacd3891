package transfer

import (
	"bufio"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/bulk"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
)

// Exporter writes tables as of one snapshot.
type Exporter struct {
	Send   SendRequest
	Format Format
	// HasByteOrderMark starts a CSV file with the mark by which Excel recognizes UTF-8.
	HasByteOrderMark bool
	// IsSalvage omits the transactions whose outcome only an unavailable region knows. Otherwise they fail the export.
	IsSalvage bool
	// Time is a past time in a form of kv.ParseTime, or empty for now.
	Time string
	// OpenOutput returns the destination of a table.
	OpenOutput func(tableName string) (io.Writer, error)
	// Report is called every batchRowCount rows.
	Report func(Progress)
}

// ExportSummary describes a complete export.
type ExportSummary struct {
	Timestamp            kv.Timestamp
	TableCount, RowCount int
	RowsInDoubt          []string // see bulk.ExportEvent.RowInDoubt
}

// Export writes the tables, or all tables if none is named. After an error the outputs are partial.
func (e *Exporter) Export(ctx context.Context, tableNames []string) (summary ExportSummary, err error) {
	parameters := url.Values{"table": tableNames, "salvage": {strconv.FormatBool(e.IsSalvage)}}
	path := bulk.ExportPath
	if e.Time != "" {
		path, parameters["at"] = bulk.PastExportPath, []string{e.Time}
	}
	body, err := e.Send(ctx, http.MethodGet, path+"?"+parameters.Encode(), nil)
	if err != nil {
		return summary, err
	}
	defer body.Close()
	var output *tableWriter
	for lines := bufio.NewReaderSize(body, 1<<16); summary.Timestamp == 0; {
		line, err := lines.ReadBytes('\n')
		if err != nil {
			return summary, fmt.Errorf("the connection ended before the export did: %w", err)
		}
		if line[0] == '{' && output != nil {
			if err := output.writeRow(line); err != nil {
				return summary, err
			}
			if summary.RowCount++; summary.RowCount%batchRowCount == 0 {
				e.Report(Progress{Phase: "Exporting", Name: output.table.Name, RowCount: summary.RowCount})
			}
			continue
		}
		var events [1]bulk.ExportEvent
		if err = json.Unmarshal(line, &events); err == nil && output != nil {
			err = output.flush()
		}
		switch event := events[0]; {
		case err != nil:
		case event.Table != nil:
			output, err = e.openTable(event.Table)
			summary.TableCount++
		case event.RowInDoubt != "":
			summary.RowsInDoubt = append(summary.RowsInDoubt, event.RowInDoubt)
		case event.Timestamp == 0:
			err = errors.New(event.Error)
		default:
			summary.Timestamp = event.Timestamp
		}
		if err != nil {
			return summary, err
		}
	}
	return summary, nil
}

type tableWriter struct {
	table  *schema.Table
	output *bufio.Writer
	csv    *csvWriter // nil for JSON Lines
}

func (e *Exporter) openTable(definition *schema.TableDefinition) (*tableWriter, error) {
	destination, err := e.OpenOutput(definition.Name)
	if err != nil {
		return nil, err
	}
	w := &tableWriter{table: compileTable(definition), output: bufio.NewWriterSize(destination, 1<<16)}
	if e.Format != CSV {
		return w, nil
	}
	if e.HasByteOrderMark {
		_, _ = w.output.WriteRune('\ufeff') // Flush reports an error
	}
	names := listFieldNames(w.table)
	shape := newRecordShape(',', names, names)
	w.csv = &csvWriter{output: w.output, records: csv.NewWriter(w.output), shape: shape, formats: newCellFormats(w.table, listColumns(w.table), shape)}
	return w, w.csv.records.Write(names)
}

func (w *tableWriter) writeRow(line []byte) error {
	if w.csv == nil {
		_, err := w.output.Write(line)
		return err
	}
	fields, err := w.table.ParseFields(line)
	if err != nil {
		return err
	}
	return w.csv.writeRow(fields)
}

func (w *tableWriter) flush() error {
	if w.csv != nil {
		w.csv.records.Flush()
	}
	return w.output.Flush()
}

// csvWriter writes rows that csvReader reads back exactly.
type csvWriter struct {
	output  io.Writer
	records *csv.Writer
	shape   *recordShape
	formats []cellFormat // by column id
}

func (w *csvWriter) writeRow(fields []value.Value) error {
	cells := make([]string, len(w.formats))
	for id, format := range w.formats {
		cells[id] = format.format(fields[id])
	}
	isMultiline := w.shape.isMultiline(cells, false)
	if isMultiline || w.shape.findAmbiguity(cells, nil) != "" {
		for id, format := range w.formats {
			if fields[id].Kind == value.String && format.isSuspect(fields[id].Text) {
				cells[id] = textMarker + fields[id].Text
			}
		}
	}
	if !isMultiline {
		return w.records.Write(cells)
	}
	for id, cell := range cells { // csv.Writer cannot be made to quote every cell
		cells[id] = `"` + strings.ReplaceAll(cell, `"`, `""`) + `"`
	}
	w.records.Flush()
	_, err := fmt.Fprintln(w.output, strings.Join(cells, ","))
	return err
}

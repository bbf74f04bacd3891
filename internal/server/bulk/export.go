package bulk

import (
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/server/schema"
)

// writeTimeout ends the export, and the protection of its snapshot, of a client that stops reading.
const writeTimeout = 10 * time.Minute

// ExportEvent has one field set. The last event of a complete export has Timestamp.
type ExportEvent struct {
	Table     *schema.TableDefinition `json:"table,omitempty"` // its rows follow
	Error     string                  `json:"error,omitempty"`
	Timestamp kv.Timestamp            `json:"timestamp,omitempty"`
}

// snapshotProtector is a kv.Store that collects garbage, and can be asked to wait.
type snapshotProtector interface {
	ProtectSnapshot(timestamp kv.Timestamp, timeout time.Duration) (release func(), err error)
}

func (s *Service) serveExport(writer http.ResponseWriter, request *http.Request) error {
	at, current, err := s.getFreshSchema()
	if err != nil {
		return err
	}
	names := request.URL.Query()["table"]
	for _, name := range names {
		if _, err := findTable(current, name); err != nil {
			return err
		}
	}
	if protector, ok := s.Store.(snapshotProtector); ok {
		release, err := protector.ProtectSnapshot(at.Timestamp, storageTimeout)
		if err != nil {
			return err
		}
		defer release()
	}
	writer.Header().Set("Content-Type", "application/jsonl")
	last := ExportEvent{Timestamp: at.Timestamp}
	for position, exported := range current.Tables {
		if len(names) > 0 && !slices.Contains(names, exported.Name) {
			continue
		}
		err := json.NewEncoder(writer).Encode([]ExportEvent{{Table: &current.Definition.Tables[position]}})
		if err == nil {
			err = s.writeRows(writer, at, exported)
		}
		if err != nil {
			last = ExportEvent{Error: err.Error()}
			break
		}
	}
	_ = json.NewEncoder(writer).Encode([]ExportEvent{last}) // a client that misses it reports the failure
	return nil
}

// writeRows reads past the cache, which an export would only flush.
func (s *Service) writeRows(writer http.ResponseWriter, at kv.Stamp, exported *schema.Table) error {
	var lines []byte
	for span := exported.Primary.GetSpan(); span.Start != nil; {
		results, err := s.Store.Read(at, []kv.ReadRange{{Span: span}}, storageTimeout)
		if err != nil {
			return err
		}
		lines = lines[:0]
		for _, row := range results[0].Pairs {
			if lines, err = exported.AppendRowJSON(lines, row.Value); err != nil {
				return err
			}
			lines = append(lines, '\n')
		}
		if err := http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
			return err
		}
		if _, err := writer.Write(lines); err != nil {
			return err
		}
		span.Start = results[0].ResumeKey
	}
	return nil
}

// Package bulk serves the admin endpoints behind `readset import`, `export` and `changes`. They speak
// only JSON Lines; package transfer converts users' files.
package bulk

import (
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/admin"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/fold"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/mutation"
	"github.com/readset/readset/internal/server/schema"
)

// The paths of the endpoints.
const (
	// SchemaPath answers a GET with the current schema.Definition.
	SchemaPath = "/admin/schema"
	// ImportPath takes a POST of an ImportRequest and rows, and answers with an ImportResult. A request
	// is one transaction, and is safe to repeat. The path has a version, since a client of another
	// would overlook refusals.
	ImportPath = "/admin/v3/import"
	// StartPath takes a POST of a StartRequest, and answers with a Run.
	StartPath = ImportPath + "/start"
	// SpreadPath takes a POST of a SpreadRequest and a sample of rows, and splits regions for all rows.
	SpreadPath = ImportPath + "/spread"
	// FinishPath takes a POST of an array of runs whose rows are all written.
	FinishPath = ImportPath + "/finish"
	// ExportPath answers a GET with the rows of each table parameter, or of all tables, at one
	// snapshot. Each line is a row, or an array that holds one ExportEvent.
	ExportPath = "/admin/export"
	// PastExportPath is ExportPath for the time in the parameter at, which a server of an earlier release would ignore.
	PastExportPath = ExportPath + "/past"
	// ChangesPath answers a GET with the transactions that change the tables in the parameter table, or any table, after the
	// time in the parameter from. Each line is a ChangeLine, and the response does not end by itself.
	ChangesPath = "/admin/changes"
)

const storageTimeout = 30 * time.Second

// Service serves the endpoints.
type Service struct {
	Store      kv.Store
	Transactor *mutation.Transactor
	Catalog    *catalog.Catalog
	Folder     *fold.Folder

	streamCount atomic.Int64 // of change streams
}

// foldBacklog precedes a batch of writes to a table. That batch reports any error.
func (s *Service) foldBacklog(tableName string) {
	at := s.Store.GetNewestStamp()
	current, err := s.Catalog.GetSchema(at)
	if err != nil {
		return
	}
	if target, err := current.FindTable(tableName); err == nil {
		s.Folder.FoldBacklog(target.ListMaintainedIndexes(), at.CatalogVersion)
	}
}

// ListEndpoints returns the endpoints at the paths of this package.
func (s *Service) ListEndpoints() []admin.Endpoint {
	serveExport := func(request admin.Request) (any, error) {
		return nil, s.serveExport(request.Writer, request.Parameters)
	}
	return []admin.Endpoint{
		{Pattern: "GET " + SchemaPath, Serve: s.serveSchema},
		{Pattern: "POST " + ImportPath, MaxBodyBytes: MaxImportBytes, Serve: s.serveImport},
		{Pattern: "POST " + StartPath, MaxBodyBytes: MaxImportBytes, Serve: s.serveStart},
		{Pattern: "POST " + SpreadPath, MaxBodyBytes: MaxImportBytes, Serve: s.serveSpread},
		{Pattern: "POST " + FinishPath, MaxBodyBytes: MaxImportBytes, Serve: s.serveFinish},
		{Pattern: "GET " + ExportPath, Serve: serveExport},
		{Pattern: "GET " + ChangesPath, Serve: s.serveChanges},
		{Pattern: "GET " + PastExportPath, Serve: serveExport},
	}
}

func (s *Service) serveSchema(admin.Request) (any, error) {
	_, current, err := s.getFreshSchema()
	if err != nil {
		return nil, err
	}
	return current.Definition, nil
}

func (s *Service) getFreshSchema() (kv.Stamp, *schema.Schema, error) {
	at, err := s.Store.GetFreshStamp(storageTimeout)
	if err != nil {
		return at, nil, err
	}
	current, err := s.Catalog.GetSchema(at)
	return at, current, err
}

func findTable(current *schema.Schema, name string) (*schema.Table, error) {
	found, err := current.FindTable(name)
	if err != nil {
		return nil, function.NewError(errorcode.NotFound, "the schema has no table %q", name)
	}
	return found, nil
}

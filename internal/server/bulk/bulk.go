// Package bulk serves the admin endpoints behind `readset import` and `readset export`. They speak
// only JSON Lines; package transfer converts users' files.
package bulk

import (
	"net/http"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/gateway"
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
	// FinishPath takes a POST of an array of runs whose rows are all written.
	FinishPath = ImportPath + "/finish"
	// ExportPath answers a GET with the rows of each table parameter, or of all tables, at one
	// snapshot. Each line is a row, or an array that holds one ExportEvent.
	ExportPath = "/admin/export"
)

const storageTimeout = 30 * time.Second

// Service serves the endpoints.
type Service struct {
	Store      kv.Store
	Transactor *mutation.Transactor
	Catalog    *catalog.Catalog
}

// AddRoutes registers the endpoints behind the admin credential.
func (s *Service) AddRoutes(routes *gateway.Gateway) {
	for pattern, serve := range map[string]func(http.ResponseWriter, *http.Request) error{
		"GET " + SchemaPath:  s.serveSchema,
		"POST " + ImportPath: s.serveImport,
		"POST " + StartPath:  s.serveStart,
		"POST " + FinishPath: s.serveFinish,
		"GET " + ExportPath:  s.serveExport,
	} {
		routes.HandleAdmin(pattern, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if err := serve(writer, request); err != nil {
				gateway.WriteError(writer, function.ToStorageError(err), true) // every request here is safe to repeat
			}
		}))
	}
}

func (s *Service) serveSchema(writer http.ResponseWriter, _ *http.Request) error {
	_, current, err := s.getFreshSchema()
	if err == nil {
		gateway.WriteJSON(writer, current.Definition)
	}
	return err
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

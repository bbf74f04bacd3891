// Package dashboard is the admin's web page. The page itself holds no data and needs no credential,
// because a browser cannot send one when it navigates. Everything that it shows comes from routes
// and functions that only the admin may call.
package dashboard

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/readset/readset/internal/health"
	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/gateway"
	"github.com/readset/readset/internal/server/scheduler"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/wire"
)

// Path is where the page is served.
const Path = "/dashboard/"

const (
	storageTimeout     = 2 * time.Second
	regionPageSize     = 50
	hottestRegionCount = 10
	maxHolderCount     = 20
	maxArgumentRunes   = 200
)

// Config holds what a Dashboard reports on.
type Config struct {
	Store     kv.Store
	Catalog   *catalog.Catalog
	Scheduler *scheduler.Scheduler
	// Metrics holds those of the scheduler and the gateway. It is gathered every second.
	Metrics prometheus.Gatherer
}

// statusSource is the part of a storage client that describes nodes and regions.
type statusSource interface {
	GetStatus(timeout time.Duration) (*wire.Status, error)
}

// Dashboard serves the page and its reports.
type Dashboard struct {
	config  Config
	history history
}

// New adds the dashboard's routes to routes. The caller runs RecordHistory.
func New(config Config, routes *gateway.Gateway) *Dashboard {
	d := &Dashboard{config: config}
	routes.HandlePublic("GET "+Path, http.HandlerFunc(serveAsset))
	for name, build := range map[string]func(*http.Request) (any, error){
		"overview": d.buildOverview, "storage": d.buildStorageReport, "queries": d.buildQueryReport, "app": d.buildAppReport,
	} {
		routes.HandleAdmin("GET /admin/dashboard/"+name, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if report, err := build(request); err != nil {
				gateway.WriteError(writer, err, true)
			} else {
				gateway.WriteJSON(writer, report)
			}
		}))
	}
	return d
}

// The types of web/reports.ts mirror the reports below.

func (d *Dashboard) buildOverview(*http.Request) (any, error) {
	return struct {
		scheduler.Summary
		Samples []sample `json:"samples"`
	}{d.config.Scheduler.GetSummary(), d.history.listSamples()}, nil
}

type region struct {
	health.Region
	Start string `json:"start"`
}

type storageReport struct {
	*health.Cluster
	RegionPageSize int      `json:"regionPageSize"`
	Regions        []region `json:"regions"` // one page
	HottestRegions []region `json:"hottestRegions"`
}

func (d *Dashboard) buildStorageReport(request *http.Request) (any, error) {
	source, ok := d.config.Store.(statusSource)
	if !ok {
		return nil, function.NewError(function.CodeNotFound, "this server's store has no nodes")
	}
	status, err := source.GetStatus(storageTimeout)
	if err != nil {
		return nil, function.NewError(function.CodeUnavailable, "the leader of the system region does not answer: %v", err)
	}
	report := storageReport{Cluster: health.Assess(status), RegionPageSize: regionPageSize}
	report.FrontierHolders = report.FrontierHolders[:min(len(report.FrontierHolders), maxHolderCount)]
	keys := d.newKeyDescriber()
	describeRegions := func(indexes []int, count int) (described []region) {
		for _, index := range indexes[:min(len(indexes), count)] {
			described = append(described, region{report.Cluster.Regions[index], keys.describeRegionStart(status.Regions[index].Region)})
		}
		return described
	}
	indexes := make([]int, len(status.Regions))
	for index := range indexes {
		indexes[index] = index
	}
	offset, _ := strconv.Atoi(request.URL.Query().Get("regionOffset")) // the default is the first page
	report.Regions = describeRegions(indexes[max(0, min(offset, len(indexes))):], regionPageSize)
	slices.SortStableFunc(indexes, func(a, b int) int {
		return cmp.Compare(status.Regions[b].WritesPerSecond, status.Regions[a].WritesPerSecond)
	})
	report.HottestRegions = describeRegions(indexes, hottestRegionCount)
	return report, nil
}

type query struct {
	scheduler.QueryStatistics
	LastChange *change `json:"lastChange"`
}

type change struct {
	Timestamp kv.Timestamp `json:"timestamp"`
	Key       string       `json:"key"`      // empty after a feed reset
	Interval  string       `json:"interval"` // empty if the query no longer reads Key
}

type hotKey struct {
	scheduler.KeyStatistics
	Key string `json:"key"`
}

type queryReport struct {
	Functions []scheduler.FunctionStatistics `json:"functions"`
	Queries   []query                        `json:"queries"`
	Keys      []hotKey                       `json:"keys"`
}

func (d *Dashboard) buildQueryReport(*http.Request) (any, error) {
	statistics, keys := d.config.Scheduler.GetStatistics(), d.newKeyDescriber()
	report := queryReport{Functions: statistics.Functions}
	for _, source := range statistics.CostliestQueries {
		described := query{QueryStatistics: source}
		described.Arguments = truncateText(source.Arguments, maxArgumentRunes)
		if last := source.LastChange; last != nil {
			described.LastChange = &change{last.Timestamp, keys.describeKey(last.Key), keys.describeInterval(last.Interval)}
		}
		report.Queries = append(report.Queries, described)
	}
	for _, source := range statistics.HottestKeys {
		report.Keys = append(report.Keys, hotKey{source, keys.describeKey(source.Key)})
	}
	return report, nil
}

type appReport struct {
	Tables    []tableDescription    `json:"tables"`
	Functions []functionDescription `json:"functions"`
}

type tableDescription struct {
	Name    string             `json:"name"`
	Fields  []fieldDescription `json:"fields"`
	Indexes []indexDescription `json:"indexes"` // the primary index first
}

type fieldDescription struct {
	Name       string      `json:"name"`
	Type       schema.Type `json:"type"`
	IsOptional bool        `json:"optional"`
}

type indexDescription struct {
	Name   string   `json:"name"`
	Fields []string `json:"fields"`
}

type functionDescription struct {
	Name       string             `json:"name"`
	Kind       string             `json:"kind"`
	IsInternal bool               `json:"internal"`
	Arguments  []fieldDescription `json:"arguments"`
}

func (d *Dashboard) buildAppReport(*http.Request) (any, error) {
	at, err := d.config.Store.GetFreshStamp(storageTimeout)
	if err != nil {
		return nil, function.NewError(function.CodeUnavailable, "%v", err)
	}
	tables, err := d.config.Catalog.GetSchema(at)
	if err != nil {
		return nil, err
	}
	var report appReport
	for _, table := range tables.Tables {
		report.Tables = append(report.Tables, describeTable(table))
	}
	report.Functions, err = d.describeFunctions(at)
	return report, err
}

func describeTable(table *schema.Table) tableDescription {
	described := tableDescription{Name: table.Name}
	for _, column := range table.Columns {
		if column.Name != "" {
			described.Fields = append(described.Fields, describeField(column.Field))
		}
	}
	for _, index := range listIndexes(table) {
		var fields []string
		for _, column := range index.Columns {
			fields = append(fields, column.Name)
		}
		described.Indexes = append(described.Indexes, indexDescription{index.Name, fields})
	}
	return described
}

func describeField(field schema.Field) fieldDescription {
	return fieldDescription{field.Name, field.Validator.Type, field.IsOptional}
}

func listIndexes(table *schema.Table) []*schema.Index {
	return append([]*schema.Index{table.Primary}, table.Indexes...)
}

func (d *Dashboard) describeFunctions(at kv.Stamp) (functions []functionDescription, err error) {
	names, err := d.config.Catalog.ListFunctions(at)
	if err != nil {
		return nil, err
	}
	program, err := d.config.Catalog.GetProgram(at)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		found, err := program.FindFunction(name)
		if err != nil {
			return nil, err
		}
		described := functionDescription{Name: name, Kind: protocol.GetRequestType(found.Kind()), IsInternal: found.IsInternal()}
		if typed, ok := found.(interface{ GetArgumentValidator() *schema.Validator }); ok {
			for _, field := range typed.GetArgumentValidator().Fields {
				described.Arguments = append(described.Arguments, describeField(field))
			}
		}
		functions = append(functions, described)
	}
	return functions, nil
}

// Package dashboard is the admin's web page. The page itself holds no data and needs no credential,
// because a browser cannot send one when it navigates. Everything that it shows comes from routes
// and functions that only the admin may call.
package dashboard

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/readset/readset/internal/cluster/health"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/gateway"
	"github.com/readset/readset/internal/server/membership"
	"github.com/readset/readset/internal/server/runlog"
	"github.com/readset/readset/internal/server/scheduler"
)

// Path is where the page is served.
const Path = "/dashboard/"

const (
	// storageTimeout lets a report fail before the page gives up on the server, after 3 s.
	storageTimeout     = 1500 * time.Millisecond
	regionPageSize     = 50
	hottestRegionCount = 10
	maxHolderCount     = 20
)

// Config holds what a Dashboard reports on.
type Config struct {
	Name string // identifies the server, also after a restart
	membership.Storage
	Catalog   *catalog.Catalog
	Scheduler *scheduler.Scheduler
	Monitor   *runlog.Monitor
	// Metrics holds those of the scheduler and the gateway. It is gathered every second.
	Metrics prometheus.Gatherer
}

// Dashboard serves the page and its reports.
type Dashboard struct {
	config  Config
	gateway *gateway.Gateway
	table   membership.Table[serverReport]

	mutex                   sync.Mutex
	own                     serverReport
	peers                   peerReports // only exchangeReports writes it, and so reads it without the mutex
	samples                 []sample
	viewTime, queryViewTime time.Time
}

// New adds the dashboard's routes to routes. The caller must call Run.
func New(config Config, routes *gateway.Gateway) *Dashboard {
	d := &Dashboard{config: config, gateway: routes, own: serverReport{Name: config.Name}, peers: peerReports{readTime: time.Now()}}
	d.table = membership.Table[serverReport]{Storage: config.Storage, Prefix: reportPrefix, Name: config.Name}
	routes.HandlePublic("GET "+Path, http.HandlerFunc(serveAsset))
	for name, build := range map[string]func(*http.Request) (any, error){
		"overview": d.buildOverview, "storage": d.buildStorageReport, "queries": d.buildQueryReport, "app": d.buildAppReport,
	} {
		routes.HandleAdmin("GET /admin/dashboard/"+name, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if report, err := build(request); err != nil {
				gateway.WriteError(writer, function.ToStorageError(err), true)
			} else {
				gateway.WriteJSON(writer, report)
			}
		}))
	}
	return d
}

// Run samples this server and exchanges reports with the others, until ctx ends.
func (d *Dashboard) Run(ctx context.Context) error {
	sampled := make(chan struct{}, 1)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return d.recordHistory(ctx, sampled) })
	d.exchangeReports(ctx, sampled)
	return tasks.Wait()
}

// The types of web/reports.ts mirror the reports of this package.

type overview struct {
	Servers []serverStatus `json:"servers"`
	// PeerProblem says why no other server has a sample, or is empty.
	PeerProblem string   `json:"peerProblem"`
	Total       sample   `json:"total"` // of the servers that have a sample
	Samples     []sample `json:"samples"`
}

type serverStatus struct {
	Name           string  `json:"name"`
	IsSelf         bool    `json:"self"`
	Sample         *sample `json:"sample"` // nil without a current report
	FrontierHolder string  `json:"frontierHolder"`
	SilenceSeconds float64 `json:"silenceSeconds"`
	// IsSilent means that a report is overdue. An idle server can lack a current one without that.
	IsSilent   bool `json:"silent"`
	IsImpaired bool `json:"impaired"`
}

func (d *Dashboard) buildOverview(*http.Request) (any, error) {
	now := time.Now()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.viewTime = now
	report := overview{PeerProblem: d.describePeerProblem(d.peers), Samples: slices.Clone(d.samples)}
	report.Total = sumReports(now, append(d.peers.listCurrent(now), d.own)...)
	report.Servers = []serverStatus{{
		Name: d.own.Name, IsSelf: true, Sample: new(sumReports(now, d.own)), FrontierHolder: d.own.FrontierHolder, IsImpaired: d.gateway.IsImpaired(),
	}}
	for _, peer := range d.peers.reports {
		status := serverStatus{Name: peer.Name, SilenceSeconds: d.peers.getAge(peer).Seconds(), IsSilent: d.peers.isSilent(peer)}
		if d.peers.isReportCurrent(peer, now) {
			status.Sample, status.FrontierHolder, status.IsImpaired = new(sumReports(now, peer)), peer.FrontierHolder, peer.IsImpaired
		}
		report.Servers = append(report.Servers, status)
	}
	slices.SortFunc(report.Servers, func(a, b serverStatus) int { return cmp.Compare(a.Name, b.Name) })
	return report, nil
}

// describePeerProblem returns why peers says nothing of the other servers' present state, or "".
func (d *Dashboard) describePeerProblem(peers peerReports) string {
	switch {
	case !peers.isCurrent(time.Now()):
		return "The reports of other servers cannot be read from storage."
	case !membership.CanStoreRecords(d.config.Store.GetNewestStamp()):
		return "Servers report to each other only once an app is deployed or restored."
	}
	return ""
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
	source, ok := d.config.Store.(health.Source)
	if !ok {
		return nil, function.NewError(errorcode.NotFound, "this server's store has no nodes")
	}
	cluster, err := health.Inspect(source, storageTimeout)
	if err != nil {
		return nil, function.NewError(errorcode.Unavailable, "%v", err)
	}
	report := storageReport{Cluster: cluster, RegionPageSize: regionPageSize}
	report.FrontierHolders = report.FrontierHolders[:min(len(report.FrontierHolders), maxHolderCount)]
	if len(cluster.Regions) == 0 {
		return report, nil
	}
	keys := d.newKeyDescriber()
	describeRegions := func(regions []health.Region, count int) (described []region) {
		for _, source := range regions[:min(len(regions), count)] {
			described = append(described, region{source, keys.describeRegionStart(source.Start)})
		}
		return described
	}
	offset, _ := strconv.Atoi(request.URL.Query().Get("regionOffset")) // the default is the first page
	report.Regions = describeRegions(cluster.Regions[max(0, min(offset, len(cluster.Regions))):], regionPageSize)
	slices.SortStableFunc(cluster.Regions, func(a, b health.Region) int { return cmp.Compare(b.WritesPerSecond, a.WritesPerSecond) })
	report.HottestRegions = describeRegions(cluster.Regions, hottestRegionCount)
	return report, nil
}

package dashboard

import (
	"context"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/keyspace"
)

// Each server stores a report once per sampleInterval, and reads those
// of the others. See journal/dashboard.md.

const (
	// idleReportInterval applies instead while a server has no work and nobody views a dashboard.
	idleReportInterval = 30 * time.Second
	// maxReportAge is the age above which a server counts as silent, besides idleReportInterval.
	maxReportAge = 3 * sampleInterval
	// reportRetention is how long a silent server stays listed. One that shuts down removes its report.
	reportRetention = 10 * time.Minute
	// viewDuration is how long a page counts as viewed after its last request.
	viewDuration = 5 * time.Second
)

// reportPrefix ends with the version of the format. The server's name follows, and the value is a serverReport.
var reportPrefix = keyspace.ServerReports.NewKey(1)

// serverReport is stored as JSON. Its slices and pointers are never modified.
type serverReport struct {
	Name           string       `json:"name"`
	Timestamp      kv.Timestamp `json:"timestamp"`
	Activity       activity     `json:"activity"`
	PushLatencies  []bucket     `json:"pushLatencies"`
	FrontierHolder string       `json:"frontierHolder"`
	IsIdle         bool         `json:"idle"`               // the next report may take idleReportInterval
	IsViewed       bool         `json:"viewed"`             // the server's dashboard is open
	IsImpaired     bool         `json:"impaired,omitempty"` // see gateway.Gateway.IsImpaired
	// NeedsQueries asks the other servers for Queries, which take a visit to every query to collect.
	NeedsQueries bool         `json:"needsQueries"`
	Queries      *queryReport `json:"queries"`
}

// isCoveredBy reports whether an idle server has nothing to add to its earlier report.
func (r serverReport) isCoveredBy(earlier serverReport) bool {
	earlier.Activity.FrontierLagSeconds = r.Activity.FrontierLagSeconds
	return r.IsIdle && earlier.IsIdle && r.Activity == earlier.Activity && r.IsImpaired == earlier.IsImpaired &&
		r.Timestamp < earlier.Timestamp+kv.Timestamp(idleReportInterval.Microseconds())
}

// peerReports is one read of the reports of the other servers.
type peerReports struct {
	reports   []serverReport
	timestamp kv.Timestamp // ages are measured against it, and so depend on no server's clock
	readTime  time.Time
}

func (p peerReports) isCurrent(now time.Time) bool { return now.Sub(p.readTime) <= maxReportAge }

func (p peerReports) getAge(report serverReport) time.Duration {
	return time.Duration(p.timestamp-min(report.Timestamp, p.timestamp)) * time.Microsecond
}

func (p peerReports) isSilent(report serverReport) bool {
	if report.IsIdle {
		return p.getAge(report) > idleReportInterval+maxReportAge
	}
	return p.getAge(report) > maxReportAge
}

// isReportCurrent is false for an idle server's old report too, since the server may have failed since.
func (p peerReports) isReportCurrent(report serverReport, now time.Time) bool {
	return p.isCurrent(now) && p.getAge(report) <= maxReportAge
}

// listCurrent returns a new slice.
func (p peerReports) listCurrent(now time.Time) []serverReport {
	return slices.DeleteFunc(slices.Clone(p.reports), func(report serverReport) bool { return !p.isReportCurrent(report, now) })
}

// exchangeReports needs no handling of errors: the page shows a report that is old or missing.
func (d *Dashboard) exchangeReports(ctx context.Context, sampled <-chan struct{}) {
	var written serverReport
	for ctx.Err() == nil {
		select {
		case <-sampled:
			if own := d.prepareReport(); !own.isCoveredBy(written) && d.writeReport(own) == nil {
				written = own
			}
			_ = d.readReports(ctx)
		case <-ctx.Done():
		}
	}
	if d.peers.isCurrent(time.Now()) { // otherwise the attempt would only delay the shutdown
		_ = d.table.Write(nil)
	}
}

func (d *Dashboard) prepareReport() serverReport {
	d.mutex.Lock()
	own, peers := d.own, d.peers.listCurrent(time.Now())
	own.IsViewed, own.NeedsQueries = time.Since(d.viewTime) < viewDuration, time.Since(d.queryViewTime) < viewDuration
	d.mutex.Unlock()
	if slices.ContainsFunc(peers, func(peer serverReport) bool { return peer.NeedsQueries }) {
		own.Queries = new(d.collectQueries())
	}
	work := own.Activity
	own.IsImpaired = d.gateway.IsImpaired()
	own.IsIdle = work.MutationsPerSecond+work.RunsPerSecond+work.PushesPerSecond == 0 && work.FrontierLagSeconds < 1 &&
		!slices.ContainsFunc(append(peers, own), func(report serverReport) bool { return report.IsViewed })
	own.Timestamp = d.config.Store.GetNewestStamp().Timestamp
	return own
}

// writeReport also removes the reports that have expired.
func (d *Dashboard) writeReport(own serverReport) error {
	var expiredNames []string
	for _, peer := range d.peers.reports {
		if d.peers.getAge(peer) > reportRetention {
			expiredNames = append(expiredNames, peer.Name)
		}
	}
	return d.table.Write(&own, expiredNames...)
}

func (d *Dashboard) readReports(ctx context.Context) (err error) {
	at := d.config.Store.GetNewestStamp()
	if at.Timestamp == d.peers.timestamp {
		return kv.ErrUnavailable
	}
	peers := peerReports{timestamp: at.Timestamp, readTime: time.Now()}
	peers.reports, err = d.table.ReadOthers(ctx, at)
	if err == nil {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.peers = peers
	}
	return err
}

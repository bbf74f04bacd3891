// Package shapes times uses of the database that the dispatch workload does not have, each at a usual
// size and at ten times that, through both function languages and both transports. Every result is
// checked.
package shapes

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/readset/readset/internal/tools/bench/itemapp"
	"github.com/readset/readset/internal/tools/bench/monitor"
	"github.com/readset/readset/internal/tools/bench/testbed"
	"github.com/readset/readset/internal/tools/localcluster"
)

const trialTimeout = 3 * time.Minute

// LanguageNames lists the values of Options.Languages.
var LanguageNames = []string{"go", "typescript"}

// Options configures a run.
type Options struct {
	Shapes, Languages, Transports []string
	// SizeFactor multiplies every size.
	SizeFactor float64
	// DataDirectory, unless empty, keeps the data and logs of each shape's cluster.
	DataDirectory string
	Logger        *slog.Logger
}

// Measurement is the mean cost of one operation of a step.
type Measurement struct {
	Step          string  `json:"step"`
	Size          int     `json:"size"`
	Ms            float64 `json:"ms"`    // elapsed time, divided by the number of operations
	CPUMs         float64 `json:"cpuMs"` // of all nodes, including what they use when idle
	ReceivedBytes float64 `json:"receivedBytes"`
}

// Row compares a step at its two sizes.
type Row struct {
	Shape     string      `json:"shape"`
	Language  string      `json:"language"`
	Transport string      `json:"transport"`
	Usual     Measurement `json:"usual"`
	Tenfold   Measurement `json:"tenfold"`
}

// Report is the result of a run. A shape that failed has no rows from there on.
type Report struct {
	Rows     []Row    `json:"rows"`
	Failures []string `json:"failures"`
}

// WriteText prints a table.
func (r *Report) WriteText(output io.Writer) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "shape\tstep\tlanguage\ttransport\tsize\tms\tCPU ms\tbytes\t| size\tms\tCPU ms\tbytes")
	for _, row := range r.Rows {
		format := func(m Measurement) string {
			return fmt.Sprintf("%d\t%.2f\t%.2f\t%.0f", m.Size, m.Ms, m.CPUMs, m.ReceivedBytes)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t| %s\n", row.Shape, row.Usual.Step, row.Language, row.Transport, format(row.Usual), format(row.Tenfold))
	}
	_ = table.Flush()
}

// GetFailure returns an error if a shape failed or had a wrong result.
func (r *Report) GetFailure() error {
	if len(r.Failures) == 0 {
		return nil
	}
	return fmt.Errorf("%d shapes failed:\n%s", len(r.Failures), strings.Join(r.Failures, "\n"))
}

func (o *Options) validate() error {
	for _, choice := range []struct {
		kind          string
		chosen, valid []string
	}{{"shape", o.Shapes, ListShapeNames()}, {"language", o.Languages, LanguageNames}, {"transport", o.Transports, TransportNames}} {
		for _, name := range choice.chosen {
			if !slices.Contains(choice.valid, name) {
				return fmt.Errorf("%s %q is not one of %s", choice.kind, name, strings.Join(choice.valid, ", "))
			}
		}
	}
	if !(o.SizeFactor >= 0.01 && o.SizeFactor <= 100) {
		return fmt.Errorf("size factor %v is outside [0.01, 100]", o.SizeFactor)
	}
	return nil
}

// Run runs each shape on a cluster of its own.
func Run(ctx context.Context, options Options) (*Report, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	report := &Report{}
	for _, s := range allShapes {
		if !slices.Contains(options.Shapes, s.name) {
			continue
		}
		options.Logger.Info("running", "shape", s.name)
		if err := runShape(ctx, options, s, report); ctx.Err() != nil {
			return nil, ctx.Err()
		} else if err != nil {
			report.Failures = append(report.Failures, fmt.Sprintf("%s: %v", s.name, err))
		}
	}
	return report, nil
}

func runShape(ctx context.Context, options Options, s shape, report *Report) (err error) {
	directory := filepath.Join(options.DataDirectory, s.name)
	if options.DataDirectory == "" {
		if directory, err = os.MkdirTemp("", "readset-shapes-"); err != nil {
			return err
		}
		defer func() { err = cmp.Or(err, os.RemoveAll(directory)) }()
	} else if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		return fmt.Errorf("data directory %s is not empty", directory)
	}
	cluster, err := startCluster(ctx, directory, s)
	if err != nil {
		return err
	}
	nodes := slices.Concat(cluster.StorageNodes, cluster.Servers)
	defer func() {
		for _, node := range nodes {
			node.Kill() // a graceful stop would only wait for clients to leave
		}
		cluster.Stop()
	}()
	var endpoints []monitor.Endpoint
	for _, node := range nodes {
		endpoints = append(endpoints, monitor.Endpoint{IsStorage: node.Role == localcluster.RoleStorage, URL: node.AdminURL})
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	usage := monitor.Start(ctx, func() []monitor.Endpoint { return endpoints }, cluster.AdminToken)

	usualSize := int(float64(s.usualSize) * options.SizeFactor)
	for _, language := range options.Languages {
		for _, transportName := range options.Transports {
			var measurements [2][]Measurement
			for index, size := range []int{usualSize, 10 * usualSize} {
				t := &trial{language: language, monitor: usage, rows: itemapp.Range{Group: fmt.Sprint(transportName[:1], index), Count: size}}
				if err := t.run(ctx, s, transportName, cluster.GetURLs()); err != nil {
					return fmt.Errorf("%s, %s, size %d: %w", language, transportName, size, err)
				}
				measurements[index] = t.measurements
			}
			for index, usual := range measurements[0] {
				report.Rows = append(report.Rows, Row{s.name, language, transportName, usual, measurements[1][index]})
			}
		}
	}
	return nil
}

// startCluster returns three storage nodes and two servers that serve the functions of both languages.
func startCluster(ctx context.Context, directory string, s shape) (*localcluster.Cluster, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	makeArguments := func(cacheSize string) []string {
		if cacheSize == "" {
			return nil
		}
		return []string{"--cache-size", cacheSize}
	}
	return localcluster.Start(ctx, localcluster.Options{
		DataDirectory: directory, Command: []string{executable, testbed.GoNodeCommand}, StorageNodeCount: 3, ServerCount: 2,
		StorageArguments: makeArguments(s.blockCacheSize), ServerArguments: makeArguments(s.serverCacheSize),
		Deploy: func(ctx context.Context, cluster *localcluster.Cluster) error {
			if err := os.CopyFS(cluster.GetPath("app"), itemapp.GetTypeScriptSources()); err != nil {
				return err
			}
			command := exec.CommandContext(ctx, executable, testbed.GoNodeCommand, "deploy", "--app", cluster.GetPath("app"), "--url", cluster.GetURLs()[0])
			command.Env = append(os.Environ(), "READSET_ADMIN_TOKEN="+cluster.AdminToken)
			if output, err := command.CombinedOutput(); err != nil {
				return fmt.Errorf("readset deploy: %w: %s", err, output)
			}
			return nil
		},
	})
}

func (t *trial) run(ctx context.Context, s shape, transportName string, serverURLs []string) error {
	var cancel context.CancelFunc
	t.ctx, cancel = context.WithTimeout(ctx, trialTimeout)
	defer cancel()
	for _, serverURL := range serverURLs {
		server, err := openTransport(transportName, serverURL, &t.byteCount)
		if err != nil {
			return err
		}
		defer server.Close()
		t.servers = append(t.servers, server)
		// The first call connects, and loads the code.
		if _, err := server.Query(t.ctx, t.language+":sumChain", itemapp.Range{}); err != nil {
			return err
		}
	}
	return s.run(t)
}

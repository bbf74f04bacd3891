package scenario

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/klauspost/cpuid/v2"
	"golang.org/x/sys/unix"

	"github.com/readset/readset/internal/tools/bench/affinity"
	"github.com/readset/readset/internal/tools/bench/checker"
	"github.com/readset/readset/internal/tools/bench/testbed"
)

// Report is the result of a scenario. It is also encoded as JSON.
type Report interface {
	// WriteText writes the report for a person to read.
	WriteText(output io.Writer)
	// GetFailure returns an error if the run broke a promise or missed a bound.
	GetFailure() error
}

// PrintReport writes report as text or as one JSON object, and returns its failure.
func PrintReport(output io.Writer, report Report, isJSON bool) error {
	if !isJSON {
		report.WriteText(output)
	} else if err := json.NewEncoder(output).Encode(report); err != nil {
		return err
	}
	return report.GetFailure()
}

// Milliseconds is a duration in a report. JSON has no infinity, so checker.Infinite is the string "Infinity".
type Milliseconds time.Duration

func (m Milliseconds) String() string {
	if time.Duration(m) == checker.Infinite {
		return "Infinity"
	}
	return strconv.FormatFloat(m.ToFloat(), 'f', 2, 64)
}

// MarshalJSON implements json.Marshaler.
func (m Milliseconds) MarshalJSON() ([]byte, error) {
	if time.Duration(m) == checker.Infinite {
		return []byte(strconv.Quote(m.String())), nil
	}
	return []byte(m.String()), nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (m *Milliseconds) UnmarshalJSON(text []byte) error {
	milliseconds, err := strconv.ParseFloat(strings.Trim(string(text), `"`), 64)
	if *m = Milliseconds(checker.Infinite); !math.IsInf(milliseconds, 1) {
		*m = Milliseconds(math.Round(milliseconds * float64(time.Millisecond)))
	}
	return err
}

// ToFloat returns the number of milliseconds, which may be +Inf.
func (m Milliseconds) ToFloat() float64 {
	if time.Duration(m) == checker.Infinite {
		return math.Inf(1)
	}
	return float64(m) / float64(time.Millisecond)
}

// Latency summarizes a distribution.
type Latency struct {
	Count int64        `json:"count"`
	P50   Milliseconds `json:"p50Ms"`
	P99   Milliseconds `json:"p99Ms"`
	P999  Milliseconds `json:"p999Ms"`
	Max   Milliseconds `json:"maxMs"`
}

func summarize(distribution checker.Distribution) Latency {
	return Latency{
		Count: distribution.Count, Max: Milliseconds(distribution.Max),
		P50:  Milliseconds(distribution.GetPercentile(50)),
		P99:  Milliseconds(distribution.GetPercentile(99)),
		P999: Milliseconds(distribution.GetPercentile(99.9)),
	}
}

func includeAll(checker.Class) bool { return true }

// divide returns a ratio with three decimals, or 0 if divisor is 0.
func divide[A, B int64 | float64](dividend A, divisor B) float64 {
	if divisor == 0 {
		return 0
	}
	return math.Round(float64(dividend)/float64(divisor)*1000) / 1000
}

func toMebibytes[T int64 | float64](byteCount T) int64 { return int64(byteCount) >> 20 }

// Setup describes what was run, and on what.
type Setup struct {
	Scale             float64 `json:"scale"`
	Functions         string  `json:"functions"`
	Queries           string  `json:"queries"`
	MutationTransport string  `json:"mutationTransport,omitempty"`
	Seed              uint64  `json:"seed"`
	SocketCount       int     `json:"socketCount"`
	WorkerCount       int     `json:"workerCount"`
	ServerCount       int     `json:"serverCount"`
	// The storage figures are absent if the run does not know them.
	StorageNodeCount int `json:"storageNodeCount,omitempty"`
	RegionCount      int `json:"regionCount,omitempty"`
	// DataToBlockCacheRatio is the table files of the smallest storage node over its block cache.
	DataToBlockCacheRatio float64 `json:"dataToBlockCacheRatio,omitempty"`
	// Hardware is that of the machine which coordinates the run.
	Hardware string `json:"hardware"`
	affinity.Pinning
}

func (r *run) describeSetup() (setup Setup, err error) {
	var system unix.Sysinfo_t
	if err := unix.Sysinfo(&system); err != nil {
		return setup, fmt.Errorf("sysinfo: %w", err)
	}
	setup = Setup{
		Pinning: r.Pinning, MutationTransport: r.MutationTransport, Scale: r.Scale, Functions: r.Functions, Seed: r.Seed, WorkerCount: r.WorkerCount, ServerCount: len(r.URLs),
		Queries: cmp.Or(r.Queries, QueryStyles[0]), SocketCount: r.SocketCount / r.fleet.DistrictCount * r.fleet.DistrictCount,
		Hardware: fmt.Sprintf("%d cores of %s, %d GiB, %s/%s",
			runtime.NumCPU(), cpuid.CPU.BrandName, system.Totalram*uint64(system.Unit)>>30, runtime.GOOS, runtime.GOARCH),
	}
	if r.regions != nil {
		status, err := r.regions.ReadStatus()
		if err != nil {
			return setup, err
		}
		setup.StorageNodeCount, setup.RegionCount = len(status.LiveAddresses), len(status.Regions)
	}
	if r.cluster != nil {
		setup.DataToBlockCacheRatio = divide(r.cluster.MeasureSmallestTableBytes(), int64(testbed.BlockCacheBytes))
	}
	return setup, nil
}

func (s Setup) writeText(output io.Writer) {
	printLine(output, "scale %g with %s functions and %s queries, seed %d: %d sockets, %d workers, %d subscription servers",
		s.Scale, s.Functions, s.Queries, s.Seed, s.SocketCount, s.WorkerCount, s.ServerCount)
	if s.RegionCount > 0 {
		printLine(output, "%d storage nodes, %d regions (Raft groups)", s.StorageNodeCount, s.RegionCount)
	}
	if s.DataToBlockCacheRatio > 0 {
		printLine(output, "data per node: %.2f times the block cache", s.DataToBlockCacheRatio)
	}
	if len(s.Generator) > 0 {
		printLine(output, "CPUs: %s for the system, %s for the generator", slices.Concat(s.Storage, s.Servers), s.Generator)
	}
	printLine(output, "%s\n", s.Hardware)
}

// Verdict is what the checker found.
type Verdict struct {
	ViolationCount     int64                                `json:"violationCount"`
	Violations         map[checker.Rule]*checker.Violations `json:"violations,omitempty"`
	CheckedResultCount int64                                `json:"checkedResultCount"`
	CheckedReplyCount  int64                                `json:"checkedReplyCount"`
	ClockError         Milliseconds                         `json:"clockErrorMs"`
	// These are as in checker.Findings.
	UnansweredCount    int64            `json:"unansweredCount"`
	UnverifiableCount  int64            `json:"unverifiableCount"`
	InfiniteDeliveries map[string]int64 `json:"infiniteDeliveries,omitempty"`
	// MissedBounds lists each figure that exceeds its required value.
	MissedBounds []string `json:"missedBounds,omitempty"`
}

func summarizeFindings(findings *checker.Findings) Verdict {
	return Verdict{
		ViolationCount: findings.CountViolations(), Violations: findings.Violations,
		CheckedResultCount: findings.CheckedResultCount, CheckedReplyCount: findings.CheckedReplyCount,
		UnansweredCount: findings.UnansweredCount, UnverifiableCount: findings.UnverifiableCount, InfiniteDeliveries: findings.InfiniteDeliveries,
	}
}

func (r *run) makeVerdict(findings *checker.Findings) Verdict {
	verdict := summarizeFindings(findings)
	verdict.ClockError = Milliseconds(r.pool.ClockError)
	if verdict.UnansweredCount > 0 && !r.variant.abandonsBacklog {
		verdict.MissedBounds = []string{fmt.Sprintf("%d mutations had no answer %s after the traffic stopped", verdict.UnansweredCount, r.SettleTimeout)}
	}
	return verdict
}

func (v *Verdict) requireAtMost(name string, actual Milliseconds, bound time.Duration) {
	if time.Duration(actual) > bound {
		v.MissedBounds = append(v.MissedBounds, fmt.Sprintf("%s is %s ms; the bound is %s ms", name, actual, Milliseconds(bound)))
	}
}

// GetFailure implements Report.
func (v *Verdict) GetFailure() error {
	if v.ViolationCount == 0 && len(v.MissedBounds) == 0 {
		return nil
	}
	message := fmt.Sprintf("%d violations and %d missed bounds", v.ViolationCount, len(v.MissedBounds))
	for _, rule := range slices.Sorted(maps.Keys(v.Violations)) {
		message += fmt.Sprintf("; %s: %d", rule, v.Violations[rule].Count)
	}
	return errors.New(message)
}

func (v *Verdict) writeText(output io.Writer) {
	printLine(output, "\nchecked %d results and %d replies (clock error %s ms): %d violations",
		v.CheckedResultCount, v.CheckedReplyCount, v.ClockError, v.ViolationCount)
	for _, rule := range slices.Sorted(maps.Keys(v.Violations)) {
		printLine(output, "%s: %d", rule, v.Violations[rule].Count)
		for _, example := range v.Violations[rule].Examples {
			printLine(output, "  %s", example)
		}
	}
	if v.UnverifiableCount > 0 {
		printLine(output, "unverifiable after an unknown outcome: %d", v.UnverifiableCount)
	}
	for _, cause := range slices.Sorted(maps.Keys(v.InfiniteDeliveries)) {
		printLine(output, "infinite deliveries, %s: %d", cause, v.InfiniteDeliveries[cause])
	}
	for _, missed := range v.MissedBounds {
		printLine(output, "missed: %s", missed)
	}
}

// printLine ignores errors: there is nowhere left to report that the report cannot be written.
func printLine(output io.Writer, format string, arguments ...any) {
	_, _ = fmt.Fprintf(output, format+"\n", arguments...)
}

// writeTable aligns the tab-separated columns that writeRows prints.
func writeTable(output io.Writer, header string, writeRows func(table io.Writer)) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	printLine(table, "%s", header)
	writeRows(table)
	_ = table.Flush()
}

package timetable

import (
	"cmp"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

// stageNames are the histograms of a report: the stages of a commit and its pushes in their order, those of a new subscription, and then totals.
var stageNames = []string{
	"queue", "run", "commit", "lock", "timestamp", "replicate", "resolve", "fetch", "rerun", "write",
	"join", "load", "install", "first_result",
	"mutation_seconds", "commit_to_push_seconds", "round_trip_seconds", networkRoundTrip, timerDelay,
}

// failoverGauges rise on a server, in this order, as it takes the clients of another.
var failoverGauges = []string{"gateway_connections", "gateway_subscriptions", "subscriptions", "subscription_intervals"}

// finishedFraction of its rise counts as the end of a phase on a server, since subscriptions also come and go without a fault.
const finishedFraction = 0.95

// Report writes Markdown tables for the period from start to end. With isFailover, start is the time of a server's fault.
func Report(files fs.FS, start, end time.Time, isFailover bool, output io.Writer) error {
	machines, err := readMachines(files, start, end)
	if err != nil {
		return err
	}
	machinesByRole := map[string][]*machine{}
	for _, m := range machines {
		machinesByRole[m.role] = append(machinesByRole[m.role], m)
	}
	var text strings.Builder
	writeCores(&text, machinesByRole)
	writeStages(&text, machinesByRole)
	if isFailover {
		writeFailover(&text, machines, start)
	}
	_, err = io.WriteString(output, text.String())
	return err
}

func writeRow(text *strings.Builder, cells ...string) {
	fmt.Fprintf(text, "| %s |\n", strings.Join(cells, " | "))
}

func writeHeader(text *strings.Builder, cells ...string) {
	writeRow(text, cells...)
	text.WriteString(strings.Repeat("|---", len(cells)) + "|\n")
}

// ranking is machines in the ascending order of a figure.
type ranking struct {
	machines  []*machine
	getFigure func(*machine) float64
}

// rankMachines omits those whose figure is NaN.
func rankMachines(machines []*machine, getFigure func(*machine) float64) ranking {
	ranked := slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return math.IsNaN(getFigure(m)) })
	slices.SortStableFunc(ranked, func(a, b *machine) int { return cmp.Compare(getFigure(a), getFigure(b)) })
	return ranking{ranked, getFigure}
}

// getMachine returns the last of the given fraction of the machines.
func (r ranking) getMachine(fraction float64) *machine {
	return r.machines[int(math.Ceil(fraction*float64(len(r.machines))))-1]
}

func (r ranking) getQuantile(fraction float64) float64 { return r.getFigure(r.getMachine(fraction)) }

// formatQuantiles returns the figure of half of the machines, of 90% and of all.
func (r ranking) formatQuantiles(format string) string {
	return fmt.Sprintf(strings.Join([]string{format, format, format}, " / "), r.getQuantile(0.5), r.getQuantile(0.9), r.getQuantile(1))
}

// describeLast gives what may have delayed the last machine. getWork is compared with that of the median machine.
func (r ranking) describeLast(getWork func(*machine) float64) string {
	last := r.getMachine(1)
	return fmt.Sprintf("%s: %.1fx the work, %.2f cores stolen, %.2f threads waiting for a core",
		last.name, getWork(last)/rankMachines(r.machines, getWork).getQuantile(0.5), last.getRate(stolenTime), last.getRate(nodeQueueTime))
}

func writeCores(text *strings.Builder, machinesByRole map[string][]*machine) {
	roles := slices.Sorted(maps.Keys(machinesByRole))
	writeHeader(text, append([]string{"Half / 90% / all of the machines"}, roles...)...)
	writeFigure := func(title, format string, getFigure func(*machine) float64) {
		cells := []string{title}
		for _, role := range roles {
			cells = append(cells, rankMachines(machinesByRole[role], getFigure).formatQuantiles(format))
		}
		writeRow(text, cells...)
	}
	writeFigure("Cores", "%.0f", func(m *machine) float64 { return m.getLastSample().Values[coreCount] })
	for _, row := range []struct{ title, name, format string }{
		{"Computing, cores", userTime, "%.2f"},
		{"In the kernel, cores", kernelTime, "%.2f"},
		{"Waiting for the disk, cores", diskWaitTime, "%.2f"},
		{"Idle, cores", idleTime, "%.2f"},
		{"Stolen, cores", stolenTime, "%.2f"},
		{"The node's process, cores", nodeTime, "%.2f"},
		{"Its threads that wait for a core", nodeQueueTime, "%.2f"},
		{"The network's process, cores", networkTime, "%.2f"},
		{"Packets of the device a second, both ways", packetCount, "%.0f"},
		{"TCP segments sent a second", segmentCount, "%.0f"},
		{"Retransmissions a second", retransmitCount, "%.0f"},
	} {
		writeFigure(row.title, row.format, func(m *machine) float64 { return m.getRate(row.name) })
	}
}

func writeStages(text *strings.Builder, machinesByRole map[string][]*machine) {
	text.WriteString("\n")
	writeHeader(text, "Stage, ms", "Role", "A second", "Mean", "p50, at most", "p99, at most", "Mean on half / 90% / all of the machines", "The last machine")
	for _, name := range stageNames {
		for _, role := range slices.Sorted(maps.Keys(machinesByRole)) {
			machines := machinesByRole[role]
			all := mergeHistograms(name, machines...)
			if all.count == 0 {
				continue
			}
			getRate := func(m *machine) float64 { return mergeHistograms(name, m).count / m.getSeconds() }
			totalRate := 0.0
			for _, m := range machines {
				totalRate += getRate(m)
			}
			means := rankMachines(machines, func(m *machine) float64 { return 1000 * mergeHistograms(name, m).getMean() })
			formatMillis := func(seconds float64) string { return fmt.Sprintf("%.1f", 1000*seconds) }
			writeRow(text, strings.TrimSuffix(name, "_seconds"), role, fmt.Sprintf("%.0f", totalRate), formatMillis(all.getMean()),
				formatMillis(all.getQuantileBound(0.5)), formatMillis(all.getQuantileBound(0.99)), means.formatQuantiles("%.1f"), means.describeLast(getRate))
		}
	}
}

func writeFailover(text *strings.Builder, machines []*machine, faultTime time.Time) {
	text.WriteString("\n")
	writeHeader(text, "Rise after the fault", "Finished on half / 90% / all of the servers, s", "The last server")
	for _, name := range failoverGauges {
		times := rankMachines(machines, func(m *machine) float64 {
			unixMillis, hasRisen := m.findRiseTime(name, finishedFraction)
			if !hasRisen {
				return math.NaN()
			}
			return time.UnixMilli(unixMillis).Sub(faultTime).Seconds()
		})
		if len(times.machines) > 0 {
			writeRow(text, name, times.formatQuantiles("%.2f"), times.describeLast(func(m *machine) float64 { return m.getIncrease(name) }))
		}
	}
}

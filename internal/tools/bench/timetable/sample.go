// Package timetable shows where the time of a run on several machines goes. Each machine records samples of its processors and of
// its node's metrics, and Report combines their files.
package timetable

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/procfs"
	"golang.org/x/time/rate"

	"github.com/readset/readset/internal/tools/bench/monitor"
)

// The names of the values that describe a machine. All but coreCount only rise, and times are in seconds.
const (
	coreCount       = "cores"
	userTime        = "user"
	kernelTime      = "kernel" // with interrupts, and so with the network stack
	diskWaitTime    = "disk_wait"
	idleTime        = "idle"
	stolenTime      = "stolen"
	segmentCount    = "segments"
	retransmitCount = "retransmissions"
	// nodeTime is the CPU time of the sampled process, and nodeQueueTime the time that its threads were runnable without a core.
	nodeTime      = "node"
	nodeQueueTime = "node_queue"
	networkTime   = "network_process"
	// packetCount is the packets that SampleOptions.NetworkDevice has sent and received.
	packetCount = "packets"
	// These two are histograms of the probe.
	networkRoundTrip = "network_round_trip_seconds"
	timerDelay       = "timer_delay_seconds"
)

// sample is one line of a file.
type sample struct {
	UnixMillis int64 `json:"unixMs"`
	// Values has those that differ from the previous sample. A histogram NAME has NAME/sum, and NAME/BOUND for each bucket.
	Values map[string]float64 `json:"values"`
}

// SampleOptions configures Record.
type SampleOptions struct {
	Interval time.Duration
	// ProcessID is that of the node or the generator.
	ProcessID int
	// NetworkProcess is the command name of a process that carries the machine's packets, such as a tunnel, or empty.
	NetworkProcess string
	// NetworkDevice is the interface whose packets are counted, or empty.
	NetworkDevice string
	// ProbeAddresses are closed TCP ports of other machines, to which the round trip is measured.
	ProbeAddresses []string
	// URL serves the node's /metrics. It is empty for a generator.
	URL, AdminToken string
}

// Record writes a sample in each interval until ctx ends. A node that is down or does not answer keeps its last values.
func Record(ctx context.Context, options SampleOptions, output io.Writer) error {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	networkProcessID, err := findProcess(files, options.NetworkProcess)
	if err != nil {
		return err
	}
	ctx, stopProbe := context.WithCancel(ctx)
	defer stopProbe()
	probe := newProbe()
	go probe.run(ctx, options.ProbeAddresses)
	encoder, previous := json.NewEncoder(output), map[string]float64{}
	warnings := rate.Sometimes{Interval: 10 * time.Second}
	for ticks := time.Tick(options.Interval); ctx.Err() == nil; {
		next := sample{UnixMillis: time.Now().UnixMilli(), Values: map[string]float64{}}
		if err := readMachine(files, options.NetworkDevice, next.Values); err != nil {
			return err
		}
		probeFamilies, err := probe.registry.Gather()
		if err != nil {
			return err
		}
		addMetrics(slices.Values(probeFamilies), next.Values)
		readProcess(files, options.ProcessID, next.Values, nodeTime, nodeQueueTime)
		if networkProcessID != 0 {
			readProcess(files, networkProcessID, next.Values, networkTime, networkTime+"_queue")
		}
		if options.URL != "" {
			scrapeContext, cancel := context.WithTimeout(ctx, options.Interval)
			families, err := monitor.FetchFamilies(scrapeContext, options.URL, options.AdminToken)
			cancel()
			if err != nil {
				warnings.Do(func() { slog.Warn("a sample lacks the node's metrics", "error", err) })
			}
			addMetrics(maps.Values(families), next.Values)
		}
		maps.DeleteFunc(next.Values, func(name string, value float64) bool { return previous[name] == value })
		maps.Copy(previous, next.Values)
		if err := encoder.Encode(next); err != nil {
			return err
		}
		select {
		case <-ticks:
		case <-ctx.Done():
		}
	}
	return nil
}

// findProcess returns 0 for an empty name.
func findProcess(files procfs.FS, name string) (processID int, _ error) {
	if name == "" {
		return 0, nil
	}
	processes, err := files.AllProcs()
	for _, process := range processes {
		if command, _ := process.Comm(); command == name { // a process that has ended has no name
			return process.PID, nil
		}
	}
	return 0, errors.Join(err, fmt.Errorf("no process has the command name %q", name))
}

func readMachine(files procfs.FS, networkDevice string, values map[string]float64) error {
	stat, err := files.Stat()
	if err != nil {
		return err
	}
	self, err := files.Self()
	if err != nil {
		return err
	}
	network, err := self.Snmp()
	if err != nil {
		return err
	}
	devices, err := self.NetDev()
	if err != nil {
		return err
	}
	device, isFound := devices[networkDevice]
	if !isFound && networkDevice != "" {
		return fmt.Errorf("no network device has the name %q", networkDevice)
	}
	values[packetCount] = float64(device.RxPackets + device.TxPackets)
	total := stat.CPUTotal
	values[coreCount], values[userTime], values[kernelTime] = float64(len(stat.CPU)), total.User+total.Nice, total.System+total.IRQ+total.SoftIRQ
	values[diskWaitTime], values[idleTime], values[stolenTime] = total.Iowait, total.Idle, total.Steal
	values[segmentCount], values[retransmitCount] = *network.OutSegs, *network.RetransSegs
	return nil
}

// readProcess adds nothing for a process that has ended.
func readProcess(files procfs.FS, processID int, values map[string]float64, cpuName, queueName string) {
	threads, _ := files.AllThreads(processID)
	for _, thread := range threads {
		if times, err := thread.Schedstat(); err == nil {
			values[cpuName] += float64(times.RunningNanoseconds) / 1e9
			values[queueName] += float64(times.WaitingNanoseconds) / 1e9
		}
	}
}

// addMetrics sums each metric over its labels, except for the stage of a histogram.
func addMetrics(families iter.Seq[*dto.MetricFamily], values map[string]float64) {
	for family := range families {
		name, isOwn := strings.CutPrefix(family.GetName(), "readset_")
		if !isOwn {
			continue
		}
		for _, metric := range family.Metric {
			if metric.Histogram == nil {
				values[name] += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
				continue
			}
			histogramName := name
			if index := slices.IndexFunc(metric.Label, func(label *dto.LabelPair) bool { return label.GetName() == "stage" }); index >= 0 {
				histogramName = metric.Label[index].GetValue()
			}
			values[histogramName+"/sum"] += metric.Histogram.GetSampleSum()
			var lowerCount uint64
			for _, bucket := range metric.Histogram.Bucket { // the text format includes +Inf
				values[fmt.Sprint(histogramName, "/", bucket.GetUpperBound())] += float64(bucket.GetCumulativeCount() - lowerCount)
				lowerCount = bucket.GetCumulativeCount()
			}
		}
	}
}

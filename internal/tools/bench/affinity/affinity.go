// Package affinity pins the processes of a benchmark to disjoint sets of CPUs, through taskset.
package affinity

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/spf13/pflag"
	"golang.org/x/sys/unix"
)

// maxCPUCount is the capacity of unix.CPUSet.
const maxCPUCount = 1024

// CPUs is an ascending list of CPU numbers, and the value of a flag. An empty one pins nothing.
type CPUs []int

// Set parses a list such as "0-3,8".
func (c *CPUs) Set(list string) error {
	var cpus CPUs
	for part := range strings.SplitSeq(list, ",") {
		firstText, lastText, isRange := strings.Cut(part, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.Atoi(firstText)
		last, lastErr := strconv.Atoi(lastText)
		if firstErr != nil || lastErr != nil || first > last || last >= maxCPUCount {
			return fmt.Errorf("%q is neither a CPU number below %d nor an ascending range such as 0-3", part, maxCPUCount)
		}
		for cpu := first; cpu <= last; cpu++ {
			cpus = append(cpus, cpu)
		}
	}
	slices.Sort(cpus)
	*c = slices.Compact(cpus)
	return nil
}

// Type implements pflag.Value.
func (CPUs) Type() string { return "cpus" }

func (c CPUs) String() string {
	numbers := make([]string, len(c))
	for index, cpu := range c {
		numbers[index] = strconv.Itoa(cpu)
	}
	return strings.Join(numbers, ",")
}

// PinCommand returns a command line that runs command on c, in the same process.
func (c CPUs) PinCommand(command ...string) []string {
	if len(c) == 0 {
		return command
	}
	return append([]string{"taskset", "--cpu-list", c.String()}, command...)
}

// Pinning assigns CPUs to the parts of a run.
type Pinning struct {
	// Servers runs every process of the system under test, but the storage nodes if Storage is not empty.
	Servers CPUs `json:"serverCpus,omitempty"`
	// Storage is divided evenly among the storage nodes.
	Storage   CPUs `json:"storageCpus,omitempty"`
	Generator CPUs `json:"generatorCpus,omitempty"`
}

// AddFlags defines the flags for Servers and Generator.
func (p *Pinning) AddFlags(flags *pflag.FlagSet) {
	flags.Var(&p.Servers, "server-cpus", "CPUs that all processes of the system under test share, such as 0-7")
	flags.Var(&p.Generator, "generator-cpus", "CPUs of the load generator (default: those that the system under test leaves)")
}

// listAvailableCPUs returns the affinity that this process had before PinGenerator.
var listAvailableCPUs = sync.OnceValues(func() (cpus CPUs, err error) {
	var set unix.CPUSet
	err = unix.SchedGetaffinity(0, &set)
	for cpu := range maxCPUCount {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, err
})

// ApplyDefaults validates p. Unless p is empty, it gives the remaining CPUs to an empty Servers or Generator.
func (p *Pinning) ApplyDefaults() error {
	available, err := listAvailableCPUs()
	if err != nil {
		return fmt.Errorf("sched_getaffinity: %w", err)
	}
	return p.applyDefaults(available)
}

// PinGenerator calls ApplyDefaults, and moves this process and its future children to Generator.
func (p *Pinning) PinGenerator() error {
	if err := p.ApplyDefaults(); err != nil || len(p.Generator) == 0 {
		return err
	}
	command := exec.Command("taskset", "--all-tasks", "--pid", "--cpu-list", p.Generator.String(), strconv.Itoa(os.Getpid()))
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("taskset: %w: %s", err, output)
	}
	runtime.SetDefaultGOMAXPROCS()
	return nil
}

func (p *Pinning) applyDefaults(available CPUs) error {
	remaining := slices.Clone(available)
	for _, cpu := range slices.Concat(p.Servers, p.Storage, p.Generator) {
		index := slices.Index(remaining, cpu)
		if index < 0 {
			return fmt.Errorf("CPU %d is assigned twice, or is not one of the available CPUs %s", cpu, available)
		}
		remaining = slices.Delete(remaining, index, index+1)
	}
	if len(remaining) == len(available) {
		return nil
	}
	for _, cpus := range []*CPUs{&p.Servers, &p.Generator} {
		if len(*cpus) == 0 {
			*cpus, remaining = remaining, nil
		}
	}
	if len(p.Servers) == 0 || len(p.Generator) == 0 {
		return errors.New("no CPU is left for --server-cpus or --generator-cpus")
	}
	return nil
}

// GetStorageNodeCPUs returns the CPUs of one of nodeCount storage nodes. A node that is added later shares another's.
func (p Pinning) GetStorageNodeCPUs(index, nodeCount int) CPUs {
	if len(p.Storage) == 0 {
		return p.Servers
	}
	start := index % nodeCount * len(p.Storage) / nodeCount
	return p.Storage[start : start+max(len(p.Storage)/nodeCount, 1)]
}

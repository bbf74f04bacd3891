package timetable

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"
)

// machine is the samples of one file that lie in a period. Each has all values.
type machine struct {
	role, name string
	samples    []sample
}

// readMachines reads each file ROLE.NAME.jsonl below files.
func readMachines(files fs.FS, start, end time.Time) (machines []*machine, _ error) {
	err := fs.WalkDir(files, ".", func(filePath string, _ fs.DirEntry, err error) error {
		baseName, isSamples := strings.CutSuffix(path.Base(filePath), ".jsonl")
		if err != nil || !isSamples {
			return err
		}
		m := &machine{}
		m.role, m.name, _ = strings.Cut(baseName, ".")
		if err := m.readSamples(files, filePath, start, end); err != nil {
			return fmt.Errorf("%s: %w", filePath, err)
		}
		if len(m.samples) >= 2 {
			machines = append(machines, m)
		}
		return nil
	})
	if err == nil && len(machines) == 0 {
		err = fmt.Errorf("no file ROLE.NAME.jsonl has two samples between %s and %s", start.Format(time.RFC3339), end.Format(time.RFC3339))
	}
	return machines, err
}

// readSamples accepts a last line that is cut off, since the file may have been copied while it was written.
func (m *machine) readSamples(files fs.FS, filePath string, start, end time.Time) error {
	file, err := files.Open(filePath)
	if err != nil {
		return err
	}
	defer file.Close()
	values := map[string]float64{}
	for decoder := json.NewDecoder(file); ; {
		next := sample{Values: values} // the decoder adds to the map
		err := decoder.Decode(&next)
		switch {
		case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF), next.UnixMillis > end.UnixMilli():
			return nil
		case err != nil:
			return err
		case next.UnixMillis >= start.UnixMilli():
			m.samples = append(m.samples, sample{next.UnixMillis, maps.Clone(values)})
		}
	}
}

func (m *machine) getLastSample() sample { return m.samples[len(m.samples)-1] }

// getIncrease requires that the node has not restarted in the period.
func (m *machine) getIncrease(name string) float64 {
	return m.getLastSample().Values[name] - m.samples[0].Values[name]
}

func (m *machine) getSeconds() float64 {
	return float64(m.getLastSample().UnixMillis-m.samples[0].UnixMillis) / 1000
}

// getRate returns the increase for each second, which for a CPU time is a number of cores.
func (m *machine) getRate(name string) float64 { return m.getIncrease(name) / m.getSeconds() }

// findRiseTime returns the time by which a gauge has made fraction of its rise in the period, or false if it has not risen.
func (m *machine) findRiseTime(name string, fraction float64) (unixMillis int64, hasRisen bool) {
	threshold := m.samples[0].Values[name] + fraction*m.getIncrease(name)
	if m.getIncrease(name) <= 0 {
		return 0, false
	}
	return m.samples[slices.IndexFunc(m.samples, func(s sample) bool { return s.Values[name] >= threshold })].UnixMillis, true
}

// histogram has the observations of a period.
type histogram struct {
	sum, count    float64
	countsByBound map[float64]float64
}

func mergeHistograms(name string, machines ...*machine) histogram {
	merged := histogram{countsByBound: map[float64]float64{}}
	for _, m := range machines {
		merged.sum += m.getIncrease(name + "/sum")
		for valueName := range m.getLastSample().Values {
			boundText, isOwn := strings.CutPrefix(valueName, name+"/")
			if bound, err := strconv.ParseFloat(boundText, 64); isOwn && err == nil {
				merged.countsByBound[bound] += m.getIncrease(valueName)
				merged.count += m.getIncrease(valueName)
			}
		}
	}
	return merged
}

func (h histogram) getMean() float64 { return h.sum / h.count }

// getQuantileBound returns the upper bound of the bucket that holds the quantile.
func (h histogram) getQuantileBound(fraction float64) float64 {
	remaining := fraction * h.count
	for _, bound := range slices.Sorted(maps.Keys(h.countsByBound)) {
		if remaining -= h.countsByBound[bound]; remaining <= 0 {
			return bound
		}
	}
	return math.Inf(1)
}

// Package curve measures claim latency against load for several systems, and finds the capacity of each.
package curve

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/readset/readset/internal/tools/bench/scenario"
)

// maxDistrictCount is the largest load that a run accepts.
const maxDistrictCount = 999

// System is one line of the chart.
type System struct {
	Name string
	// Parameters are tuned for each load. A system without any runs with its defaults.
	Parameters []Parameter
}

// Trial describes one run of the dispatch workload.
type Trial struct {
	System        string
	DistrictCount int
	Settings      []string // flags
	// RunNumber counts the measured runs of a point from 1. It is 0 for a run that only tunes.
	RunNumber int
}

// Options configures Measure.
type Options struct {
	// Systems ends with the one that the others are compared with.
	Systems        []System
	DistrictCounts []int
	RunCount       int
	FindsCapacity  bool
	// Execute performs a trial. It returns an error only if no further trial is of use.
	Execute func(context.Context, Trial) (Run, error)
}

// Measure returns a point for each system and load, and those that the search for its capacity adds.
func Measure(ctx context.Context, options Options) (*Report, error) {
	report := &Report{}
	for _, system := range options.Systems {
		report.Systems = append(report.Systems, &Line{Name: system.Name, parameters: system.Parameters})
	}
	for _, districtCount := range options.DistrictCounts {
		loads := map[*Line]int{}
		for _, line := range report.Systems {
			loads[line] = districtCount
		}
		if err := options.addPoints(ctx, report.Systems, loads, 0); err != nil {
			return nil, err
		}
	}
	for options.FindsCapacity {
		loads := map[*Line]int{}
		for _, line := range report.Systems {
			if districtCount := line.chooseNextLoad(); districtCount > 0 {
				loads[line] = districtCount
			}
		}
		if len(loads) == 0 {
			break
		}
		// A better setting than one that carries the load with this margin would not change the capacity.
		if err := options.addPoints(ctx, report.Systems, loads, scenario.NormalLatency/2); err != nil {
			return nil, err
		}
	}
	report.compareSystems()
	return report, nil
}

// addPoints measures each line at its load, if it has one. The systems alternate, and no run that chose
// a setting counts: the best of several noisy runs is biased.
func (o *Options) addPoints(ctx context.Context, lines []*Line, loads map[*Line]int, sufficientLatency time.Duration) (err error) {
	lines = slices.DeleteFunc(slices.Clone(lines), func(line *Line) bool { return loads[line] == 0 })
	points := make([]Point, len(lines))
	for index, line := range lines {
		points[index].districtCount = loads[line]
		if points[index].choices, err = o.tune(ctx, line, loads[line], sufficientLatency); err != nil {
			return err
		}
		points[index].Settings = formatSettings(line.parameters, points[index].choices)
	}
	for runNumber := 1; runNumber <= o.RunCount; runNumber++ {
		for index, line := range lines {
			run, err := o.Execute(ctx, Trial{line.Name, loads[line], points[index].Settings, runNumber})
			if err != nil {
				return err
			}
			points[index].Runs = append(points[index].Runs, run)
		}
	}
	for index, line := range lines {
		points[index].summarizeRuns()
		line.Points = append(line.Points, points[index])
		slices.SortFunc(line.Points, func(a, b Point) int { return cmp.Compare(a.districtCount, b.districtCount) })
	}
	return nil
}

// findCapacityBounds returns the highest load that was carried, and the next above it that was measured. Either may be 0.
func (l *Line) findCapacityBounds() (carried, exceeded int) {
	for _, point := range slices.Backward(l.Points) {
		if point.IsCarried {
			return point.districtCount, exceeded
		}
		exceeded = point.districtCount
	}
	return 0, exceeded
}

// chooseNextLoad returns 0 once the capacity is known to one district, or to a twentieth.
func (l *Line) chooseNextLoad() int {
	switch carried, exceeded := l.findCapacityBounds(); {
	case exceeded == 0 && carried < maxDistrictCount:
		return min(carried+max(carried/2, 1), maxDistrictCount)
	case exceeded-carried > max(carried/20, 1):
		return (carried + exceeded) / 2
	default:
		return 0
	}
}

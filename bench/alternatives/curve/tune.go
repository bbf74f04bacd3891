package curve

import (
	"context"
	"fmt"
	"slices"
	"time"
)

// Parameter is a flag of a system, with the values to choose from.
type Parameter struct {
	Flag         string
	Values       []string // ascending
	InitialIndex int
}

func formatSettings(parameters []Parameter, choices []int) (settings []string) {
	for index, parameter := range parameters {
		settings = append(settings, fmt.Sprintf("%s=%s", parameter.Flag, parameter.Values[choices[index]]))
	}
	return settings
}

// getCost orders runs by claim p99. Those that fell behind come last, by their median delivery.
func (r Run) getCost() float64 {
	if r.hasKeptUp() {
		return float64(r.ClaimToBoard.P99)
	}
	return float64(time.Hour) + float64(r.Delivery.P50)
}

// getTuningCost adds the median, since the p99 of one short run is little more than its slowest claim.
func (r Run) getTuningCost() float64 { return r.getCost() + float64(r.ClaimToBoard.P50) }

// tune returns an index into the values of each parameter, by coordinate descent from the choices of the
// nearest lower load. It ends early at a tuning cost of sufficientLatency.
func (o *Options) tune(ctx context.Context, line *Line, districtCount int, sufficientLatency time.Duration) (best []int, _ error) {
	for _, parameter := range line.parameters {
		best = append(best, parameter.InitialIndex)
	}
	if len(best) == 0 {
		return nil, nil
	}
	for _, point := range line.Points {
		if point.districtCount < districtCount {
			best = point.choices
		}
	}
	run, err := o.Execute(ctx, Trial{line.Name, districtCount, formatSettings(line.parameters, best), 0})
	bestCost := run.getTuningCost()
	for position, parameter := range line.parameters {
		start := best[position]
		for _, step := range []int{1, -1} {
			for index := start + step; err == nil && bestCost > float64(sufficientLatency) && index >= 0 && index < len(parameter.Values); index += step {
				choices := slices.Clone(best)
				choices[position] = index
				run, err = o.Execute(ctx, Trial{line.Name, districtCount, formatSettings(line.parameters, choices), 0})
				if run.getTuningCost() >= bestCost {
					break
				}
				best, bestCost = choices, run.getTuningCost()
			}
		}
	}
	return best, err
}

package model

import (
	"math"
	"strings"
)

// cityLocations holds latitudes and longitudes.
var cityLocations = map[string][2]float64{
	"Atlanta, GA": {33.7, -84.4}, "Boise, ID": {43.6, -116.2}, "Charlotte, NC": {35.2, -80.8}, "Chicago, IL": {41.9, -87.6},
	"Columbus, OH": {40, -83}, "Dallas, TX": {32.8, -96.8}, "Denver, CO": {39.7, -105}, "Detroit, MI": {42.3, -83},
	"El Paso, TX": {31.8, -106.5}, "Fresno, CA": {36.7, -119.8}, "Houston, TX": {29.8, -95.4}, "Kansas City, MO": {39.1, -94.6},
	"Laredo, TX": {27.5, -99.5}, "Memphis, TN": {35.1, -90}, "Newark, NJ": {40.7, -74.2}, "Omaha, NE": {41.3, -95.9},
	"Phoenix, AZ": {33.4, -112.1}, "Portland, OR": {45.5, -122.7}, "Reno, NV": {39.5, -119.8}, "Savannah, GA": {32.1, -81.1},
}

// addSummary returns the result of a computed query, given the result of the copied query of the same kind.
func addSummary(view any) any {
	var summary map[string]any
	switch view := view.(type) {
	case route:
		summary = map[string]any{"milesToNextStop": 0, "isDriving": strings.HasPrefix(view.Status, "driving")}
		if view.Position != nil {
			summary["milesToNextStop"] = computeMiles([2]float64{view.Position.Latitude, view.Position.Longitude}, view.Stops[0].City)
		}
	case board:
		summary = summarizeBoard(view)
	case personalBoard:
		summary = summarizeBoard(view.Board)
	case []queuedDriver:
		summary = map[string]any{"arrivalSpanSeconds": 0}
		if len(view) > 0 {
			summary["arrivalSpanSeconds"] = view[len(view)-1].ArrivedAt - view[0].ArrivedAt
		}
	case []offeredLoad:
		payByState := map[string]int{}
		for _, offer := range view {
			payByState[offer.State] += offer.Pay
		}
		summary = map[string]any{"openPay": payByState["open"]}
	case roster:
		counts := map[string]int{}
		for _, truck := range view.Trucks {
			counts[strings.Fields(truck.Status)[0]]++
		}
		availableCount, drivingCount := counts["available"], counts["driving"]
		summary = map[string]any{"availableCount": availableCount, "drivingCount": drivingCount, "otherCount": len(view.Trucks) - availableCount - drivingCount}
	}
	return map[string]any{"view": view, "summary": summary}
}

func summarizeBoard(view board) map[string]any {
	ratesPerMile := mapEach(view.Loads, func(load boardLoad) float64 {
		return math.Floor(float64(100*load.Rate)/computeMiles(cityLocations[view.City], load.Destination)) / 100
	})
	return map[string]any{"noticeLength": len(view.Notice), "ratesPerMile": ratesPerMile}
}

func computeMiles(origin [2]float64, city string) float64 {
	sum := 0.0
	for axis, milesPerDegree := range [2]float64{69, 54} {
		miles := (cityLocations[city][axis] - origin[axis]) * milesPerDegree
		sum += float64(miles * miles) // the conversion forbids a fused multiply-add
	}
	return math.Floor(math.Sqrt(sum)) + 1
}

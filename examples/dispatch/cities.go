package dispatch

import (
	"fmt"
	"math"
)

const (
	milesPerDegreeLatitude  = 69
	milesPerDegreeLongitude = 54
)

type coordinates struct{ latitude, longitude float64 }

var cities = map[string]coordinates{
	"Atlanta, GA": {33.7, -84.4}, "Boise, ID": {43.6, -116.2}, "Charlotte, NC": {35.2, -80.8}, "Chicago, IL": {41.9, -87.6},
	"Columbus, OH": {40, -83}, "Dallas, TX": {32.8, -96.8}, "Denver, CO": {39.7, -105}, "Detroit, MI": {42.3, -83},
	"El Paso, TX": {31.8, -106.5}, "Fresno, CA": {36.7, -119.8}, "Houston, TX": {29.8, -95.4}, "Kansas City, MO": {39.1, -94.6},
	"Laredo, TX": {27.5, -99.5}, "Memphis, TN": {35.1, -90}, "Newark, NJ": {40.7, -74.2}, "Omaha, NE": {41.3, -95.9},
	"Phoenix, AZ": {33.4, -112.1}, "Portland, OR": {45.5, -122.7}, "Reno, NV": {39.5, -119.8}, "Savannah, GA": {32.1, -81.1},
}

func locateCity(city string) (coordinates, error) {
	location, isServed := cities[city]
	if !isServed {
		return location, fmt.Errorf("the city %q has no coordinates", city)
	}
	return location, nil
}

// measureMiles returns the distance on a flat map of the United States, in whole miles and at least 1.
func measureMiles(from, to coordinates) float64 {
	north := (to.latitude - from.latitude) * milesPerDegreeLatitude
	east := (to.longitude - from.longitude) * milesPerDegreeLongitude
	// The conversions forbid a fused multiply-add, which rounds differently from JavaScript.
	return math.Floor(math.Sqrt(float64(north*north)+float64(east*east))) + 1
}

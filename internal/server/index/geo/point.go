package geo

import (
	"fmt"
	"math"

	"github.com/golang/geo/r3"
	"github.com/golang/geo/s2"
)

// A row's key and rank must be equal on every server, or a delete would miss its entry. The compiler fuses a multiplication with an
// addition on some architectures, also in math.Sin, which changes the last bit. Each conversion to float64 in this file prevents that.

// EarthRadiusMeters is the mean radius. Distances are along a sphere.
const EarthRadiusMeters = 6_371_008.8

// Point is a position in degrees.
type Point struct{ Latitude, Longitude float64 }

func (p Point) check() error {
	if !(math.Abs(p.Latitude) <= 90) {
		return fmt.Errorf("a latitude must be between %d and %d", -90, 90)
	}
	if !(math.Abs(p.Longitude) <= 180) {
		return fmt.Errorf("a longitude must be between %d and %d", -180, 180)
	}
	return nil
}

// sineCoefficients is the Taylor series of sin(x)/x in x², from the highest power. Its error up to π/2 is below 1e-17.
var sineCoefficients = [...]float64{
	1.0 / 51090942171709440000, -1.0 / 121645100408832000, 1.0 / 355687428096000, -1.0 / 1307674368000, 1.0 / 6227020800,
	-1.0 / 39916800, 1.0 / 362880, -1.0 / 5040, 1.0 / 120, -1.0 / 6, 1,
}

// computeSine requires an angle between -90 and 90 degrees.
func computeSine(degrees float64) float64 {
	radians := degrees * (math.Pi / 180)
	square, sum := radians*radians, 0.0
	for _, coefficient := range sineCoefficients {
		sum = float64(sum*square) + coefficient
	}
	return sum * radians
}

// toVector returns one vector for all longitudes of a pole, and for longitudes 180 and -180.
func (p Point) toVector() r3.Vector {
	radius, angle := computeSine(90-math.Abs(p.Latitude)), math.Abs(p.Longitude)
	return r3.Vector{
		X: float64(radius * computeSine(90-angle)),
		Y: float64(radius * computeSine(math.Copysign(min(angle, 180-angle), p.Longitude))),
		Z: float64(computeSine(p.Latitude)),
	}
}

// positionError bounds, in radians, the distance of a point from the cell of findCell. It is 64 µm.
const positionError = 1e-11

// findCell returns the leaf cell of a point. The vector is scaled to a face of the cube and rounded to 40 bits, so that the products
// which s2 adds to are exact, whether fused or not.
func findCell(vector r3.Vector) s2.CellID {
	largest := max(math.Abs(vector.X), math.Abs(vector.Y), math.Abs(vector.Z))
	round := func(coordinate float64) float64 { return math.Round(coordinate/largest*(1<<40)) / (1 << 40) }
	return s2.CellFromPoint(s2.Point{Vector: r3.Vector{X: round(vector.X), Y: round(vector.Y), Z: round(vector.Z)}}).ID()
}

// computeSquaredChord returns a measure that grows with the distance of two unit vectors.
func computeSquaredChord(a, b r3.Vector) float64 {
	x, y, z := a.X-b.X, a.Y-b.Y, a.Z-b.Z
	return float64(x*x) + float64(y*y) + float64(z*z)
}

// convertToSquaredChord returns the computeSquaredChord of points at a distance, or infinity if no points are farther apart.
func convertToSquaredChord(meters float64) float64 {
	halfAngle := meters / EarthRadiusMeters * (90 / math.Pi)
	if halfAngle >= 90 {
		return math.Inf(1)
	}
	chord := 2 * computeSine(halfAngle)
	return chord * chord
}

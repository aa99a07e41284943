// Package geo measures distances on the Earth, with the same answer on every machine.
//
// A Point is a latitude and a longitude. To measure from one, turn it into a Vector. A Distance can be
// compared with another, or with the Reach of a radius, without taking a square root.
//
// Two replicas must never disagree on which tender is nearer, and Go fuses multiply and add on some
// processors. So floating point only converts degrees and makes first guesses, and integers decide.
package geo

import "math"

// A Point is a place on Earth, in units of 1e-7 degrees: about a centimetre.
type Point struct{ Lat, Lon int32 }

// Degree is one degree in the units of a Point.
const Degree = 10_000_000

// PointAt rounds degrees to a Point. What is out of range stays so, for Validate to find.
func PointAt(lat, lon float64) Point { return Point{fromDegrees(lat), fromDegrees(lon)} }

func fromDegrees(d float64) int32 {
	units := math.Round(d * Degree)
	if math.IsNaN(units) || math.Abs(units) > math.MaxInt32 {
		return math.MaxInt32
	}
	return int32(units)
}

// Degrees is the inverse of PointAt.
func (p Point) Degrees() (lat, lon float64) {
	return float64(p.Lat) / Degree, float64(p.Lon) / Degree
}

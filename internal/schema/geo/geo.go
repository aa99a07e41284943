package geo

import (
	"math"
	"math/bits"
)

// Places are vectors on the unit sphere, which has no special case at the poles or the antimeridian.

// Fractions are fixed-point numbers with this many bits after the point.
const (
	fractionBits = 61
	one          = 1 << fractionBits
	halfPi       = 0x3243f6a8885a308d
)

const (
	earthRadiusCm = 637_100_000
	antipodeM     = 20_015_087
	quarterTurn   = 90 * Degree

	// roundingCm is how much farther apart two places can get by being rounded to Points.
	// A limit allows for it, so that it is inclusive for the places that the client meant.
	roundingCm = 2
)

func multiply(a, b uint64) uint64 {
	hi, lo := bits.Mul64(a, b)
	return hi<<(64-fractionBits) | lo>>fractionBits
}

// scale returns x*numerator/denominator, which must fit in 64 bits.
func scale(x, numerator, denominator uint64) uint64 {
	hi, lo := bits.Mul64(x, numerator)
	quotient, _ := bits.Div64(hi, lo, denominator)
	return quotient
}

// sineRatios hold the ratio of each term of the sine's series to the one before, last first.
var sineRatios = [...]uint64{
	one / (22 * 23), one / (20 * 21), one / (18 * 19), one / (16 * 17), one / (14 * 15), one / (12 * 13),
	one / (10 * 11), one / (8 * 9), one / (6 * 7), one / (4 * 5), one / (2 * 3),
}

// sine takes radians from 0 to π/2.
func sine(x uint64) uint64 {
	square, sum := multiply(x, x), uint64(one)
	for _, ratio := range sineRatios {
		sum = one - multiply(multiply(square, ratio), sum)
	}
	return multiply(x, sum)
}

// sineOfAngle takes any angle, in the units of a Point.
func sineOfAngle(angle int64) int64 {
	const halfTurn, turn = 2 * quarterTurn, 4 * quarterTurn
	angle = (angle%turn + turn) % turn
	sign := int64(1)
	if angle >= halfTurn {
		sign, angle = -1, angle-halfTurn
	}
	angle = min(angle, halfTurn-angle)
	return sign * int64(sine(scale(halfPi, uint64(angle), quarterTurn)))
}

// A Vector points from the Earth's centre to a place, with z toward the North Pole.
type Vector struct{ X, Y, Z int64 }

// Vector returns the form of p that is quick to measure from.
func (p Point) Vector() Vector {
	lat, lon := int64(p.Lat), int64(p.Lon)
	cosLat := sineOfAngle(lat + quarterTurn)
	return Vector{
		X: multiplySigned(cosLat, sineOfAngle(lon+quarterTurn)),
		Y: multiplySigned(cosLat, sineOfAngle(lon)),
		Z: sineOfAngle(lat),
	}
}

func multiplySigned(a, b int64) int64 {
	product := int64(multiply(Magnitude(a), Magnitude(b)))
	if (a < 0) != (b < 0) {
		return -product
	}
	return product
}

// Magnitude returns the absolute value, as of the difference between two vectors along one axis.
func Magnitude(a int64) uint64 { return uint64(max(a, -a)) }

// A Distance is the square of the chord between two places, which sorts as the way along
// the sphere does. Its unit is about (10 cm)², far coarser than the error of a vector, so
// that places which lie symmetrically round a third come out as a tie.
type Distance uint64

const distanceShift = 6

// DistanceTo returns the distance between two places.
func (v Vector) DistanceTo(o Vector) Distance {
	var hi, lo uint64
	for _, side := range [...]uint64{Magnitude(v.X - o.X), Magnitude(v.Y - o.Y), Magnitude(v.Z - o.Z)} {
		sideHi, sideLo := bits.Mul64(side, side)
		var carry uint64
		lo, carry = bits.Add64(lo, sideLo, 0)
		hi += sideHi + carry
	}
	return Distance(hi >> distanceShift)
}

// DistanceOfChord is also a floor under the distance of two vectors that differ by so
// much along one axis.
func DistanceOfChord(chord uint64) Distance {
	hi, _ := bits.Mul64(chord, chord)
	return Distance(hi >> distanceShift)
}

func distanceOfArc(cm uint64) Distance {
	halfAngle := scale(one, min(cm, antipodeM*100), 2*earthRadiusCm)
	return DistanceOfChord(2 * sine(min(halfAngle, halfPi)))
}

// Reach returns the greatest distance that is within so many metres.
func Reach(metres uint32) Distance {
	if metres >= antipodeM {
		return ^Distance(0)
	}
	return distanceOfArc(uint64(metres)*100 + roundingCm)
}

// IsWithin reports whether a search from a centre would reach p.
func (p Point) IsWithin(metres uint32, centre Point) bool {
	return p.Vector().DistanceTo(centre.Vector()) <= Reach(metres)
}

// Metres returns the length along the sphere, rounded. Floating point only says where to start
// looking, so the answer is the same on every machine.
func (d Distance) Metres() uint32 {
	beyond := func(m uint64) bool { return m >= antipodeM || distanceOfArc(m*100+50) > d }
	halfChord := math.Sqrt(float64(d)*(1<<distanceShift)) * (1 << 32) / one / 2
	m := uint64(2*math.Asin(min(halfChord, 1))*earthRadiusCm/100 + 0.5)
	for m > 0 && beyond(m-1) {
		m--
	}
	for !beyond(m) {
		m++
	}
	return uint32(m)
}

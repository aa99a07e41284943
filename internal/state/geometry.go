package state

import (
	"math"
	"math/bits"
)

// Geometry uses integers only, because Go fuses multiply and add on some processors and
// two replicas must never disagree on which tender is nearer. Places are vectors on the
// unit sphere, which has no special case at the poles or the antimeridian.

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

// A vector points from the Earth's centre to a place, with z toward the North Pole.
type vector struct{ x, y, z int64 }

func (p Point) vector() vector {
	lat, lon := int64(p.Lat), int64(p.Lon)
	cosLat := sineOfAngle(lat + quarterTurn)
	return vector{
		x: multiplySigned(cosLat, sineOfAngle(lon+quarterTurn)),
		y: multiplySigned(cosLat, sineOfAngle(lon)),
		z: sineOfAngle(lat),
	}
}

func multiplySigned(a, b int64) int64 {
	product := int64(multiply(magnitude(a), magnitude(b)))
	if (a < 0) != (b < 0) {
		return -product
	}
	return product
}

func magnitude(a int64) uint64 { return uint64(max(a, -a)) }

// A Distance is the square of the chord between two places, which sorts as the way along
// the sphere does. Its unit is about (10 cm)², far coarser than the error of a vector, so
// that places which lie symmetrically round a third come out as a tie.
type Distance uint64

const distanceShift = 6

func (v vector) distanceTo(o vector) Distance {
	var hi, lo uint64
	for _, side := range [...]uint64{magnitude(v.x - o.x), magnitude(v.y - o.y), magnitude(v.z - o.z)} {
		sideHi, sideLo := bits.Mul64(side, side)
		var carry uint64
		lo, carry = bits.Add64(lo, sideLo, 0)
		hi += sideHi + carry
	}
	return Distance(hi >> distanceShift)
}

// distanceOfChord is also a floor under the distance of two vectors that differ by so
// much along one axis.
func distanceOfChord(chord uint64) Distance {
	hi, _ := bits.Mul64(chord, chord)
	return Distance(hi >> distanceShift)
}

func distanceOfArc(cm uint64) Distance {
	halfAngle := scale(one, min(cm, antipodeM*100), 2*earthRadiusCm)
	return distanceOfChord(2 * sine(min(halfAngle, halfPi)))
}

// reach returns the greatest distance that is within so many metres.
func reach(metres uint32) Distance {
	if metres >= antipodeM {
		return ^Distance(0)
	}
	return distanceOfArc(uint64(metres)*100 + roundingCm)
}

// IsWithin reports whether a search from a centre would reach p.
func (p Point) IsWithin(metres uint32, centre Point) bool {
	return p.vector().distanceTo(centre.vector()) <= reach(metres)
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

// A Vector is a Point in the form that is quick to measure from.
type Vector struct{ v vector }

// Vector returns that form.
func (p Point) Vector() Vector { return Vector{p.vector()} }

// DistanceTo measures as a search does.
func (v Vector) DistanceTo(o Vector) Distance { return v.v.distanceTo(o.v) }

// Reach returns the greatest distance at which a search within so many metres finds a resource.
func Reach(metres uint32) Distance { return reach(metres) }

package condition

import (
	"strings"

	"emberline/internal/schema"
	"emberline/internal/schema/geo"
)

// What conditions cost, in the units of booking.WorkMax.
const (
	workPerCompile     = 1000
	workPerCompileByte = 100
	failedCompileTimes = 6 // CEL goes on after an error, and words each one
	workPerCondition   = 5
	workPerCELUnit     = 1
	workPerMeasure     = 2 // distance_km
)

// answersMax bounds how many answers are remembered between writes. All are forgotten at once.
const answersMax = 1 << 15

// A Budget is that of the write at hand.
type Budget interface {
	// Charge takes cost from the budget, and counts the work that was really done.
	Charge(cost, work int)
	// Left is negative once the budget is overdrawn.
	Left() int
}

// An Evaluator remembers what conditions have answered, since a batch mostly asks the same of
// the same resources. A write is charged for each answer the first time that it needs it,
// whether or not an earlier write has left it here. The zero value is ready for StartWrite.
type Evaluator struct {
	bySource  map[source]*Compiled
	count     int    // of all their answers
	write     uint64 // counts the writes
	candidate candidate
}

// A Compiled is a condition with the answers that it has given.
type Compiled struct {
	condition
	write uint64 // the last that was charged for compiling it
	known map[question]*answer
}

// A question has those fields of a candidate that a condition reads, and zeros for the others.
// So one answer about tags serves all resources that have the same.
type question struct {
	id, kind   string
	tags       *string // the first; within one state, equal lists are the same memory
	at         geo.Point
	distance   geo.Distance
	attributes schema.Attributes
}

type answer struct {
	write  uint64 // the last that was charged for it
	cost   int32
	admits bool
	ranOut bool
}

// StartWrite begins the next write, which has been charged for nothing yet.
func (e *Evaluator) StartWrite() {
	if e.write++; e.count > answersMax || len(e.bySource) > cachedMax/2 {
		e.bySource, e.count = nil, 0
	}
}

// Where returns the condition of a search, and charges for compiling it. It is good until the next write.
func (e *Evaluator) Where(text string, b Budget) *Compiled { return e.find(source{text: text}, b) }

// ReadsAttributes reports whether the condition names an attribute.
func (c *Compiled) ReadsAttributes() bool { return c.reads&readsAttributes != 0 }

// ReadsOnlyTags reports whether the condition gives one answer for all resources that have the same tags.
func (c *Compiled) ReadsOnlyTags() bool { return c.reads&^readsTags == 0 }

func (e *Evaluator) find(s source, b Budget) *Compiled {
	a := e.bySource[s]
	if a == nil {
		if e.bySource == nil {
			e.bySource = map[source]*Compiled{}
		}
		a = &Compiled{condition: s.compiled(), known: map[question]*answer{}}
		e.bySource[source{strings.Clone(s.text), s.ofPlan}] = a
		b.Charge(0, a.compileCost(s.text))
	}
	if a.write != e.write {
		a.write = e.write
		b.Charge(a.compileCost(s.text), 0)
	}
	return a
}

func (cond *condition) compileCost(text string) int {
	cost := workPerCompile + workPerCompileByte*len(text)
	if cond.err != nil {
		cost *= failedCompileTimes
	}
	return cost
}

// Admits reports whether a `where` is true of a resource at some distance, or ran out of work on it, and charges for that.
func (e *Evaluator) Admits(where *Compiled, r *schema.Resource, distance geo.Distance, b Budget) (admits, ranOut bool) {
	q := where.reads.of(r, distance)
	a := where.known[q]
	if a == nil {
		e.candidate = candidate{Resource: r, distance: distance}
		admits, units := where.admits(&e.candidate)
		a = &answer{cost: int32(workPerCondition + units*workPerCELUnit + e.candidate.measured*workPerMeasure), admits: admits, ranOut: units > costMax}
		where.known[q] = a
		e.count++
		b.Charge(0, int(a.cost))
	}
	if a.write != e.write {
		a.write = e.write
		b.Charge(int(a.cost), 0)
	}
	return a.admits, a.ranOut
}

// fields is a set of the fields of a candidate. in_service is not one, as it is always true.
type fields uint8

const (
	readsID fields = 1 << iota
	readsKind
	readsTags
	readsPlace
	readsDistance
	readsAttributes
)

var fieldsByName = map[string]fields{
	"id": readsID, "kind": readsKind, "tags": readsTags, "lat": readsPlace, "lon": readsPlace, "distance_km": readsDistance,
}

func (f fields) of(c *schema.Resource, distance geo.Distance) (q question) {
	if f&readsID != 0 {
		q.id = c.ID
	}
	if f&readsKind != 0 {
		q.kind = c.Kind
	}
	if f&readsTags != 0 && len(c.Tags) > 0 {
		q.tags = &c.Tags[0]
	}
	if f&readsPlace != 0 {
		q.at = c.At
	}
	if f&readsDistance != 0 {
		q.distance = distance
	}
	if f&readsAttributes != 0 {
		q.attributes = c.Attributes
	}
	return q
}

package booking

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"emberline/internal/schema"
	"emberline/internal/schema/geo"
)

const wideFleetSize = 5000

// wideFleet has 5,000 tenders, all within 300 km of each other. T-14 is held from minute 60 to 120.
func wideFleet(t testing.TB, tags func(n int) []string) *primary {
	p, rng := newPrimary(), rand.New(rand.NewPCG(3, 0))
	for n := range wideFleetSize {
		p.write(t, fmt.Sprint("put:", n), putAt(fmt.Sprint("T-", n), 43+1.8*rng.Float64(), -123+2.5*rng.Float64(), tags(n)...))
	}
	p.write(t, "first", bookElse())
	return p
}

// mixedTags gives a fleet 96 different lists of tags.
func mixedTags(n int) []string {
	tags := []string{fmt.Sprint("type", 2+n%3)}
	for i, tag := range []string{"4x4", "foam", "pump", "cafs", "night"} {
		if n/3>>i&1 == 1 {
			tags = append(tags, tag)
		}
	}
	return tags
}

func uniqueTags(n int) []string { return append(mixedTags(n), fmt.Sprint("unit-", n)) }

func TestSixteenSearchesGetTheRightAnswer(t *testing.T) {
	for name, c := range map[string]struct {
		tags   func(int) []string
		search func(i int) Fallback
	}{
		"tags": {uniqueTags, func(i int) Fallback {
			return Fallback{Kind: "tender", WithinM: WithinMaxM, Tags: []string{"foam", fmt.Sprint("air", i)}}
		}},
		"one condition, shifted": {uniqueTags, func(i int) Fallback {
			return Fallback{Kind: "tender", WithinM: WithinMaxM, Where: `tags.exists(t, t.startsWith("type1"))`, Shift: int32(60 * i)}
		}},
		"different conditions": {mixedTags, func(i int) Fallback {
			return searchWhere(fmt.Sprintf(`tags.exists(t, t.startsWith("air%d"))`, i))
		}},
		"different conditions, on tags that all differ": {uniqueTags, func(i int) Fallback {
			return searchWhere(fmt.Sprintf(`"air%d" in tags`, i))
		}},
		"different loops, on 2,000 lists of tags": {func(n int) []string { return uniqueTags(n % 2000) }, func(i int) Fallback {
			return searchWhere(fmt.Sprintf(`tags.exists(t, t.startsWith("air%d"))`, i))
		}},
		"different conditions on ids": {mixedTags, func(i int) Fallback { return searchWhere(fmt.Sprintf(`id.startsWith("H%d")`, i)) }},
		"different distances":         {mixedTags, func(i int) Fallback { return searchWhere(fmt.Sprintf(`distance_km > %d`, 400+i)) }},
	} {
		t.Run(name, func(t *testing.T) {
			p := wideFleet(t, c.tags)
			r := bookElse()
			for i := range FallbacksMax {
				r.Needs[0].Else = append(r.Needs[0].Else, c.search(i))
			}
			// Only the last search can succeed, and only with the farthest tender.
			r.Needs[0].Else[FallbacksMax-1] = searchWhere(`tags.exists(t, t.startsWith("far"))`)
			p.write(t, "put:far", putAt("far", 47, -121, "far"))
			must(t, r.Validate())
			res := p.write(t, "a:1", r)
			equal(t, "cause", res.Cause, schema.CauseHeld)
			equal(t, "slots", res.Slots(), []schema.Slot{{Resource: "far", Window: r.Needs[0].Window, Choice: FallbacksMax}})
		})
	}
}

// costly reads the id, so no answer serves two resources, and it is true of none.
const costly = `[1,2,3,4,5,6,7,8].all(a, [1,2,3,4,5,6,7,8].all(b, a + b < 99 && a * b < 99 && a - b < 99)) && id == ""`

func TestASearchThatRunsOutFailsOnlyItself(t *testing.T) {
	p := wideFleet(t, mixedTags)
	for i, last := range []Fallback{{Resource: "T-1"}, searchWhere(`id == "T-2"`)} {
		r := bookElse(searchWhere(costly), last)
		must(t, r.Validate())
		e, work := p.commit(t, p.accept(fmt.Sprint("a:", i), r))
		res := decoded(t, e.result)
		equal(t, "cause", res.Cause, schema.CauseTooCostly)
		equal(t, "slots", res.Slots(), []schema.Slot{{Resource: fmt.Sprint("T-", i+1), Window: r.Needs[0].Window, Choice: 2}})
		equal(t, "work is within the budget", work < WorkMax*11/10, true)
	}
}

// One primary remembers answers and taken resources from write to write, and the other has just
// started. They must agree even on which search runs out of work, and at which resource.
func TestResultsDoNotDependOnWhatIsRemembered(t *testing.T) {
	p, rng := wideFleet(t, uniqueTags), rand.New(rand.NewPCG(8, 0))
	for n := 20; n < wideFleetSize; n += 1 + rng.IntN(2) {
		r := bookElse()
		r.Needs[0].Resource = fmt.Sprint("T-", n)
		p.write(t, fmt.Sprint("held:", n), r)
	}
	causes := map[schema.Cause]int{}
	for i := range 12 {
		r := bookElse(searchWhere(costly), searchWhere(fmt.Sprintf(`"unit-%d" in tags`, rng.IntN(wideFleetSize))), searchWhere(`"foam" in tags`))
		r.Needs[0].Else[0].WithinM = uint32(rng.IntN(300_000))
		r.Needs = slices.Repeat(r.Needs, 1+rng.IntN(3))
		w := p.accept(fmt.Sprint("a:", i), r)
		cold := &primary{Tables: p.Fork()}
		want, _ := cold.decide(w)
		got, _ := p.commit(t, w)
		equal(t, "result", decoded(t, got.result), decoded(t, want.result))
		equal(t, "budget", p.rules.merge.budget, cold.rules.merge.budget)
		causes[decoded(t, got.result).Cause]++
	}
	equal(t, "some ran out and some didn't", len(causes) > 1 && causes[schema.CauseTooCostly] > 0, true)
}

func TestABatchAsksAConditionOnce(t *testing.T) {
	for where, tags := range map[string]func(int) []string{
		`tags.exists(t, t.startsWith("type1"))`:                             mixedTags,
		`id.matches("^H-[0-9]+$") || tags.exists(t, t.startsWith("type1"))`: uniqueTags,
	} {
		p := wideFleet(t, tags)
		_, first := p.commit(t, p.accept("a:1", bookElse(searchWhere(where))))
		_, second := p.commit(t, p.accept("a:2", bookElse(searchWhere(where))))
		if second > first/8 {
			t.Errorf("%s: the first write took %d of work, and the second %d", where, first, second)
		}
	}
}

func TestAnswersFollowAResourceThatChanges(t *testing.T) {
	p := newPrimary()
	for i, where := range []string{`"foam" in tags`, `lat > 44.5`, `resource.lon > -120.5`, `distance_km > 9`} {
		r := bookAt(i, ana)
		r.Needs[0].Resource, r.Needs[0].Else = "", []Fallback{{Kind: "tender", WithinM: WithinMaxM, Near: new(geo.PointAt(44, -121)), Where: where}}
		p.write(t, fmt.Sprint("before:", i), putAt("A", 44, -121, "pump"))
		equal(t, where+" before", p.write(t, fmt.Sprint("a:", i), r).Outcome, schema.Rejected)
		p.write(t, fmt.Sprint("after:", i), putAt("A", 45, -120, "foam"))
		equal(t, where+" after", p.write(t, fmt.Sprint("b:", i), r).Outcome, schema.Booked)
	}
}

// CEL counts nothing for constants, for && and ||, or for a turn of exists_one.
func TestLoopsOverConstantsAreCharged(t *testing.T) {
	zeros := func(n int) string { return "[0" + strings.Repeat(",0", n-1) + "]" }
	where := fmt.Sprintf(`id != "" && %s.exists_one(a, %s.exists_one(b, %sfalse))`, zeros(20), zeros(100), strings.Repeat("true&&", 30))
	p := newPrimary()
	for n := range 400 {
		p.write(t, fmt.Sprint("put:", n), putAt(fmt.Sprint("T-", n), 44, -121))
	}
	p.write(t, "first", bookElse())
	r := bookElse(searchWhere(where))
	must(t, r.Validate())
	equal(t, "cause", p.write(t, "a:1", r).Cause, schema.CauseTooCostly)

	many := "(tags" + strings.Repeat("+tags", 9) + ")"
	endless := bookElse(searchWhere(fmt.Sprintf(`%s.exists_one(a, %s.exists_one(b, %sfalse))`, many, zeros(100), strings.Repeat("true&&", 30))))
	equal(t, "one that could take a large part of the budget at once is valid", endless.Validate() == nil, false)
}

// One answer serves all candidates that agree in what the condition reads, and is kept from write to write.
func TestAConditionCostsTheSameWhicheverCandidateCameFirst(t *testing.T) {
	where := `(kind == "tender" ? [0] : [1]).exists_one(a, [0` + strings.Repeat(",0", 150) + `].exists_one(b, true&&true&&true&&false))`
	var tags []string
	for n := range TagsMax {
		tags = append(tags, fmt.Sprint("t", n))
	}
	p := newPrimary()
	p.write(t, "put:1", putAt("T-14", 44, -121))
	p.write(t, "put:2", putAt("tagged", 44.1, -121, tags...))
	p.write(t, "first", bookElse())
	r := bookElse(searchWhere(where))
	must(t, r.Validate())
	p.write(t, "a:1", r)
	p.write(t, "put:3", putAt("tagged", 44.1, -121))

	w, restarted := p.accept("a:2", r), new(Rules)
	p.rules.Decide(p.Tables, w)
	restarted.Decide(p.Tables, w)
	equal(t, "the budget that is left", p.rules.merge.budget.left, restarted.merge.budget.left)
}

func TestATrueConditionNeverFailsInSilence(t *testing.T) {
	var tags []string
	for n := range TagsMax - 2 {
		tags = append(tags, fmt.Sprint(strings.Repeat("x", TagMax-2), n))
	}
	p := newPrimary()
	p.write(t, "put:1", putAt("T-14", 44, -121))
	p.write(t, "put:2", putAt("near", 44.1, -121, append(tags, "night-ops", "type1")...))
	p.write(t, "put:3", putAt("far", 45, -121, "night-ops", "type1"))
	p.write(t, "first", bookElse())

	long := `tags.exists(t, ` + strings.Repeat(`t.matches("(a?){40}y") || `, 3) + `t == "type1")`
	r := bookElse(searchWhere(long))
	must(t, r.Validate())
	equal(t, "beyond the limit for one candidate", p.write(t, "a:1", r).Cause, schema.CauseTooCostly)

	res := p.write(t, "a:2", bookElse(searchWhere(`tags.exists(a, tags.exists(b, a == "type1" && b == "night-ops"))`)))
	equal(t, "within its estimate", res.Slots()[0].Resource, "near")
}

// Memory stands in for time here.
func TestADivertReadsFewClaimsThatItCannotDisplace(t *testing.T) {
	const units, claims = 20, 512
	p, all := newPrimary(), schema.Window{End: claims}
	for n := range units {
		unit := fmt.Sprint("T-", n)
		p.write(t, "put:"+unit, putAt(unit, 44, -121))
		for start := schema.Minute(0); start < claims; start++ {
			p.write(t, fmt.Sprint(unit, ":", start), Request{Op: Book, Needs: []Need{{Resource: unit, Window: schema.Window{Start: start, End: start + 1}}}})
		}
	}
	r := Request{Op: Book, By: dispatcher, Needs: []Need{{Resource: "T-0", Window: all, Else: slices.Repeat([]Fallback{searchWhere("")}, FallbacksMax)}}}
	for n := range DivertMax {
		r.Divert = append(r.Divert, fmt.Sprint("T-0:", n))
	}
	w := p.accept("divert", r)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	p.decide(w)
	runtime.ReadMemStats(&after)
	if used := after.TotalAlloc - before.TotalAlloc; used > 256<<10 {
		t.Errorf("it took %d KB", used>>10)
	}
}

// CEL goes on after an error, and words each one. Memory stands in for time here.
func TestAConditionThatDoesNotCompileIsChargedForItsErrors(t *testing.T) {
	p := newPrimary()
	p.write(t, "put:1", putAt("T-14", 44, -121))
	p.write(t, "put:2", putAt("T-15", 44, -121))
	p.write(t, "first", bookElse())
	bytesPerWork := func(part string) uint64 {
		r := bookElse()
		for i := range 4 {
			where := fmt.Sprintf("%s%d<%d", strings.Repeat(part, (WhereMax-30)/len(part)), rand.Int64(), i) // which no cache has
			r.Needs[0].Else = append(r.Needs[0].Else, searchWhere(where))
		}
		w := p.accept("a:1", r)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, work := p.decide(w)
		runtime.ReadMemStats(&after)
		return (after.TotalAlloc - before.TotalAlloc) / uint64(work)
	}
	sound := bytesPerWork("1<1||")
	for _, part := range []string{"a<a||", "a+a||", "$[1.0]", "id<=="} {
		if got := bytesPerWork(part); got > sound {
			t.Errorf("%s: a unit of work takes %d bytes, and with a sound condition %d", part, got, sound)
		}
	}
}

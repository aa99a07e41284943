package condition

import (
	"runtime"
	"slices"
	"strings"
	"testing"

	"emberline/internal/schema"
	"emberline/internal/schema/geo"
)

func TestConditions(t *testing.T) {
	r := schema.Resource{ID: "T-14", Kind: "tender", At: geo.PointAt(44.1, -121), Tags: []string{"type1", "foam"}, InService: true}
	c := candidate{Resource: &r, distance: geo.PointAt(44, -121).Vector().DistanceTo(r.At.Vector())}
	for text, want := range map[string]bool{
		`"type1" in tags && kind == "tender" && in_service`:                  true,
		`resource.lat > 44 && candidate.lon == -121.0`:                       true,
		`distance_km == 11.119`:                                              true,
		`candidate.tags.exists(t, t.startsWith("fo"))`:                       true,
		`tags.all(a, ["foam", "type1"].exists(b, a == b))`:                   true,
		`size(tags.filter(t, t.contains("o"))) == 1`:                         true,
		`id.matches("^T-[0-9]+$") && matches(kind, "(?i)TENDER")`:            true,
		`resource.id in ["T-15", "T-16"]`:                                    false,
		`[44, 50.5].exists(south, lat > south) && tags[[1, 0][0]] == "foam"`: true,
		`tags[2] == "x"`:               false,
		`!(1 / (size(tags) - 2) == 0)`: false,
	} {
		cond := whereOf(text)
		if cond.err != nil {
			t.Fatal(cond.err)
		}
		if got, _ := cond.admits(&c); got != want {
			t.Errorf("%s: got %v", text, got)
		}
	}
}

func TestRefusedConditions(t *testing.T) {
	for text, problem := range map[string]string{
		`lat >`:                    "compile",
		`resource.colour == "red"`: "compile",
		`lat + 1.0`:                "not true or false",
		`dyn(id)`:                  "not true or false",
		`{"a": 1, "b": 2}.filter(k, true)[0] == "a"`:                 "map",
		`timestamp(0).getHours("Local") == 0`:                        "time",
		`tags.map(t, t + t) == tags`:                                 "compile",
		`id.matches(kind)`:                                           "literal",
		`id.matches("\\pL")`:                                         "literal",
		`id.matches()`:                                               "compile",
		`[].all(a, [].all(b, [].all(c, true)))`:                      "nesting",
		`[[[[[1]]]]] == []`:                                          "nesting",
		`[tags, tags] == [tags]`:                                     "lists",
		`[dyn(tags)] == []`:                                          "lists",
		`[].all(a, a["key"] == 1)`:                                   "compile",
		`id.matches("(")`:                                            "bad pattern",
		`id.matches("(a?){500}")`:                                    "too complex",
		`tags.all(a, tags.all(b, tags.all(c, a != c)))`:              "nesting",
		`tags.all(a, tags.all(b, (a + b).contains(b + a)))`:          "too long",
		strings.Repeat("(", 100) + "true" + strings.Repeat(")", 100): "compile",
	} {
		if err := whereOf(text).err; err == nil || !strings.Contains(err.Error(), problem) {
			t.Errorf("%s: got %v, want %q", text, err, problem)
		}
	}
}

// Compiling happens before any budget can stop it, at every replica that executes the write.
// Memory stands in for time here.
func TestCompilingIsBounded(t *testing.T) {
	const bytesMax = 4 << 20
	list := func(depth int, item string) string {
		return strings.Repeat("[", depth) + item + strings.Repeat("]", depth)
	}
	for _, text := range []string{
		"[1].all(a," + strings.Repeat("[{{a:a}:{a:a}}].all(a,", 7) + "true" + strings.Repeat(")", 8),
		"[1].all(a," + strings.Repeat("[[[[[a]]]]].all(a,", 22) + "true" + strings.Repeat(")", 23),
		list(29, "1") + ".all(a," + list(28, "a") + ".all(b,[" + strings.Repeat("b,", 150) + "b]==[]))",
		list(listsMax, "1") + ".all(a," + list(listsMax, "a") + ".all(b,[" + strings.Repeat("b,", 200) + "b]==[]))",
		`id.matches("(` + strings.Repeat("a", 480) + `){1000}")`,
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_ = new(condition).compile(source{text: text})
		runtime.ReadMemStats(&after)
		if used := after.TotalAlloc - before.TotalAlloc; used > bytesMax {
			t.Errorf("%s: took %d MB to compile", text, used>>20)
		}
	}
}

func TestListsAreChargedByTheItem(t *testing.T) {
	c := candidate{Resource: &schema.Resource{Tags: slices.Repeat([]string{"foam"}, schema.TagsMax)}}
	for text, items := range map[string]int{
		`tags == tags`:                 schema.TagsMax,
		`size(tags + tags + tags) > 0`: 5 * schema.TagsMax,
		`tags.filter(t, true) == tags`: schema.TagsMax,
	} {
		if ok, cost := whereOf(text).admits(&c); !ok || cost < items {
			t.Errorf("%s: got %v for %d, want true for at least %d", text, ok, cost, items)
		}
	}
}

// If this fails after an upgrade of CEL, results would change. Mend the costs, not the figures.
func TestTheCostsOfConditionsNeverChange(t *testing.T) {
	long := strings.Repeat("ab", nameSize/2)
	c := candidate{Resource: &schema.Resource{ID: long, Kind: "tender", Tags: slices.Repeat([]string{long}, schema.TagsMax), InService: true}}
	for text, want := range map[string]int{
		`in_service && lat < 44.5 || kind == "dozer"`:                       3,
		`"foam" in tags || id in ["T-15", "T-16"]`:                          34,
		`id.contains(id + "x") || id.startsWith(kind) || id.endsWith(kind)`: 187,
		`id.matches("^(ab|c)+$") && id < kind`:                              182,
		`tags.all(a, tags.exists(b, a != b) || size(a) > 3)`:                19714,
		`tags.exists_one(t, (t + t).contains(id))`:                          11491,
		`size(tags.filter(t, bytes(t) == bytes(id)) + tags) > 0`:            2326,
		`(lat > 0 ? [id] : tags)[0] == string(int(distance_km))`:            7,
	} {
		cond := whereOf(text)
		if cond.err != nil {
			t.Fatal(cond.err)
		}
		if _, got := cond.admits(&c); got != want {
			t.Errorf("%s costs %d, not %d", text, got, want)
		}
	}
}

func FuzzCondition(f *testing.F) {
	f.Add(`tags.exists(t, t.matches("^ty")) && distance_km < 5`)
	f.Add(`tags[int(lat)] == string(bytes(id))`)
	r := schema.Resource{ID: "T-14", Kind: "tender", At: geo.PointAt(44, -121), Tags: []string{"type1"}, InService: true}
	f.Fuzz(func(t *testing.T, text string) {
		if len(text) > 512 { // booking.WhereMax
			t.Skip()
		}
		admitted, cost := whereOf(text).admits(&candidate{Resource: &r})
		again, costAgain := whereOf(text).admits(&candidate{Resource: &r})
		if admitted != again || cost != costAgain {
			t.Fatalf("got %v for %d, then %v for %d", admitted, cost, again, costAgain)
		}
	})
}

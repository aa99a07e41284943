package demo

// The page has its own code for folding names and for "as capable", since it must work while its replica is out of reach.
// These tests hold it and the replica to the same examples.

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/go-json-experiment/json"
	"golang.org/x/text/unicode/rangetable"

	"emberline/client"
	"emberline/internal/fold"
)

type ruleExamples struct {
	SameNames [][]string          `json:"same_names"` // names of different lists differ
	Fleet     map[string][]string `json:"fleet"`      // each unit's tags
	AsCapable []searchExample     `json:"as_capable"`
	Shunning  []searchExample     `json:"shunning"`
}

type searchExample struct {
	Tags  []string `json:"tags"`
	Where string   `json:"where"`
	Shun  string   `json:"shun"`
	Suit  []string `json:"suit"`
}

func readRuleExamples() (examples ruleExamples) {
	check(json.Unmarshal(must(os.ReadFile("testdata/rules.json")), &examples))
	return examples
}

// compute runs an expression of `it` with what one of the page's files exports as `m`.
func (b tab) compute(result any, file, expression string, it any) {
	b.t.Helper()
	answer := b.page.MustEval(fmt.Sprintf(`async (text) => { const [m, it] = [await import('/page/%s'), JSON.parse(text)]; return JSON.stringify(%s); }`, file, expression), asJSON(it))
	check(json.Unmarshal([]byte(answer.Str()), result))
}

func TestThePageFoldsNamesAsTheReplicaDoes(t *testing.T) {
	var names []string
	keys := map[string]bool{}
	for _, same := range readRuleExamples().SameNames {
		if keys[fold.Key(same[0])] || slices.ContainsFunc(same, func(name string) bool { return !fold.Same(name, same[0]) }) {
			t.Errorf("%q is not one name of its own", same)
		}
		keys[fold.Key(same[0])], names = true, append(names, same...)
	}
	rangetable.Visit(rangetable.Assigned("15.0.0"), func(r rune) {
		if r < 0xd800 || 0xf900 <= r && r < 0xf0000 { // the rest is surrogates, or for private use
			names = append(names, fmt.Sprintf("a%c %[1]c\u0301", r))
		}
	})
	page := newRig(t, oneOffice).open(engine, office)
	page.sees("#me", engine)
	var got []string
	page.compute(&got, "words.js", "it.map((name) => m.fold(name))", names)
	differing := 0
	for i, name := range names {
		if got[i] != fold.Key(name) {
			if differing++; differing <= 10 {
				t.Errorf("the page folds %+q to %+q, and the replica to %+q", name, got[i], fold.Key(name))
			}
		}
	}
}

func TestThePageAndTheReplicaFindTheSameUnitsAsCapable(t *testing.T) {
	r, examples := newEmptyRig(t, oneOffice), readRuleExamples()
	here := client.Point{Lat: 44, Lon: -121}
	for id, tags := range examples.Fleet {
		r.write(dispatcher, office, client.Write{PutResource: &client.Resource{ID: id, Kind: "engine", Lat: here.Lat, Lon: here.Lon, Tags: tags, InService: true}})
	}
	expect := func(whose string, e searchExample, f client.Fallback) {
		t.Helper()
		free, err := client.Collect(r.at[office].Available(t.Context(), client.Search{Kind: "engine", Near: here, WithinKM: 1, Start: hour(0), End: hour(1), Tags: f.Tags, Where: f.Where}))
		var got []string
		for _, unit := range free {
			got = append(got, unit.ID)
		}
		if slices.Sort(got); err != nil || !slices.Equal(got, e.Suit) {
			t.Errorf("for %+v, %s search %+v finds %q, %v", e, whose, f, got, err)
		}
	}
	page := r.open(dispatcher, office)
	page.sees("#paging", "of 6")
	for i, e := range examples.AsCapable {
		var search client.Fallback
		page.compute(&search, "capable.js", "m.demanding(it)", e.Tags)
		expect("the page's", e, search)

		// A search from afar finds nothing, and its offer then has the replica's own.
		w := booking("", "", "", hour(i+1), hour(i+2), client.Fallback{Kind: "engine", Near: &client.Point{Lat: here.Lat + 0.1, Lon: here.Lon}, WithinKM: 1, Tags: e.Tags})
		offers := must(r.at[office].Offers(t.Context(), client.OfferTerms{Request: r.write(dispatcher, office, w)[0].ID})).Offers
		if book := offers[0].Book; book != nil {
			expect("the replica's", e, book.Needs[0].Else[0])
		} else if len(e.Suit) > 0 {
			t.Errorf("%+v has no offer", e)
		}
	}
	for _, e := range examples.Shunning {
		var search client.Fallback
		page.compute(&search, "capable.js", "m.shunning(m.shunning([{ kind: 'engine', where: it.where }], ['none']), [it.shun])[0]", e)
		expect("the page's", e, search)
	}
}

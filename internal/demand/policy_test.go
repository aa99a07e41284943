package demand

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/api"
	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/lab/traffic"
	"emberline/internal/schema"
	"emberline/internal/state"
)

func TestSuggest(t *testing.T) {
	var tally Tally
	want := func(site string, resources ...string) {
		for _, r := range resources {
			tally.Add(client.Entry{Site: site, Write: &client.Write{Book: &client.Book{Needs: []client.Need{{Resource: r}}}},
				Result: client.Result{Slots: []client.Slot{{Resource: "found"}}}})
		}
	}
	want("camp", "T-1", "T-2", "T-2", "T-2", "T-3", "T-4", "", "")
	want("office", "T-2", "T-3", "T-4", "T-4")
	if got, want := tally.Suggest("camp", 9), []Use{{"T-2", 3, 1}, {"found", 2, 0}, {"T-1", 1, 0}}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

// A season is the traffic around one absence of the site away.
type season struct {
	fleet                         int
	before, past, missed, backlog []client.Entry // past is only for planning
}

const away = "camp-away"

// A policy chooses what the site that is away gets.
type policy struct {
	name           string
	keep, skipHold bool
	choose         func(t *Tally, fleet int) []string
}

func TestAnySpellingCountsForItsResource(t *testing.T) {
	var tally Tally
	tally.Know([]string{"T-14", "H-1", "h-1"})
	for _, typed := range []string{"t-14", "T-14", "H-1"} {
		tally.Add(client.Entry{Site: "camp", Write: &client.Write{Book: &client.Book{Needs: []client.Need{{Resource: typed}}}}})
	}
	if got := tally.Suggest("camp", 9); !slices.Equal(got, []Use{{"T-14", 2, 0}, {"H-1", 1, 0}}) {
		t.Errorf("got %v", got)
	}
}

func suggested(part int) func(*Tally, int) []string {
	return func(t *Tally, fleet int) []string {
		return Resources(t.Suggest(away, min(fleet/part, schema.HoldResourcesMax)))
	}
}

func ranked(by func(a, b Use) int) func(*Tally, int) []string {
	return func(t *Tally, fleet int) []string {
		var uses []Use
		for r, own := range t.bySite[away] {
			uses = append(uses, Use{r, own, t.all[r] - own})
		}
		slices.SortFunc(uses, func(a, b Use) int { return cmp.Or(by(a, b), cmp.Compare(a.Resource, b.Resource)) })
		return Resources(uses[:min(len(uses), fleet/6)])
	}
}

var policies = []policy{
	{name: "plain"},
	{name: "keep", keep: true},
	{name: "suggested", keep: true, choose: suggested(6)},
	{name: "suggested-no-hold-first", keep: true, skipHold: true, choose: suggested(6)},
	{name: "suggested-twelfth", keep: true, choose: suggested(12)},
	{name: "most-wanted", keep: true, choose: ranked(func(a, b Use) int { return b.Own - a.Own })},
	{name: "largest-share", keep: true, choose: ranked(func(a, b Use) int { return b.Own*(a.Own+a.Others+2) - a.Own*(b.Own+b.Others+2) })},
}

// BenchmarkPolicies runs the real rules, without replicas, and reports what each policy gains and
// costs. The hold is in force for the whole absence. Use -benchtime 1x.
func BenchmarkPolicies(b *testing.B) {
	for _, s := range []struct {
		name string
		make func() season
	}{
		{"settle", func() season { return planned(200_000, 2) }},
		{"settle-quiet-camp", func() season { return planned(10_000, 2) }},
		{"settle-fire-moved", func() season { return planned(200_000, 1) }},
		{"attack", func() season { return attack(14) }},
		{"attack-overloaded", func() season { return attack(28) }},
	} {
		b.Run(s.name, func(b *testing.B) {
			traffic := s.make()
			start := &store{tables: state.New()}
			for _, e := range traffic.before {
				start.accept(start.tables, e, booking.InTouch, policy{})
			}
			var tally Tally
			rehearsal := &store{tables: start.tables.Fork(), seq: start.seq, commit: start.commit}
			for _, e := range traffic.past {
				_, r := rehearsal.accept(rehearsal.tables, e, booking.InTouch, policy{})
				for _, slot := range r.Slots() {
					e.Result.Slots = append(e.Result.Slots, client.Slot{Resource: slot.Resource})
				}
				tally.Add(e)
			}
			for _, p := range policies {
				b.Run(p.name, func(b *testing.B) {
					(&store{tables: start.tables.Fork(), seq: start.seq, commit: start.commit}).try(b, traffic, p, &tally)
				})
			}
		})
	}
}

// A store commits each write at once, unless it is given an overlay.
type store struct {
	tables      *state.Tables
	rules       booking.Rules
	seq, commit uint64
}

func (s *store) accept(r state.Reader, e client.Entry, reach booking.Reach, p policy) (*bayou.Write, *schema.Result) {
	e.By = &client.Author{Name: "desk", Rights: "dispatcher"}
	request, err := api.RequestOf(e)
	if err != nil {
		panic(err)
	}
	if e.Write.Book != nil || e.Write.Amend != nil {
		request.Keep, request.SkipHold = p.keep, p.skipHold
	}
	s.seq++
	w := &bayou.Write{Name: bayou.Name{Stream: 1, Seq: s.seq}, ID: e.Write.ID}
	request.Accepted = uint32(day0.Unix())
	row, _ := s.rules.Offer(r, w.Name, w.ID, &request, booking.Setting{Reach: reach, MayCover: true})
	if w.Body = request.Encode(); row == "" {
		row, _ = s.rules.Decide(r, w)
	}
	return w, s.apply(r, w, row)
}

func (s *store) apply(r state.Reader, w *bayou.Write, row string) *schema.Result {
	result := new(schema.Result)
	err := result.Decode(row)
	if overlay, ok := r.(*state.Overlay); ok {
		overlay.Apply(1, w.Seq, w.ID, row)
	} else if s.commit++; err == nil {
		err = s.tables.Apply(s.commit, 1, w.Seq, w.ID, row)
	}
	if err != nil {
		panic(err)
	}
	return result
}

// A share counts how often something is so.
type share struct{ yes, all int }

func (s *share) add(yes bool) {
	if s.all++; yes {
		s.yes++
	}
}

func (s *store) try(b *testing.B, traffic season, p policy, tally *Tally) {
	var held []string
	if p.choose != nil {
		held = p.choose(tally, traffic.fleet)
		hold := &client.PutHold{ID: "hold", Site: away, Resources: held, Start: day0, End: day0.AddDate(1, 0, 0), When: client.Always}
		s.accept(s.tables, client.Entry{Write: &client.Write{ID: "hold", PutHold: hold}}, booking.InTouch, p)
	}
	camp := s.tables.Fork().Overlay()
	var connectedRejected, changed, rejected, first, covered, broken share
	for _, e := range traffic.missed {
		if _, r := s.accept(s.tables, e, booking.InTouch, p); e.Write.Book != nil {
			connectedRejected.add(r.Outcome == schema.Rejected)
		}
	}
	for _, e := range traffic.backlog {
		w, shown := s.accept(camp, e, booking.CutOff, p)
		row, _ := s.rules.Decide(s.tables, w)
		final := s.apply(s.tables, w, row)
		if e.Write.Book != nil || e.Write.Amend != nil {
			changed.add(!schema.SameSlots(shown.Slots(), final.Slots()))
			covered.add(shown.CoveredBy() != "")
			broken.add(final.Breach() != schema.CauseNone)
		}
		if e.Write.Book != nil {
			rejected.add(final.Outcome == schema.Rejected)
			first.add(final.Outcome == schema.Booked && final.Cause == schema.CauseNone)
		}
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(len(held)), "held")
	b.ReportMetric(float64(broken.yes), "broken")
	for unit, s := range map[string]share{"%changed": changed, "%covered": covered, "%rejected": rejected, "%first": first, "%others-rejected": connectedRejected} {
		b.ReportMetric(100*float64(s.yes)/float64(s.all), unit)
	}
}

var day0 = traffic.SeasonStart

// planned is the traffic of the settle benchmark at the size small. While it is away, the third camp
// books as camp number like does.
func planned(backlog, like int) season {
	world, rng := traffic.NewWorld(traffic.Config{Seed: 1, Camps: 3}), rand.New(rand.NewPCG(1, 1))
	var s season
	for _, w := range slices.Concat(world.Fleet(), world.History(2_000_000, 0)) {
		s.before = append(s.before, client.Entry{Write: &w})
	}
	draw := func(n int, sites []string, camps []int) (entries []client.Entry) {
		var clients []*traffic.Client
		for i := range 20 * len(camps) {
			clients = append(clients, world.NewClient(camps[i%len(camps)]))
		}
		for range n {
			i := rng.IntN(len(clients))
			entries = append(entries, client.Entry{Site: sites[i%len(sites)], Write: new(clients[i].Next())})
		}
		return entries
	}
	// The repeats give each site about its share of the writes.
	sites, camps := []string{"a", "a", "a", "b", "b", "office", away}, []int{0, 0, 0, 1, 1, traffic.Office, 2}
	s.fleet, s.past = len(world.Fleet()), draw(100_000, sites, camps)
	s.missed, s.backlog = draw(1_000_000, sites[:6], camps[:6]), draw(backlog, sites[6:], []int{like})
	return s
}

// attack is quite another traffic. Four camps, 40 km apart in a row, share 240 tenders. Nobody names
// a resource: each of a camp's requests an hour asks for the nearest tender within the next three hours.
func attack(perHour int) season {
	rng, sites := rand.New(rand.NewPCG(2, 2)), []string{"a", away, "b", "c"}
	near := func(site int) *client.Point {
		return &client.Point{Lat: 44 + 0.36*float64(site) + 0.12*rng.NormFloat64(), Lon: -121 + 0.17*rng.NormFloat64()}
	}
	s, ids := season{fleet: 240}, 0
	write := func(site int, w client.Write) client.Entry {
		ids++
		w.ID = fmt.Sprint("w:", ids)
		return client.Entry{Site: sites[site], Write: &w}
	}
	for i := range s.fleet {
		at := near(i % len(sites))
		s.before = append(s.before, write(0, client.Write{PutResource: &client.Resource{ID: fmt.Sprint("T-", i), Kind: "tender", Lat: at.Lat, Lon: at.Lon, InService: true}}))
	}
	for hour := range 72 + 36 {
		for i := range perHour * len(sites) {
			site, start := i%len(sites), day0.Add(time.Duration(60*hour+rng.IntN(180))*time.Minute)
			search := client.Fallback{Kind: "tender", WithinKM: 40, Near: near(site)}
			later := search
			later.ShiftMinutes, later.UntilMinutes = 30, 120
			need := client.Need{Start: start, End: start.Add(time.Duration(60+rng.IntN(240)) * time.Minute), Else: []client.Fallback{search, later}}
			switch e := write(site, client.Write{Book: &client.Book{Needs: []client.Need{need}}}); {
			case hour < 72:
				s.past = append(s.past, e)
			case e.Site == away:
				s.backlog = append(s.backlog, e)
			default:
				s.missed = append(s.missed, e)
			}
		}
	}
	return s
}

package booking

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/long"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state"
	"emberline/internal/state/register"
)

// This file draws and plays the stories that outage_property_test.go judges. A story is drawn without a look at any state,
// so it can be played in several ways, and stays a story when lines are left out.

// A storyLine is a write at the office (site 0) or at a camp, or else that camp's return. A camp leaves at the first line
// that is not the office's, and again after each return.
type storyLine struct {
	site   int
	now    schema.Minute
	id     string // empty for a return
	urgent bool
	passes int // an express copy commits before at most so many waiting writes
	Request
}

var storySites = []string{"office", "ridge", "gulch"}

// The needs of a story lie in the ten hours or so from this minute.
const storyDawn schema.Minute = 1000

// A storyteller draws writes about so few units, hours and requests that they keep meeting.
type storyteller struct {
	*rand.Rand
	now    schema.Minute
	pace   int  // the most minutes between two writes
	keeps  bool // every write has keep
	units  []string
	starts int // how many half hours there are to begin in
	count  int
	books  []storyLine
	others []string // the ids of service windows and holds
	story  []storyLine
}

func newStoryteller(rng *rand.Rand) *storyteller {
	s := &storyteller{Rand: rng}
	s.now, s.units, s.starts = oneOf(s.Rand, 1, 1, storyDawn+70), []string{"A", "D", "B", "C", "E"}[:2+s.IntN(4)], oneOf(s.Rand, 6, 12, 20)
	for _, unit := range []string{"D", "E"} {
		s.add(0, putAt(unit, 44.01, -121, "foam"))
	}
	if s.IntN(2) == 0 {
		s.add(0, s.limit())
	}
	return s
}

func (s *storyteller) one(in int) bool { return s.IntN(in) == 0 }

func (s *storyteller) unit() string { return oneOf(s.Rand, s.units...) }

func (s *storyteller) place() geo.Point { return geo.PointAt(44+0.01*float64(s.IntN(4)), -121) }

func (s *storyteller) incident() string { return oneOf(s.Rand, "Cedar", "Cedar", "Pine") }

func (s *storyteller) window() schema.Window {
	start := storyDawn + schema.Minute(30*s.IntN(s.starts))
	return schema.Window{Start: start, End: start + schema.Minute(30*(1+s.IntN(4)))}
}

func (s *storyteller) need(unit string, w schema.Window) Need {
	n := Need{Resource: unit, Window: w}
	for range oneOf(s.Rand, 0, 0, 1, 1, 2) {
		search := Fallback{Kind: "tender", WithinM: oneOf[uint32](s.Rand, 1500, 20_000), Near: oneOf(s.Rand, nil, new(s.place())), Tags: oneOf(s.Rand, nil, nil, []string{"foam"})}
		n.Else = append(n.Else, oneOf(s.Rand, search, search, Fallback{Resource: s.unit()}, Fallback{Resource: s.unit()}, Fallback{Shift: 60}, Fallback{Shift: 30, Until: 90}))
	}
	if len(n.Else) == 1 && n.Else[0].Near != nil && s.one(2) {
		n.Resource = ""
	}
	return n
}

// needsLike returns new needs, or some that overlap those of a book.
func (s *storyteller) needsLike(book *storyLine) (needs []Need) {
	unit, w := s.unit(), s.window()
	if book != nil && !s.one(4) {
		unit, w = cmp.Or(book.Needs[0].Resource, unit), book.Needs[0].Window
		w = oneOf(s.Rand, w, schema.Window{Start: w.Start, End: w.End + 60}, schema.Window{Start: w.Start, End: w.Start + 20}, schema.Window{Start: w.End - 20, End: w.End + 30})
	}
	if needs = append(needs, s.need(unit, w)); s.one(5) {
		needs = append(needs, s.need(oneOf(s.Rand, unit, s.unit()), s.window()))
	}
	return needs
}

// earlierBook returns one that an author may mostly edit, or nil.
func (s *storyteller) earlierBook(by schema.Author) *storyLine {
	for try := 0; try < 8 && len(s.books) > 0; try++ {
		if b := &s.books[s.IntN(len(s.books))]; by.Rights > schema.Crew || cmp.Or(b.For, b.By.Name) == by.Name || s.one(20) {
			return b
		}
	}
	return nil
}

func (s *storyteller) book(by schema.Author) Request {
	r := Request{Op: Book, Incident: s.incident(), Number: oneOf(s.Rand, "", "", "", "E-1", "E-2", "E-3")}
	like := oneOf(s.Rand, nil, s.earlierBook(dispatcher))
	if r.Needs = s.needsLike(like); like != nil && s.one(8) {
		r.Number, r.Incident = like.id, like.Incident
		setIf(&r.IfUnfilled, &Listing{Booking: like.id, Hours: []schema.Window{like.Needs[0].Window}}, s.one(2))
	}
	if by.Rights > schema.Crew {
		if r.For = oneOf(s.Rand, "", ana.Name, ben.Name); like != nil && !s.one(3) {
			r.Divert = []string{like.id}
			setIf(&r.IfVersions, []Versioned{{like.id, like.id}}, s.one(3))
		} else if s.one(6) {
			r.Divert = []string{"hold-" + oneOf(s.Rand, storySites...)}
		}
	}
	return r
}

// step returns a book, an amend, a release or a cancel.
func (s *storyteller) step(by schema.Author) (r Request) {
	switch b, roll := s.earlierBook(by), s.IntN(20); {
	case b == nil || roll < 10:
		r = s.book(by)
	case roll < 14:
		r = Request{Op: Amend, Booking: b.id, Needs: s.needsLike(b)}
	case roll < 15:
		r = Request{Op: Amend, Booking: b.id, Sets: IncidentPart, Incident: s.incident()}
		setIf(&r.For, oneOf(s.Rand, "", ana.Name, ben.Name), by.Rights > schema.Crew)
	case roll < 17:
		r = releaseOf(b.id, oneOf(s.Rand, 0, b.Needs[0].Start+20, b.Needs[0].End-10))
	default:
		r = cancelOf(b.id)
		if kept := s.earlierBook(by); kept != nil && kept.id != b.id && s.one(4) {
			r.IfVersions = []Versioned{{kept.id, kept.id}}
		}
	}
	setIf(&r.IfVersion, r.Booking, s.one(6))
	setIf(&r.Override, "lives at risk", by.Rights > schema.Crew && len(r.Needs) > 0 && s.one(12))
	r.Keep = r.Op.books() && (s.keeps || s.one(2))
	return r.from(by)
}

func (s *storyteller) condition() string {
	w, b := s.window(), s.earlierBook(dispatcher)
	during := fmt.Sprintf("'%s', '%s'", w.Start.Time().Format(time.RFC3339), w.End.Time().Format(time.RFC3339))
	if b == nil || s.one(2) {
		return ""
	}
	return oneOf(s.Rand, "stands('"+b.id+"')", "!stands('"+b.id+"')", "free('"+s.unit()+"', "+during+")", "units('Cedar', 'tender', "+during+") < 2")
}

func (s *storyteller) plan(by schema.Author) Request {
	for {
		r := Request{Op: Plan, By: by, Keep: s.keeps || s.one(2)}
		for n := range 1 + s.IntN(2) {
			r.Conditions = append(r.Conditions, s.condition())
			for range 1 + s.IntN(3) {
				step := s.step(by)
				step.Keep = r.Keep && step.Op.books()
				r.Steps = append(r.Steps, Step{s.id(by), n, step})
			}
		}
		if r.Validate() == nil { // two steps may have named one booking
			return r
		}
	}
}

// trade returns a plan that books the unit of an earlier book, and moves that book off it if it can.
func (s *storyteller) trade(by schema.Author) Request {
	b := s.earlierBook(by)
	if b == nil || b.Needs[0].Resource == "" {
		return s.plan(by)
	}
	had, keep := b.Needs[0], s.keeps || s.one(2)
	steps := []Step{
		{ID: s.id(by), Request: Request{Op: Book, By: by, Keep: keep, Needs: []Need{{Resource: had.Resource, Window: s.window()}}}},
		{ID: s.id(by), Request: Request{Op: Amend, By: by, Keep: keep, Booking: b.id, Needs: []Need{{Resource: s.unit(), Window: had.Window, Else: []Fallback{{Resource: had.Resource}}}}}},
	}
	return Request{Op: Plan, By: by, Keep: keep, Conditions: []string{""}, Steps: steps}
}

func (s *storyteller) limit() Request {
	l := oneOf(s.Rand, register.Limit{ID: "tenders", Kind: "tender"}, register.Limit{ID: "tenders", Kind: "tender"}, register.Limit{ID: "foam", Tag: "foam"})
	l.Most, l.Per = oneOf[schema.Minute](s.Rand, 100, 150), oneOf[schema.Minute](s.Rand, 200, 300)
	return Request{Op: PutLimit, By: chief, Limit: &l}
}

// change returns a write about the fleet, a hold, an incident or a limit.
func (s *storyteller) change() Request {
	unit, w := schema.Resource{ID: s.unit()}, s.window()
	switch s.IntN(9) {
	case 0, 1:
		unit.Kind, unit.Tags, unit.At, unit.InService = oneOf(s.Rand, "tender", "tender", "engine"), oneOf(s.Rand, nil, []string{"foam"}), s.place(), !s.one(3)
		return Request{Op: Put, By: dispatcher, Resource: unit}
	case 2:
		unit.At = s.place()
		return Request{Op: Move, By: dispatcher, Resource: unit}
	case 3:
		return Request{Op: OutOfService, By: dispatcher, Resource: unit, Window: schema.Window{Start: w.Start, End: w.End + 120}}
	case 4:
		if len(s.others) > 0 {
			return cancelOf(oneOf(s.Rand, s.others...)).from(dispatcher)
		}
	case 5:
		return registering(s.incident(), s.place(), 0)
	case 6:
		if s.one(3) {
			return Request{Op: PutLimit, By: chief, Removes: true, Limit: &register.Limit{ID: oneOf(s.Rand, "tenders", "foam")}}
		}
		return s.limit()
	}
	site := oneOf(s.Rand, "ridge", "ridge", "gulch")
	units := oneOf(s.Rand, nil, []string{unit.ID}, []string{unit.ID}, []string{"A", "D"})
	return Request{Op: PutHold, By: dispatcher, Hold: &schema.HoldTerms{ID: "hold-" + site, Site: site, Resources: units, Window: schema.Window{Start: w.Start - 120, End: w.End + 240}, Always: true}}
}

func (s *storyteller) id(by schema.Author) string {
	s.count++
	return fmt.Sprintf("x.by=%s:%d", by.Name, s.count)
}

func (s *storyteller) author() schema.Author { return oneOf(s.Rand, ana, ben, dispatcher) }

func (s *storyteller) add(site int, r Request) *storyLine {
	s.now += schema.Minute(s.IntN(s.pace + 1))
	line := storyLine{site: site, now: s.now, id: s.id(r.By), Request: r}
	if r.Op == Book {
		s.books = append(s.books, line)
	} else if r.Op == OutOfService {
		s.others = append(s.others, line.id)
	}
	for _, step := range r.Steps {
		if step.Op == Book {
			s.books = append(s.books, storyLine{id: step.ID, Request: step.Request})
		}
	}
	s.story = append(s.story, line)
	return &s.story[len(s.story)-1]
}

// write adds some writes of any sort.
func (s *storyteller) write(site, count int) {
	for range count {
		s.add(site, oneOf(s.Rand, s.step, s.step, s.step, s.step, s.step, oneOf(s.Rand, s.plan, s.plan, s.trade), func(schema.Author) Request { return s.change() })(s.author()))
	}
}

func (s *storyteller) hurry(site int) {
	s.books = s.books[max(0, len(s.books)-oneOf(s.Rand, 3, 100)):] // so that it meets the latest
	line := s.add(site, s.step(s.author()))
	line.urgent, line.passes = true, oneOf(s.Rand, 1000, 1000, s.IntN(12))
}

func (s *storyteller) comeBack(site int) {
	s.now += schema.Minute(s.IntN(4*s.pace + 1))
	s.story = append(s.story, storyLine{site: site, now: s.now})
}

// A staging is one playing of a story.
type staging struct {
	*fire
	camps    map[int]*desk
	express  map[*bayou.Write][]*bayou.Write // by the waiting write that they commit before
	shown    map[string]*schema.Result       // none for "pending"
	final    map[string]*schema.Result
	taken    []string // the ids, in the order in which they were taken
	onCommit func(w *bayou.Write, before *state.Tables)
	ahead    int // express copies that have decided their ids
}

func newStaging(t *testing.T) *staging {
	return &staging{fire: newFire(t), camps: map[int]*desk{}, express: map[*bayou.Write][]*bayou.Write{}, shown: map[string]*schema.Result{}, final: map[string]*schema.Result{}}
}

func (p *staging) play(story []storyLine, hurries bool) *staging {
	for _, l := range story {
		if l.site != 0 && len(p.camps) == 0 {
			p.depart(1)
			p.depart(2)
		}
		d := p.camps[l.site]
		if p.now = l.now; l.site == 0 {
			d = p.office
			d.committed, d.view = p.Tables, p.Overlay()
		}
		if l.id != "" {
			p.accept(d, l, hurries && l.urgent)
		}
		if l.site == 0 || l.id == "" {
			p.commitAll(d)
		}
		if l.id == "" {
			p.depart(l.site)
		}
	}
	return p
}

func (p *staging) depart(site int) {
	p.camps[site] = p.leave(storySites[site])
	p.camps[site].setting = Setting{Reach: CutOff, MayCover: true}
}

func (p *staging) accept(d *desk, l storyLine, hurries bool) {
	r := l.Request
	if r.HasLines(PastLevel) {
		r.Lines = []schema.Line{{ID: uint64(sumOf(r.By.Name)), Epoch: 1}}
	}
	if hurries && len(d.waiting) > 0 {
		if w := d.expressCopy(l.id, r); w != nil {
			passed := d.waiting[max(0, len(d.waiting)-1-l.passes)]
			p.express[passed] = append(p.express[passed], w)
		}
	}
	if result := d.answer(l.id, r); result != "" {
		p.shown[l.id] = decoded(p, result)
	}
}

func (p *staging) commitAll(d *desk) {
	p.rules.Tick(p.now.Time().Add(time.Second))
	for _, w := range d.waiting {
		for _, express := range p.express[w] {
			express.Name = next(p.Tables, 1000)
			if result, _ := p.rules.Decide(p.Tables, express); p.rules.Declines(p.Tables, express, result) == "" {
				p.ahead++
				p.commitOne(express)
			}
		}
		p.commitOne(w)
	}
	d.waiting = nil
}

func (p *staging) commitOne(w *bayou.Write) {
	if p.onCommit != nil {
		defer p.onCommit(w, p.Fork())
	}
	if res := p.pass(w); p.final[w.ID] == nil {
		p.final[w.ID], p.taken = res, append(p.taken, w.ID)
	}
}

// departs reports whether a write has committed otherwise than it was answered.
func (p *staging) departs(id string) bool {
	return outlineOrPending(p.shown[id]) != outlineOrPending(p.final[id])
}

// judgeStories has a judge say what is wrong with the stories of some seeds. It prints a failed one with all the lines left out that can be.
// The sweep sets SEED to begin with new ones.
func judgeStories(t *testing.T, storiesEach int, draw func(*storyteller), judge func(*testing.T, []storyLine) (fault string)) {
	t.Parallel()
	var from uint64
	if long.Exhaustive() {
		from, _ = strconv.ParseUint(os.Getenv("SEED"), 10, 64) // zero without it
	}
	for seed := range uint64(long.Count(10, 50, 2000)) {
		t.Run(fmt.Sprint(from+seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(from+seed, 79))
			var story []storyLine
			for left := storiesEach; story == nil || judge(t, story) == ""; left-- {
				if left == 0 {
					return
				}
				s := newStoryteller(rng)
				draw(s)
				story = s.story
			}
			for before := 0; len(story) != before; {
				before = len(story)
				for i := len(story) - 2; i >= 0; i-- {
					if shorter := slices.Delete(slices.Clone(story), i, i+1); judge(t, shorter) != "" {
						story = shorter
					}
				}
			}
			t.Errorf("%s\n%s", judge(t, story), newStaging(t).play(story, true).recount(story))
		})
	}
}

func (p *staging) recount(story []storyLine) string {
	var b strings.Builder
	for _, l := range story {
		if fmt.Fprintf(&b, "%s at %d: ", storySites[l.site], l.now); l.id == "" {
			b.WriteString("returns\n")
			continue
		} else if l.urgent {
			fmt.Fprintf(&b, "URGENT (passes %d) ", l.passes+1)
		}
		fmt.Fprintf(&b, "%s %s => %s", l.id, worded(&l.Request), outlineOrPending(p.shown[l.id]))
		if p.departs(l.id) {
			b.WriteString(", BUT FINALLY " + outlineOrPending(p.final[l.id]))
		}
		b.WriteString("\n")
	}
	return strings.ReplaceAll(b.String(), "x.by=", "")
}

func outlineOrPending(res *schema.Result) string {
	if res == nil {
		return "pending"
	}
	return outline(res)
}

func worded(r *Request) string {
	words := []string{r.Op.String()}
	say := func(given bool, format string, args ...any) {
		if given {
			words = append(words, fmt.Sprintf(format, args...))
		}
	}
	say(r.Booking != "", "%s", r.Booking)
	for _, n := range r.Needs {
		say(true, "%s%d-%d", n.Resource, n.Start, n.End)
		for _, f := range n.Else {
			say(f.Searches(), "else(search %d m %v %v)", f.WithinM, f.Near, f.Tags)
			say(f.Resource != "", "else(%s)", f.Resource)
			say(f.Shift != 0, "else(shift %d to %d)", f.Shift, f.Until)
		}
	}
	say(r.Incident+r.Number != "", "in %s/%s", r.Incident, r.Number)
	say(r.For != "", "for %s", r.For)
	say(r.At != 0, "at %d", r.At)
	say(r.Divert != nil, "divert %v", r.Divert)
	say(r.IfVersion != "", "if_version")
	say(r.IfVersions != nil, "if_versions %v", r.IfVersions)
	say(r.IfUnfilled != nil, "if_unfilled")
	say(r.Override != "", "override")
	say(r.Keep, "keep")
	say(r.Resource.ID != "", "%v %v", r.Resource, r.Window)
	say(r.Hold != nil, "%v", r.Hold)
	say(r.Limit != nil, "%v remove=%t", r.Limit, r.Removes)
	say(r.Registration != nil, "%v", r.Registration)
	for _, s := range r.Steps {
		say(true, "\n    [%d if %s] %s %s", s.Alternative, cmp.Or(r.Conditions[s.Alternative], "true"), s.ID, worded(&s.Request))
	}
	return strings.Join(words, " ")
}

// expressCopy returns that of a write which the desk is about to accept, or nil if it queues.
func (d *desk) expressCopy(id string, r Request) *bayou.Write {
	waiting := newPlainBacklog()
	for _, w := range d.waiting {
		waiting.add(w.Stream, w.ID, w.Body)
		waiting.streams[w.Stream][w.Seq-1].Stamp = bayou.Stamp(w.Seq)
	}
	r.Site, r.Accepted, r.DatesTicket = d.site, uint32(d.now)*60, true
	rules, ordinary, setting := Rules{}, next(d.view, d.stream), d.setting
	setting.Committed = d.committed
	rules.Offer(d.view, ordinary, id, &r, setting)
	b := Backlog{
		Committed: d.committed, Tentative: d.view, InView: func(bayou.Name) bool { return true }, Whole: true, Writes: waiting, Index: new(BacklogIndex),
		Waiting: func(id string) bool { return d.results[id] != "" },
	}
	passed, why := rules.AsUrgent(&b, id, &r)
	if why != "" {
		return nil
	}
	return &bayou.Write{Name: bayou.Name{Stream: 99, Seq: 1}, ID: id, Body: r.Express(ordinary, passed).Encode()}
}

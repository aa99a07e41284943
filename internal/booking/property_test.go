package booking

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state"
	"emberline/internal/state/paging"
	"emberline/internal/state/spill"
)

// A crowd makes random writes in so small a world that they keep meeting each other.
type crowd struct {
	*rand.Rand
	ids      []string
	sent     []Request
	counters [3]int
}

var crowdConditions = slices.Sorted(maps.Keys(modelConditions))

func newCrowd(seed uint64) *crowd { return &crowd{Rand: rand.New(rand.NewPCG(seed, 0))} }

func oneOf[T any](r *rand.Rand, values ...T) T { return values[r.IntN(len(values))] }

func (c *crowd) resource() string { return fmt.Sprint("R", c.IntN(14)) }
func (c *crowd) kind() string     { return oneOf(c.Rand, "tender", "tender", "aircraft") }
func (c *crowd) point() geo.Point {
	return geo.PointAt(44+0.01*float64(c.IntN(5)), -121+0.01*float64(c.IntN(5)))
}

func (c *crowd) tags() []string {
	return oneOf(c.Rand, nil, nil, []string{"foam"}, []string{"type1", "foam"})
}

func (c *crowd) window() schema.Window {
	start := schema.Minute(15 * c.IntN(40))
	return schema.Window{Start: start, End: start + schema.Minute(15*(1+c.IntN(6)))}
}

// target is a recent id, or one that is about to be used.
func (c *crowd) target() string {
	if len(c.ids) == 0 || c.IntN(8) == 0 {
		return fmt.Sprint("c0:", c.counters[0]+c.IntN(4))
	}
	return c.ids[len(c.ids)-1-c.IntN(min(len(c.ids), 30))]
}

func (c *crowd) version() string { return oneOf(c.Rand, "", "", "", c.target()) }

func (c *crowd) needs() []Need {
	needs := make([]Need, oneOf(c.Rand, 1, 1, 1, 2, 4))
	for i := range needs {
		n := Need{Resource: c.resource(), Window: c.window()}
		for range c.IntN(4) {
			n.Else = append(n.Else, c.fallback())
		}
		if len(n.Else) == 1 && n.Else[0].Near != nil && c.IntN(2) == 0 {
			n.Resource = ""
		}
		needs[i] = n
	}
	return needs
}

func (c *crowd) fallback() Fallback {
	shift := oneOf[int32](c.Rand, 0, 0, 45, -90)
	switch c.IntN(4) {
	case 0:
		return Fallback{Resource: c.resource(), Shift: shift}
	case 1:
		return Fallback{Shift: oneOf[int32](c.Rand, -60, 30, 200)}
	}
	return Fallback{
		Kind: c.kind(), WithinM: oneOf[uint32](c.Rand, 1, 1500, 3000, 20_000), Near: oneOf(c.Rand, nil, new(c.point())),
		Tags: c.tags(), Where: oneOf(c.Rand, "", oneOf(c.Rand, crowdConditions...)), Shift: shift,
	}
}

// credential is one of the few that are current. They turn over, or all would soon be revoked.
func (c *crowd) credential() schema.KeyID {
	n := len(c.ids)/8 + c.IntN(16)
	return schema.KeyID{1, byte(n), byte(n >> 8)}
}

// author mostly has the rights that are needed.
func (c *crowd) author(needed schema.Rights) schema.Author {
	return schema.Author{
		Name: oneOf(c.Rand, "ana", "ana", "ben", "cy"), Issued: uint32(len(c.ids) + c.IntN(50)),
		Rights: oneOf(c.Rand, needed, needed, needed, schema.Admin, schema.Crew+schema.Rights(c.IntN(3))),
		Token:  schema.Credential{ID: c.credential(), Issuer: oneOf(c.Rand, schema.KeyID{}, c.credential())},
		Via:    schema.Credential{ID: c.credential(), Issuer: oneOf(c.Rand, schema.KeyID{}, c.credential())},
	}
}

func (c *crowd) revocation() schema.Revocation {
	return oneOf(c.Rand, schema.Revocation{Token: c.credential()}, schema.Revocation{Replica: c.credential(), Issued: c.IntN(2) == 0},
		schema.Revocation{Name: oneOf(c.Rand, "ana", "ben"), Before: uint32(len(c.ids) + c.IntN(50))})
}

func (c *crowd) next() (id string, r Request) {
	switch n := c.IntN(20); {
	case n < 3 || len(c.ids) < 10:
		r = Request{Op: Put, Resource: schema.Resource{ID: c.resource(), Kind: c.kind(), At: c.point(), Tags: c.tags(), InService: c.IntN(8) > 0}}
	case n == 3 && c.IntN(2) == 0:
		r = Request{Op: Revoke, Revocation: c.revocation(), Note: oneOf(c.Rand, "", "lost")}
	case n < 12:
		r = Request{Op: Book, Needs: c.needs(), Crew: "Engine 41", Note: oneOf(c.Rand, "", "east flank")}
	case n < 16:
		r = Request{Op: Amend, Booking: c.target(), IfVersion: c.version(), Needs: c.needs()}
	default:
		r = Request{Op: Cancel, Booking: c.target(), IfVersion: c.version()}
	}
	if r.IfVersion != "" && c.IntN(2) == 0 {
		r.IfVersion = r.Booking
	}
	switch n := c.IntN(20); {
	case n == 0 && len(c.ids) > 0:
		i := c.IntN(len(c.ids))
		id, r = c.ids[i], c.sent[i]
	case n == 1:
		id = c.target()
	case n == 2:
		id = fmt.Sprintf("%x", c.Uint64())
	default:
		client := c.IntN(len(c.counters))
		c.counters[client] += oneOf(c.Rand, 1, 1, 1, 1, 2, 40)
		id = fmt.Sprintf("c%d:%d", client, c.counters[client])
	}
	r.By = c.author(r.Op.Needs())
	c.ids, c.sent = append(c.ids, id), append(c.sent, r)
	return id, r
}

// accept gives a request the next place in one of a few streams. Its session has been at the
// others, and has written there what r has and perhaps more.
func (c *crowd) accept(r state.Reader, id string, req Request) *bayou.Write {
	const streams = 3
	w := &bayou.Write{Name: next(r, bayou.Stream(c.IntN(streams))), ID: id}
	var after []bayou.Name
	for s := range bayou.Stream(streams) {
		if s != w.Stream && c.IntN(2) == 0 {
			after = append(after, bayou.Name{Stream: s, Seq: r.Passed(uint64(s)) + oneOf[uint64](c.Rand, 0, 1, 3, 30)})
		}
	}
	w.Body = oldBody(req.Encode(), "camp", after)
	return w
}

func next(r state.Reader, s bayou.Stream) bayou.Name {
	return bayou.Name{Stream: s, Seq: r.Passed(uint64(s)) + 1}
}

func decoded(t testing.TB, row string) *schema.Result {
	t.Helper()
	var res schema.Result
	must(t, res.Decode(row))
	return &res
}

// An entry is a write with its result.
type entry struct {
	*bayou.Write
	result string
}

func (e entry) applyTo(t testing.TB, tables *state.Tables, commit int) {
	if err := tables.Apply(uint64(commit), uint64(e.Stream), e.Seq, e.ID, e.result); err != nil {
		t.Fatalf("%s: %v", e.ID, err)
	}
}

// A branch is tables and an overlay, beside what the model makes of the same writes.
type branch struct {
	tables  *state.Tables
	overlay *state.Overlay
	rules   *Rules
	models  []*model // after 0, 1, 2… tentative writes
	commits []entry
}

func newBranch(tables *state.Tables, rules *Rules, m *model, commits []entry) *branch {
	return &branch{tables, tables.Overlay(), rules, []*model{m}, slices.Clone(commits)}
}

func (b *branch) reader() state.Reader {
	if len(b.models) == 1 {
		return b.tables
	}
	return b.overlay
}

// execute decides a write, applies it to the overlay, and runs it on a copy of the latest model.
func (b *branch) execute(t *testing.T, c *crowd, id string, r Request, at state.Known) entry {
	t.Helper()
	must(t, r.Validate())
	e, m := entry{Write: c.accept(b.reader(), id, r)}, b.models[len(b.models)-1].clone()
	var accepted Request
	must(t, accepted.Decode(e.Body))
	var outcome schema.Outcome
	var slots []schema.Slot
	if _, taken := m.writes[id]; taken {
		same := c.IntN(2) == 0
		outcome, e.result = m.repeat(id, same, at), b.rules.Repeat(b.reader(), e.Write, same, nil)
	} else {
		outcome, slots = m.execute(id, e.Name, &accepted, at)
		e.result, _ = b.rules.Decide(deciding{b.reader(), at.Commit != 0}, e.Write)
	}
	if res := decoded(t, e.result); res.Outcome != outcome || !slices.Equal(res.Slots(), slots) || res.By != r.By.Name {
		t.Fatalf("%s %+v: got %+v, want %v %v", id, accepted, res, outcome, slots)
	}
	equal(t, "the result contradicts its own body", Contradicts(e.Body, e.result), false)
	b.overlay.Apply(uint64(e.Stream), e.Seq, id, e.result)
	m.passed[e.Stream], b.models = e.Seq, append(b.models, m)
	return e
}

func (b *branch) undo(keep int) {
	b.overlay.Undo(keep)
	b.models = b.models[:keep+1]
}

func (b *branch) commit(t *testing.T, c *crowd, id string, r Request) {
	t.Helper()
	if c.IntN(2) == 0 {
		b.overlay.Reset()
	}
	b.undo(0)
	e := b.execute(t, c, id, r, state.Known{Commit: uint64(len(b.commits) + 1)})
	b.commits, b.models = append(b.commits, e), b.models[1:]
	executed := b.overlay.Sum()
	e.applyTo(t, b.tables, len(b.commits))
	b.overlay.Reset()
	equal(t, "sum after applying "+id, b.tables.Sum(), executed)
}

func equal[T any](t *testing.T, what string, got, want T) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("%s:\n got %+v\nwant %+v", what, got, want)
	}
}

func (b *branch) compare(t *testing.T, c *crowd) {
	t.Helper()
	s, m := b.reader(), b.models[len(b.models)-1]
	for _, id := range c.ids {
		known, _ := s.Lookup(id)
		equal(t, "write "+id, known, m.writes[id])
		booking, _ := s.Booking(id)
		equal(t, "booking "+id, booking, m.booking(id))
	}
	var fleet []schema.Resource
	for _, id := range slices.Sorted(maps.Keys(m.fleet)) {
		fleet = append(fleet, m.fleet[id])
		_, tentative, _ := s.Resource(id)
		equal(t, id+" is tentative", tentative, m.putLate[id])
		for _, w := range []schema.Window{{End: schema.MinuteMax}, c.window()} {
			equal(t, "claims of "+id, s.Claims(id, w, 1000), m.claims(id, w))
		}
	}
	equal(t, "fleet", s.Resources("", 1000), fleet)

	at, w := c.point(), c.window()
	var got, want []string
	for _, r := range s.Free(state.Query{Kind: "tender", Near: &at, WithinM: 3000, Window: w}, nil, state.Rank{}, 1000) {
		got = append(got, r.ID)
	}
	for _, r := range m.nearest(Fallback{Kind: "tender", WithinM: 3000}, at) {
		if m.passes(schema.Slot{Resource: r.ID, Window: w}, "", nil) {
			want = append(want, r.ID)
		}
	}
	equal(t, "free tenders", got, want)
	compareList(t, s, m, state.Filter{Labels: schema.Labels{Owner: oneOf(c.Rand, "", "ana", "cy")}, Window: oneOf(c.Rand, w, schema.Window{End: schema.MinuteMax})})
}

func compareList(t *testing.T, s state.Reader, m *model, f state.Filter) {
	t.Helper()
	var got, want []state.Booking
	for after := new(paging.Cursor); after != nil; {
		var page []state.Booking
		page, after = s.Bookings(f, *after, 3)
		got = append(got, page...)
	}
	start := func(b state.Booking) schema.Minute {
		first := schema.MinuteMax
		for _, slot := range b.Slots {
			if slot.Overlaps(f.Window) {
				first = min(first, slot.Start)
			}
		}
		return first
	}
	for _, id := range slices.Sorted(maps.Keys(m.bookings)) {
		if b := m.booking(id); start(b) < schema.MinuteMax && (f.Owner == "" || f.Owner == b.By) {
			want = append(want, b)
		}
	}
	slices.SortStableFunc(want, func(a, b state.Booking) int { return int(start(a)) - int(start(b)) })
	equal(t, "list of bookings", got, want)
}

// withoutNotices leaves out what names commits.
func withoutNotices(t *testing.T, result string) string {
	res := decoded(t, result)
	res.Effects = slices.DeleteFunc(res.Effects, func(e schema.Effect) bool { return e.Kind == schema.PutNotice })
	return res.Encode()
}

// deciding is a state on which a final or a tentative result is decided, whether it is tables or an overlay.
type deciding struct {
	state.Reader
	final bool
}

func (d deciding) ShutsOut(via schema.Credential) bool {
	return d.final && d.Bars(&schema.Author{Via: via}) != schema.CauseNone
}

// replay decides all the committed writes again in one overlay, where ids get other keys.
func (b *branch) replay(t *testing.T) {
	t.Helper()
	var rules Rules
	fresh := state.New().Overlay()
	for _, e := range b.commits {
		if _, taken := fresh.Lookup(e.ID); !taken {
			result, _ := rules.Decide(deciding{fresh, true}, e.Write)
			equal(t, "replayed result of "+e.ID, withoutNotices(t, result), withoutNotices(t, e.result))
		}
		fresh.Apply(uint64(e.Stream), e.Seq, e.ID, e.result)
	}
	equal(t, "replayed sum", fresh.Sum(), b.tables.Sum())
	fresh.Undo(0)
	equal(t, "fleet after undoing everything", fresh.Resources("", 1), nil)
}

// Deciding, undoing, committing, forking and restarting, in any mix, agree with the model.
func TestStateAgreesWithModel(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c, rules := newCrowd(seed), new(Rules)
			tables := state.New()
			tables.SetSpilling(spill.Policy{Eager: seed%2 == 0})
			branches := []*branch{newBranch(tables, rules, newModel(), nil)}
			for step := range 600 {
				b := branches[step/20%len(branches)]
				id, r := c.next()
				switch n := c.IntN(100); {
				case step/10%2 == 0:
					b.commit(t, c, id, r)
				case n < 10:
					b.undo(c.IntN(len(b.models)))
				case n < 15:
					fork := oneOf(c.Rand, b.tables.Fork, b.tables.Detach, func() *state.Tables { return throughCheckpoint(t, b.tables) })
					branches = []*branch{b, newBranch(fork(), rules, b.models[0], b.commits)}
					all := state.Filter{Window: schema.Window{End: schema.MinuteMax}}
					equal(t, "changes of the copy", branches[1].tables.Changes(all, 0, paging.Cursor{}, 1000), b.tables.Changes(all, 0, paging.Cursor{}, 1000))
				default:
					b.execute(t, c, id, r, state.Known{Depth: len(b.models) - 1})
				}
				if c.IntN(20) == 0 {
					oneOf(c.Rand, branches...).compare(t, c)
				}
			}
			for _, b := range branches {
				b.compare(t, c)
				b.replay(t)
			}
		})
	}
}

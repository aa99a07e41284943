package booking

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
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
func (c *crowd) point() Point {
	return PointAt(44+0.01*float64(c.IntN(5)), -121+0.01*float64(c.IntN(5)))
}

func (c *crowd) tags() []string {
	return oneOf(c.Rand, nil, nil, []string{"foam"}, []string{"type1", "foam"})
}

func (c *crowd) window() Window {
	start := Minute(15 * c.IntN(40))
	return Window{start, start + Minute(15*(1+c.IntN(6)))}
}

// target is a recent id, or one that is about to be used.
func (c *crowd) target() string {
	if len(c.ids) == 0 || c.IntN(8) == 0 {
		return fmt.Sprint("c0:", c.counters[0]+c.IntN(4))
	}
	return c.ids[len(c.ids)-1-c.IntN(min(len(c.ids), 30))]
}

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
func (c *crowd) credential() KeyID {
	n := len(c.ids)/8 + c.IntN(16)
	return KeyID{1, byte(n), byte(n >> 8)}
}

// author mostly has the rights that are needed.
func (c *crowd) author(needed Rights) Author {
	return Author{
		Name: oneOf(c.Rand, "ana", "ana", "ben", "cy"), Issued: uint32(len(c.ids) + c.IntN(50)),
		Rights: oneOf(c.Rand, needed, needed, needed, Admin, Crew+Rights(c.IntN(3))),
		Token:  Credential{c.credential(), oneOf(c.Rand, KeyID{}, c.credential())},
		Via:    Credential{c.credential(), oneOf(c.Rand, KeyID{}, c.credential())},
	}
}

func (c *crowd) revocation() Revocation {
	return oneOf(c.Rand, Revocation{Token: c.credential()}, Revocation{Replica: c.credential(), Issued: c.IntN(2) == 0},
		Revocation{Name: oneOf(c.Rand, "ana", "ben"), Before: uint32(len(c.ids) + c.IntN(50))})
}

func (c *crowd) next() (id string, r Request) {
	switch n := c.IntN(20); {
	case n < 3 || len(c.ids) < 10:
		r = Request{Op: Put, Resource: Resource{c.resource(), c.kind(), c.point(), c.tags(), c.IntN(8) > 0}}
	case n == 3 && c.IntN(2) == 0:
		r = Request{Op: Revoke, Revocation: c.revocation(), Note: oneOf(c.Rand, "", "lost")}
	case n < 12:
		r = Request{Op: Book, Needs: c.needs(), Crew: "Engine 41", Note: oneOf(c.Rand, "", "east flank")}
	case n < 16:
		r = Request{Op: Amend, Booking: c.target(), Needs: c.needs()}
	default:
		r = Request{Op: Cancel, Booking: c.target()}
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

// A branch is a state beside what the model makes of the same writes.
type branch struct {
	state   *State
	models  []*model    // after 0, 1, 2… tentative writes
	commits [][3]string // id, body and verdict, in full
}

// execute runs a write on the state and on a copy of the latest model.
func (b *branch) execute(t *testing.T, id string, r *Request, at Known) (string, *model) {
	t.Helper()
	must(t, r.Validate())
	at.Print = Fingerprint(r.Encode())
	m := b.models[len(b.models)-1].clone()
	outcome, slots := m.execute(id, r, at)
	row, _ := b.state.Execute(id, r.Encode())
	var v Verdict
	must(t, v.Decode(row))
	if v.Outcome != outcome || !slices.Equal(v.Slots(r), slots) {
		t.Fatalf("%s %+v: got %v %v, want %v %v", id, r, v.Outcome, v.Slots(r), outcome, slots)
	}
	return row, m
}

func (b *branch) undo(keep int) {
	b.state.Undo(keep)
	b.models = b.models[:keep+1]
}

func (b *branch) commit(t *testing.T, id string, r *Request) {
	t.Helper()
	b.undo(0)
	csn, body := uint64(len(b.commits)+1), r.Encode()
	verdict, m := b.execute(t, id, r, Known{Commit: csn})
	executed := b.state.Sum()
	b.state.Undo(0)
	tbody, tverdict, err := new(Trimmer).Trim(body, verdict)
	must(t, err)
	b.state.Apply(csn, id, tbody, tverdict, Fingerprint(body))
	equal(t, "sum after applying "+id, b.state.Sum(), executed)
	b.models[0], b.commits = m, append(b.commits, [3]string{id, body, verdict})
}

func equal[T any](t *testing.T, what string, got, want T) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("%s:\n got %+v\nwant %+v", what, got, want)
	}
}

func (b *branch) compare(t *testing.T, c *crowd) {
	t.Helper()
	s, m := b.state, b.models[len(b.models)-1]
	for _, id := range c.ids {
		known, _ := s.Lookup(id)
		equal(t, "write "+id, known, m.writes[id])
		booking, _ := s.Booking(id)
		equal(t, "booking "+id, booking, m.booking(id))
	}
	var fleet []Resource
	for _, id := range slices.Sorted(maps.Keys(m.fleet)) {
		fleet = append(fleet, m.fleet[id])
		_, tentative, _ := s.Resource(id)
		equal(t, id+" is tentative", tentative, m.putLate[id])
		for _, w := range []Window{{0, MinuteMax}, c.window()} {
			equal(t, "holds of "+id, s.Holds(id, w, 1000), m.holds(id, w))
		}
	}
	equal(t, "fleet", s.Resources("", 1000), fleet)

	at, w := c.point(), c.window()
	var got, want []string
	for _, r := range s.Free("tender", at, 3000, w, 0, 1000) {
		got = append(got, r.ID)
	}
	for _, r := range m.nearest(Fallback{Kind: "tender", WithinM: 3000}, at) {
		if m.passes(Slot{Resource: r.ID, Window: w}, "", nil) {
			want = append(want, r.ID)
		}
	}
	equal(t, "free tenders", got, want)
}

// replay executes the committed writes on a fresh state, in which ids get other keys.
func (b *branch) replay(t *testing.T) {
	t.Helper()
	fresh := NewState()
	fresh.ids.intern("somebody else")
	for _, c := range b.commits {
		verdict, _ := fresh.Execute(c[0], c[1])
		equal(t, "replayed verdict of "+c[0], verdict, c[2])
	}
	b.undo(0)
	equal(t, "replayed sum", fresh.Sum(), b.state.Sum())
	fresh.Undo(0)
	equal(t, "fleet after undoing everything", fresh.Resources("", 1), nil)
}

// Executing, undoing, applying trimmed results and forking, in any mix, agree with the model.
func TestStateAgreesWithModel(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c := newCrowd(seed)
			branches := []*branch{{state: NewState(), models: []*model{newModel()}}}
			for step := range 600 {
				b := branches[step/20%len(branches)]
				id, r := c.next()
				switch n := c.IntN(100); {
				case step/10%2 == 0:
					b.commit(t, id, &r)
				case n < 10:
					b.undo(c.IntN(len(b.models)))
				case n < 13:
					b.undo(0)
					fork := &branch{b.state.Fork(), []*model{b.models[0]}, slices.Clone(b.commits)}
					branches = []*branch{b, fork}
				default:
					_, m := b.execute(t, id, &r, Known{Depth: len(b.models) - 1})
					b.models = append(b.models, m)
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

package booking

import (
	"bytes"
	"cmp"
	"io"
	"strings"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state"
	"emberline/internal/state/spill"
)

// These tests are of package state, and live here because it takes the rules to make a history.

// A primary decides writes and commits them at once.
type primary struct {
	*state.Tables
	rules   Rules
	commits int
}

func newPrimary() *primary { return &primary{Tables: state.New()} }

func (p *primary) decide(w *bayou.Write) (e entry, work int) {
	if _, taken := p.Lookup(w.ID); taken {
		return entry{w, p.rules.Repeat(p.Tables, w, false, nil)}, 0
	}
	result, work := p.rules.Decide(p.Tables, w)
	return entry{w, result}, work
}

func (p *primary) commit(t testing.TB, w *bayou.Write) (e entry, work int) {
	e, work = p.decide(w)
	p.commits++
	e.applyTo(t, p.Tables, p.commits)
	return e, work
}

func (p *primary) accept(id string, r Request) *bayou.Write {
	return &bayou.Write{Name: next(p, 1), ID: id, Body: asAccepted(r)}
}

// asAccepted returns the body that a replica makes of a request. Here After stands for the writes of its session, which that replica has.
func asAccepted(r Request) string {
	for _, n := range r.After {
		if r.Op.shows() && r.Op != Book && len(r.Replaces.Named) < schema.AnswersMax {
			r.Replaces.Named = append(r.Replaces.Named, positionOf(n))
		}
	}
	if r.Op.IsEdit() && r.Lines == nil {
		r.Lines = r.oldLines()
	}
	r.Accepted, r.After = cmp.Or(r.Accepted, 1), nil
	r.OfAnother = r.OfAnother || r.Op.shows() && r.By == dispatcher && strings.HasPrefix(r.Booking, "a:")
	return r.Encode()
}

// oldBody returns the body that a replica made of a request at rules level 2.
func oldBody(sent, site string, after []bayou.Name) string {
	var r Request
	_ = r.Decode(sent) // what it leaves out, the caller will miss
	r.Site, r.After = site, after
	return r.Encode()
}

func (p *primary) write(t testing.TB, id string, r Request) *schema.Result {
	e, _ := p.commit(t, p.accept(id, r))
	return decoded(t, e.result)
}

func putAt(id string, lat, lon float64, tags ...string) Request {
	return Request{Op: Put, By: dispatcher, Resource: schema.Resource{ID: id, Kind: "tender", At: geo.PointAt(lat, lon), Tags: tags, InService: true}}
}

func crowdHistory(t testing.TB, c *crowd, n int) (history []entry, p *primary) {
	p = newPrimary()
	for range n {
		id, r := c.next()
		e, _ := p.commit(t, c.accept(p, id, r))
		history = append(history, e)
	}
	return history, p
}

func checkpointOf(t testing.TB, tables *state.Tables) []byte {
	var file bytes.Buffer
	must(t, tables.WriteCheckpoint(&file))
	return file.Bytes()
}

func loadCheckpoint(file []byte) (*state.Tables, error) {
	return state.LoadCheckpoint(&io.LimitedReader{R: bytes.NewReader(file), N: int64(len(file))}, spill.Policy{Eager: true})
}

func throughCheckpoint(t testing.TB, tables *state.Tables) *state.Tables {
	loaded, err := loadCheckpoint(checkpointOf(t, tables))
	must(t, err)
	return loaded
}

func sameState(t *testing.T, c *crowd, got, want *state.Tables) {
	t.Helper()
	equal(t, "sum", got.Sum(), want.Sum())
	equal(t, "fleet", got.Resources("", state.FleetMax), want.Resources("", state.FleetMax))
	equal(t, "revocations", new(got.Revocations()).All(), new(want.Revocations()).All())
	answers := func(s *state.Tables, id string) []any {
		known, _ := s.Lookup(id)
		booking, _ := s.Booking(id)
		return []any{known, booking, s.Standing(id)}
	}
	for i, id := range c.ids {
		for _, id := range []string{id, c.sent[i].Booking} {
			equal(t, id, answers(got, id), answers(want, id))
		}
	}
}

func TestCheckpointAgreesWithApply(t *testing.T) {
	c := newCrowd(1)
	_, p := crowdHistory(t, c, 2000)
	sameState(t, c, throughCheckpoint(t, p.Tables), p.Tables)
	file := checkpointOf(t, p.Tables)
	for cut := 0; cut < len(file); cut += 97 {
		if _, err := loadCheckpoint(file[:cut]); err == nil {
			t.Fatalf("a checkpoint loads when cut to %d bytes", cut)
		}
	}
}

func applyAll(s *state.Tables, first uint64, entries []entry) (int, error) {
	return s.ApplyAll(first, len(entries), func(i int) (_ schema.Position, id, result string) {
		e := entries[i]
		return schema.Position{Stream: uint64(e.Stream), Seq: e.Seq}, e.ID, e.result
	})
}

// unusual makes a result too long to be numbered, so that it is read from its text. It changes nothing else about it.
var unusual = string(schema.AppendAttribute(nil, 255, string(make([]byte, 4<<10))))

// sameRows compares all that a base would keep, which includes the notices and the order of edits.
func sameRows(t *testing.T, got, want *state.Tables) {
	t.Helper()
	rows := func(s *state.Tables) (all []string) {
		s = s.Detach()
		archive := schema.Result{Outcome: schema.Applied, Effects: []schema.Effect{{Kind: schema.Archive, Before: 1}}}
		must(t, s.Apply(s.Head()+1, 99, 1, "the-archive", archive.Encode()))
		for _, row := range s.Condense() {
			all = append(all, string(row))
		}
		return all
	}
	have, wanted := rows(got), rows(want)
	for i := range min(len(have), len(wanted)) {
		if have[i] != wanted[i] {
			t.Fatalf("row %d:\n got %q\nwant %q", i, have[i], wanted[i])
		}
	}
	equal(t, "rows", len(have), len(wanted))
}

// Batches book resources that they put, and change bookings that they make.
func TestBatchesAndNumbersChangeNoAnswer(t *testing.T) {
	c := newCrowd(1)
	history, p := crowdHistory(t, c, 4000)
	batched, plain := state.New(), state.New()
	batched.SetSpilling(spill.Policy{Eager: true})
	for from, to := 0, 0; from < len(history); from = to {
		to = min(from+c.IntN(100), len(history))
		n, err := applyAll(batched, uint64(from+1), history[from:to])
		equal(t, "applied", []any{n, err}, []any{to - from, nil})
	}
	for i, e := range history {
		e.result += unusual
		e.applyTo(t, plain, i+1)
	}
	equal(t, "results read from their texts", plain.SpelledOut(), uint64(len(history)))
	equal(t, "most were read from numbers", batched.SpelledOut() < uint64(len(history)/2), true)
	for _, got := range []*state.Tables{batched, p.Tables} {
		sameState(t, c, got, plain)
		sameRows(t, got, plain)
		for i, id := range c.ids {
			booking, name := cmp.Or(c.sent[i].Booking, id), c.sent[i].By.Name
			equal(t, "notice", got.Notice(booking, name), plain.Notice(booking, name))
		}
	}
}

// fuzzState returns a small committed state, and adds writes that are new to it as seeds.
func fuzzState(f *testing.F) (*crowd, *primary) {
	c := newCrowd(2)
	_, p := crowdHistory(f, c, 80)
	for range 40 {
		id, r := c.next()
		e, _ := p.decide(c.accept(p, id, r))
		f.Add(id, e.Body, e.result)
	}
	f.Add("", "", "")
	return c, p
}

// Any body gets a result that can be undone, and has the same effect in an overlay and in tables.
func FuzzDecide(f *testing.F) {
	_, base := fuzzState(f)
	for _, r := range levelTwoRequests() {
		f.Add("new:1", r.Encode(), "")
	}
	f.Fuzz(func(t *testing.T, id, body, _ string) {
		p := &primary{Tables: base.Fork(), commits: base.commits}
		e, _ := p.decide(&bayou.Write{Name: next(p, 1), ID: id, Body: body})
		equal(t, "the rules have failed", decoded(t, e.result).Cause == schema.CauseFaulty, false)
		equal(t, "the result contradicts its own body", Contradicts(body, e.result), false)
		o := p.Overlay()
		o.Apply(1, e.Seq, id, e.result)
		executed := o.Sum()
		if o.Undo(0); schema.OutcomeOf(e.result) != schema.Conflict && decoded(t, e.result).Breach() == schema.CauseNone { // only a commit has one
			again, _ := p.rules.Decide(o, e.Write)
			equal(t, "result after undo", again, e.result)
		}
		p.commit(t, e.Write)
		equal(t, "sum", p.Sum(), executed)

		var r Request
		if r.Decode(body) == nil {
			equal(t, "row", r.Encode(), body)
			equal(t, "hash once accepted", p.rules.Hash(oldBody(body, "camp", []bayou.Name{e.Name})), p.rules.Hash(body))
		}
	})
}

// Any result is decoded canonically or refused, alone or in a batch, from numbers or from its text. It can't cause a
// double booking, and changes nothing if it is refused.
func FuzzApply(f *testing.F) {
	c, base := fuzzState(f)
	f.Fuzz(func(t *testing.T, id, body, result string) {
		plain, ahead := base.Fork(), base.Fork()
		_, batchErr := applyAll(ahead, 1000, []entry{{&bayou.Write{Name: bayou.Name{Stream: 9, Seq: 1}, ID: id}, result}})
		err := plain.Apply(1000, 9, 1, id, result)
		equal(t, "error in a batch", batchErr, err)
		if sameState(t, c, ahead, plain); err != nil {
			sameState(t, c, plain, base.Tables)
			return
		}
		for _, r := range plain.Resources("", state.FleetMax) {
			holds := plain.Claims(r.ID, schema.Window{End: schema.MinuteMax}, 1000)
			for i := 1; i < len(holds); i++ {
				if holds[i-1].End > holds[i].Start {
					t.Fatalf("holds overlap: %v and %v", holds[i-1], holds[i])
				}
			}
		}
		res := decoded(t, result)
		equal(t, "row", res.Encode(), result)
		if long := base.Fork(); res.Attributes == "" && len(result+unusual) <= schema.ResultMax {
			must(t, long.Apply(1000, 9, 1, id, result+unusual))
			sameState(t, c, plain, long)
			sameRows(t, plain, long)
		}
		Contradicts(body, result)
		Explain(plain, id, nil, res)
		if r := new(Request); r.Decode(body) == nil {
			Explain(plain, id, r, res)
		}
	})
}

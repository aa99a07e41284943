package booking

import (
	"slices"
	"testing"
)

var (
	ana        = Author{Name: "ana", Rights: Crew, Issued: 100, Token: Credential{KeyID{0xa1}, KeyID{0xca}}, Via: Credential{KeyID{0x1a}, KeyID{0xca}}}
	dispatcher = Author{Name: "dispatch", Rights: Dispatcher, Issued: 50, Token: Credential{ID: KeyID{7: 0xd1}}, Via: Credential{ID: KeyID{7: 0x0f}}}
)

func TestRowsRoundTrip(t *testing.T) {
	c := newCrowd(1)
	var reused scratchRequest
	for range 1000 {
		_, want := c.next()
		body := want.Encode()
		var got Request
		must(t, got.Decode(body))
		equal(t, "decoded", got, want)
		must(t, reused.loadChecked(body))
		equal(t, "decoded over another", reused.Encode(), body)
		for cut := range len(body) {
			if Check(body[:cut]) == nil {
				t.Fatalf("%q passes when cut to %d bytes", body, cut)
			}
		}
	}
}

// Rows and their hashes are stored, and compared between replicas of different versions.
func TestRowsDoNotChange(t *testing.T) {
	r := bookElse(Fallback{Kind: "tender", WithinM: 20_000, Shift: -60})
	r.By, r.Crew = Author{Name: "ana", Rights: Crew, Issued: 5, Token: Credential{ID: KeyID{7}}}, "E41"
	equal(t, "body", r.Encode(), "\x03ana\x06\x01\x05\x00\x00\x00\x07\x00\x01\x04T-14\x3c\x3c\x01\x46\x06tender\xa0\x9c\x01\x77\x03E41\x00\x00")
	equal(t, "fingerprint", Fingerprint(r.Encode()), 2553397889)
	v := Verdict{Outcome: Booked, Cause: CauseHeld, Picks: []Pick{{1, "T-22"}}}
	equal(t, "verdict", v.Encode(), "\x08\x00\x81\x04T-22")
}

func TestFingerprintIgnoresOnlyTheSender(t *testing.T) {
	print := func(by Author, note string) uint32 {
		return Fingerprint((&Request{Needs: bookElse().Needs, By: by, Note: note}).Encode())
	}
	if print(ana, "east") != print(dispatcher, "east") || print(ana, "east") == print(ana, "west") {
		t.Error("the fingerprint must depend on the note and not on the sender")
	}
}

func TestTrim(t *testing.T) {
	r := bookElse(Fallback{Resource: "T-15"}, Fallback{Kind: "tender", WithinM: 5, Shift: 60})
	r.Note, r.By = "east flank", ana
	var trimmer Trimmer
	trim := func(v Verdict) (Request, error) {
		var trimmed Request
		body, _, err := trimmer.Trim(r.Encode(), v.Encode())
		if err == nil {
			must(t, trimmed.Decode(body))
		}
		return trimmed, err
	}
	got, err := trim(Verdict{Picks: []Pick{{2, "T-22"}}})
	must(t, err)
	equal(t, "booked", got, Request{Needs: []Need{{"T-22", Window{120, 180}, nil}}, Note: r.Note, By: Author{Name: "ana"}})
	got, err = trim(Verdict{Outcome: Rejected, Cause: CauseHeld})
	must(t, err)
	equal(t, "rejected", got, Request{})

	for _, v := range []Verdict{
		{}, {Outcome: Applied}, {Picks: []Pick{{}, {}}}, {Picks: []Pick{{3, ""}}}, {Picks: []Pick{{2, ""}}}, {Picks: []Pick{{1, "T-22"}}},
	} {
		if _, err := trim(v); err == nil {
			t.Errorf("%+v doesn't fit the request, but was trimmed", v)
		}
	}
}

func TestConflictsAreBounded(t *testing.T) {
	s := NewState()
	s.Apply(1, "a:1", "", (&Verdict{Outcome: Rejected}).Encode(), 0)
	for commit := range uint64(2 * ConflictsMax) {
		s.Apply(2+commit, "a:1", "", (&Verdict{Outcome: Conflict}).Encode(), 0)
	}
	known, _ := s.Lookup("a:1")
	equal(t, "conflicts", len(known.Conflicts), ConflictsMax)
	verdict, _ := s.Execute("a:1", new(bookElse()).Encode())
	equal(t, "verdict when the first print is lost", verdict, (&Verdict{Outcome: Duplicate}).Encode())
}

// fuzzState returns a small committed state, and adds writes that are new to it as seeds.
func fuzzState(f *testing.F) *State {
	s, c := NewState(), newCrowd(2)
	for i := range uint64(120) {
		id, r := c.next()
		verdict, _ := s.Execute(id, r.Encode())
		s.Undo(0)
		if i < 80 {
			s.Apply(i+1, id, r.Encode(), verdict, Fingerprint(r.Encode()))
		} else {
			f.Add(id, r.Encode(), verdict)
		}
	}
	f.Add("", "", "")
	return s
}

// Any body gets a verdict that can be undone, trimmed and applied to the same effect.
func FuzzExecute(f *testing.F) {
	base := fuzzState(f)
	f.Fuzz(func(t *testing.T, id, body, _ string) {
		s := base.Fork()
		verdict, _ := s.Execute(id, body)
		executed := s.Sum()
		s.Undo(0)
		again, _ := s.Execute(id, body)
		equal(t, "verdict after undo", again, verdict)
		s.Undo(0)
		tbody, tverdict, err := new(Trimmer).Trim(body, verdict)
		must(t, err)
		s.Apply(1000, id, tbody, tverdict, Fingerprint(body))
		equal(t, "sum", s.Sum(), executed)
	})
}

// Any pair is decoded canonically or refused, trims once, and can't cause a double booking.
func FuzzApply(f *testing.F) {
	base := fuzzState(f)
	f.Fuzz(func(t *testing.T, id, body, verdict string) {
		s := base.Fork()
		s.Apply(1000, id, body, verdict, 0)
		for _, c := range s.fleet.calendars {
			for i := 1; i < c.count(); i++ {
				if c.at(i-1).End > c.at(i).Start {
					t.Fatalf("holds overlap: %v and %v", c.at(i-1), c.at(i))
				}
			}
		}
		var r Request
		var v Verdict
		if r.Decode(body) != nil || v.Decode(verdict) != nil {
			return
		}
		equal(t, "rows", [2]string{r.Encode(), v.Encode()}, [2]string{body, verdict})
		s.Explain(id, &r, &v)
		slots := v.Slots(&r)

		var trimmer Trimmer
		tbody, tverdict, err := trimmer.Trim(body, verdict)
		if err != nil {
			return
		}
		body, verdict, err = trimmer.Trim(tbody, tverdict)
		must(t, err)
		equal(t, "trimmed twice", [2]string{body, verdict}, [2]string{tbody, tverdict})
		must(t, r.Decode(tbody))
		must(t, v.Decode(tverdict))
		if !slices.Equal(v.Slots(&r), slots) {
			t.Fatalf("trimming changed the slots from %v to %v", slots, v.Slots(&r))
		}
	})
}

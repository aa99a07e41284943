package booking

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/release"
	"emberline/internal/schema"
)

var (
	ana        = schema.Author{Name: "ana", Rights: schema.Crew, Issued: 100, Token: schema.Credential{ID: schema.KeyID{0xa1}, Issuer: schema.KeyID{0xca}}, Via: schema.Credential{ID: schema.KeyID{0x1a}, Issuer: schema.KeyID{0xca}}}
	dispatcher = schema.Author{Name: "dispatch", Rights: schema.Dispatcher, Issued: 50, Token: schema.Credential{ID: schema.KeyID{7: 0xd1}}, Via: schema.Credential{ID: schema.KeyID{7: 0x0f}}}
)

func TestRowsRoundTrip(t *testing.T) {
	c := newCrowd(1)
	var reused scratchRequest
	for range 1000 {
		_, want := c.next()
		sent, after := want.Encode(), []bayou.Name{{Stream: bayou.Stream(c.Uint64()), Seq: 7}}
		if want.Site = "camp-1"; want.Op == Amend || want.Op == Put {
			want.After = after
		}
		body := want.Encode()
		equal(t, "accepted", oldBody(sent, "camp-1", after), body)
		equal(t, "site", new(Rules).Site(body), "camp-1")
		var got Request
		must(t, got.Decode(body))
		equal(t, "decoded", got, want)
		must(t, reused.load(body, release.LevelMax))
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
	r.By, r.Crew = schema.Author{Name: "ana", Rights: schema.Crew, Issued: 5, Token: schema.Credential{ID: schema.KeyID{7}}}, "E41"
	r.Site = "hq"
	equal(t, "body", r.Encode(), "\x03ana\x06\x01\x05\x00\x00\x00\x07\x02hq\x00\x00\x1b\x01\x04T-14\x3c\x3c\x01\x46\x06tender\xa0\x9c\x01\x77\x03E41\x00\x00")
	equal(t, "hash", fmt.Sprintf("%x", new(Rules).Hash(r.Encode())), "010fd0d3df750b60cffdddc4591fdf69")
}

func TestHashCoversTheNameAndWhatTheClientSent(t *testing.T) {
	hash := func(change func(*Request)) bayou.BodyHash {
		r := Request{Op: Amend, Booking: "a:1", Needs: bookElse().Needs, By: ana}
		change(&r)
		return new(Rules).Hash(r.Encode())
	}
	for name, c := range map[string]struct {
		change func(*Request)
		same   bool
	}{
		"token":               {func(r *Request) { r.By = schema.Author{Name: "ana", Rights: schema.Admin} }, true},
		"site and session":    {func(r *Request) { r.Site, r.After = "hq", []bayou.Name{{Stream: 1, Seq: 2}} }, true},
		"replica's attribute": {func(r *Request) { r.Attributes = attribute(ReplicaTagsFrom) }, true},
		"client's attribute":  {func(r *Request) { r.Attributes = attribute(1) }, false},
		"name":                {func(r *Request) { r.By.Name = "ben" }, false},
		"version":             {func(r *Request) { r.IfVersion = "a:1" }, false},
		"window":              {func(r *Request) { r.Needs[0].End++ }, false},
	} {
		equal(t, "same hash with another "+name, hash(c.change) == hash(func(*Request) {}), c.same)
	}
}

func attribute(tag uint8) string { return string(schema.AppendAttribute(nil, tag, "later")) }

func TestBodiesOfLaterReleases(t *testing.T) {
	r := bookElse()
	r.Attributes = attribute(90) + attribute(200)
	var got Request
	must(t, got.Decode(r.Encode()))
	equal(t, "attributes", got.Attributes, r.Attributes)
	r.Attributes = attribute(90) + attribute(90)
	equal(t, "a tag twice", Check(r.Encode()), errEnvelope)
	r.Attributes, r.Needs = attribute(200), nil
	equal(t, "a fault beside a hint is found", Check(r.Encode()) != nil, true)
	r.Attributes = attribute(99)
	equal(t, "what only the primary can judge", Check(r.Encode()), nil)

	body := (&Request{Op: 99, By: ana, Copy: Copy{Site: "hq"}}).Encode()
	equal(t, "an unknown operation", errors.Is(got.Decode(body), ErrUnknownOp), true)
	equal(t, "is passed on", Check(body), nil)
	equal(t, "its author and site", []any{AuthorOf(body), new(Rules).Site(body)}, []any{ana, "hq"})
}

func TestWhatAReplicaAddsIsNotCountedAgainstTheClient(t *testing.T) {
	wide := bookElse(slices.Repeat([]Fallback{{Resource: strings.Repeat("x", 120)}}, FallbacksMax)...)
	r := Request{Op: Amend, Booking: "a:1", Needs: slices.Repeat(wide.Needs, 4), By: ana}
	r.Needs = append(r.Needs, Need{Resource: strings.Repeat("x", NameMax), Window: r.Needs[0].Window, Else: []Fallback{{Resource: "y"}}})
	for len(r.Encode()) < BodyMax {
		r.Needs[4].Else[0].Resource += "y"
		r.Booking += "1"[:min(BodyMax-len(r.Encode()), 1)]
	}
	must(t, r.Validate())
	sent := r.Hash()
	r.Site, r.Accepted = strings.Repeat("s", NameMax), math.MaxUint32
	var waiting []bayou.Name
	for i := range uint64(LinesMax) {
		r.Lines = append(r.Lines, schema.Line{ID: math.MaxUint64 - LinesMax + i, Epoch: 1 << 60})
		waiting = append(waiting, bayou.Name{Stream: bayou.Stream(math.MaxUint64 - i), Seq: 1 << 40})
	}
	r.Follows(waiting)
	r.Replaces.Named = slices.Repeat([]schema.Position{{Stream: math.MaxUint64, Seq: math.MaxUint64}}, schema.AnswersMax)
	longest := schema.Slot{Resource: strings.Repeat("x", NameMax), Window: schema.Window{Start: schema.MinuteMax - 1, End: schema.MinuteMax}}
	r.Shown.Pending, r.Ticketed, r.Again = true, true, Shown{Known: true, Slots: slices.Repeat([]schema.Slot{longest}, NeedsMax)}
	body := r.Encode()
	must(t, Check(body))
	equal(t, "the request's hash", HashOf(body), sent)
	equal(t, "there is room for as many slots that were shown first", len(body)+len(schema.AppendSlots(nil, r.Again.Slots)) <= AcceptedBodyMax, true)
}

func TestRejectionContradictsAnotherRequest(t *testing.T) {
	request := func(change func(*Request)) Request {
		r := bookElse()
		r.By = ana
		change(&r)
		return r
	}
	first := request(func(*Request) {})
	res := newPrimary().write(t, "a:1", first)
	equal(t, "outcome", res.Outcome, schema.Rejected)
	equal(t, "it contradicts its own request", Contradicts(first.Encode(), res.Encode()), false)
	for name, change := range map[string]func(*Request){
		"operation": func(r *Request) { r.Op, r.Booking = Amend, "a:0" },
		"crew":      func(r *Request) { r.Crew = "Hotshots 7" },
		"window":    func(r *Request) { r.Needs[0].End += 60 },
		"resource":  func(r *Request) { r.Needs[0].Resource = "T-22" },
	} {
		equal(t, "another "+name+" contradicts", Contradicts(new(request(change)).Encode(), res.Encode()), true)
	}
}

func TestContradicts(t *testing.T) {
	p := newPrimary()
	p.write(t, "put", putAt("T-15", 44, -121))
	request := func(change func(*Request)) Request {
		r := bookElse(Fallback{Resource: "T-15", Shift: 30})
		r.By, r.Note = ana, "east"
		change(&r)
		return r
	}
	result := p.write(t, "a:1", request(func(*Request) {})).Encode()
	for name, change := range map[string]func(*Request){
		"author":    func(r *Request) { r.By = dispatcher },
		"operation": func(r *Request) { r.Op, r.Booking = Amend, "a:0" },
		"note":      func(r *Request) { r.Note = "west" },
		"window":    func(r *Request) { r.Needs[0].Else[0].Shift = 60 },
		"resource":  func(r *Request) { r.Needs[0].Else[0].Resource = "T-16" },
		"fallback":  func(r *Request) { r.Needs[0].Else = nil },
		"need":      func(r *Request) { r.Needs = append(r.Needs, r.Needs[0]) },
	} {
		equal(t, "another "+name+" contradicts", Contradicts(new(request(change)).Encode(), result), true)
	}
	other := request(func(r *Request) { r.Needs[0].Resource = "T-13" })
	equal(t, "a difference that the result doesn't show", Contradicts(other.Encode(), result), false)
}

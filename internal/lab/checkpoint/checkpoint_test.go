package checkpoint

import (
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"emberline/client"
	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/lab/traffic"
)

var layouts = []Layout{ByID, ByCalendar, ByCommit}

// The shape of the benchmarks' size small.
const camps, replicas, clientsPerReplica, batch = 3, 18, 4, 20

type rules struct{ booking.Trimmer }

func (*rules) Fingerprint(body string) uint32 { return booking.Fingerprint(body) }

func newLog() *bayou.Log[*booking.State] { return bayou.NewLog(new(rules), booking.NewState(), 0, nil) }

// A primary commits the benchmarks' traffic.
type primary struct {
	log     *bayou.Log[*booking.State]
	rng     *rand.Rand
	names   [replicas]bayou.Name
	stamp   bayou.Stamp
	clients []*traffic.Client
	entries []bayou.Entry // trimmed, and without prints, as a far link carries them
	digests map[bayou.CSN]bayou.Digest
}

func newPrimary(history, days int) *primary {
	p := &primary{log: newLog(), rng: rand.New(rand.NewPCG(1, 1)), digests: map[bayou.CSN]bayou.Digest{}}
	for i := range p.names {
		p.names[i].Stream = bayou.Stream(p.rng.Uint64())
	}
	world := traffic.NewWorld(traffic.Config{Seed: 1, Camps: camps, Days: days})
	for _, w := range append(world.Fleet(), world.History(history)...) {
		p.accept(0, w)
	}
	p.commit()
	for i := range replicas * clientsPerReplica {
		p.clients = append(p.clients, world.NewClient(i/clientsPerReplica%(camps+1)-1))
	}
	return p
}

func (p *primary) write(n int) {
	for ; n > 0; n -= batch {
		i := p.rng.IntN(len(p.clients))
		for range min(n, batch) {
			p.accept(i/clientsPerReplica, p.clients[i].Next())
		}
	}
	p.commit()
}

func (p *primary) accept(replica int, w client.Write) {
	p.names[replica].Seq++
	p.stamp++
	must(p.log.Receive(bayou.NewPeer(), []*bayou.Write{{Name: p.names[replica], Stamp: p.stamp, ID: w.ID, Body: bodyOf(w)}}))
	if p.stamp%bayou.RangeSize == 0 {
		p.commit()
	}
}

func (p *primary) commit() {
	for b, ok := p.log.Propose(math.MaxInt); ok; b, ok = p.log.Propose(math.MaxInt) {
		_, trimmed, err := p.log.Commit(b)
		for _, e := range must(trimmed, err) {
			e.Print = 0
			p.entries = append(p.entries, e)
		}
		p.digests[b.Last()] = b.Digest
	}
}

// A moment is the primary as it was at one commit.
type moment struct {
	manifest Manifest
	state    *booking.State
	entries  []bayou.Entry
}

func (p *primary) now() moment {
	return moment{Manifest{Point: p.log.Head(), Committed: p.log.HeadVector()}, p.log.Committed().Fork(), p.entries}
}

func (m moment) cut(layout Layout, rows int) (Store, *Manifest) {
	store := Store{}
	m.manifest.Layout = layout
	return store, Cut(store, m.manifest, m.state, m.entries, rows)
}

// expect compares every nth write, and the resources of its booking, with what was installed.
func (m moment) expect(t testing.TB, state *booking.State, results []Result, nth int) {
	t.Helper()
	for i := 0; i < len(m.entries); i += nth {
		e := m.entries[i]
		want, _ := m.state.Booking(e.ID)
		got, _ := state.Booking(e.ID)
		want.Made.Print = 0
		known, _ := state.Lookup(e.ID)
		if !reflect.DeepEqual(got, want) || known.Commit != uint64(i+1) || results[i].Verdict != e.Verdict {
			t.Fatalf("commit %d is %+v, want %+v", i+1, got, want)
		}
		if want.ID != "" && results[i].Body != e.Body {
			t.Fatalf("commit %d lost its crew, incident or note", i+1)
		}
		for _, s := range want.Slots {
			if !slices.Equal(state.Holds(s.Resource, s.Window, 2), m.state.Holds(s.Resource, s.Window, 2)) {
				t.Fatalf("the calendar of %s differs", s.Resource)
			}
		}
	}
	if !slices.Equal(state.EarlyCancels(), m.state.EarlyCancels()) {
		t.Fatal("the early cancels differ")
	}
}

func bodyOf(w client.Write) string {
	r := booking.Request{By: "crew"}
	switch {
	case w.Book != nil:
		r.Op, r.Needs, r.Crew, r.Incident, r.Note = booking.Book, needsOf(w.Book.Needs), w.Book.Crew, w.Book.Incident, w.Book.Note
	case w.Amend != nil:
		r.Op, r.Booking, r.Needs = booking.Amend, w.Amend.Booking, needsOf(w.Amend.Needs)
	case w.Cancel != nil:
		r.Op, r.Booking = booking.Cancel, w.Cancel.Booking
	default:
		p := w.PutResource
		r.Op, r.Resource = booking.Put, booking.Resource{ID: p.ID, Kind: p.Kind, At: booking.PointAt(p.Lat, p.Lon), Tags: p.Tags, InService: p.InService}
	}
	return r.Encode()
}

func needsOf(given []client.Need) (needs []booking.Need) {
	for _, n := range given {
		need := booking.Need{Resource: n.Resource, Window: booking.Window{Start: booking.MinuteOf(n.Start), End: booking.MinuteOf(n.End)}}
		for _, f := range n.Else {
			fallback := booking.Fallback{Resource: f.Resource, Kind: f.Kind, WithinM: uint32(f.WithinKM * 1000), Tags: f.Tags, Where: f.Where, Shift: f.ShiftMinutes}
			if f.Near != nil {
				fallback.Near = new(booking.PointAt(f.Near.Lat, f.Near.Lon))
			}
			need.Else = append(need.Else, fallback)
		}
		needs = append(needs, need)
	}
	return needs
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestChangedChunksGiveTheSendersState(t *testing.T) {
	p := newPrimary(10_000, 2)
	p.write(3000)
	before := p.now()
	p.accept(0, client.Write{ID: "early:1", Cancel: &client.Cancel{Booking: "late:1"}})
	p.write(500)
	after := p.now()
	for _, layout := range layouts {
		receiver, _ := before.cut(layout, 16)
		sender, m := after.cut(layout, 16)
		missing := receiver.Missing(m)
		if len(missing) > len(sender)/2 {
			t.Errorf("by %v: %d of %d chunks changed", layout, len(missing), len(sender))
		}
		if _, _, err := Install(receiver, m); err == nil {
			t.Errorf("by %v: installed with chunks missing", layout)
		}
		for _, parcel := range sender.Pack(missing) {
			must(0, receiver.Take(parcel))
		}
		state, results, err := Install(receiver, m)
		after.expect(t, must(state, err), results, 1)
		m.Sum++
		if _, _, err := Install(receiver, m); err == nil {
			t.Errorf("by %v: installed a state with the wrong sum", layout)
		}
	}
}

func FuzzInstall(f *testing.F) {
	p := newPrimary(20, 2)
	p.write(20)
	var stores []Store
	var manifests []*Manifest
	for _, layout := range layouts {
		store, m := p.now().cut(layout, 256)
		stores, manifests = append(stores, store), append(manifests, m)
		f.Add(uint8(layout), uint8(resultTable), store[m.Tables[resultTable][0]])
	}
	f.Fuzz(func(_ *testing.T, layout, table uint8, chunk string) {
		i := int(layout) % len(layouts)
		store, m := maps.Clone(stores[i]), *manifests[i]
		store[hashOf(chunk)], m.Tables[table%tableCount] = chunk, []Hash{hashOf(chunk)}
		_, _, _ = Install(store, &m)
		_ = store.Take([]byte(chunk))
	})
}

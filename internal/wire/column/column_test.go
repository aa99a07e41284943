package column_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/changes"
	"emberline/internal/release"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/wire"
	"emberline/internal/wire/column"
	"emberline/internal/wire/pattern"
)

// A link is one direction of a far connection.
type link struct {
	encoder wire.Encoder
	decoder wire.Decoder
	// Commits go as patterns unless some in their block are replies. These take them all as columns too.
	columns    column.Encoder
	uncolumns  column.Decoder
	unnumbered int // segments, in carryNumbered
}

// carry checks that messages arrive unchanged, and returns the bytes that they took.
func (l *link) carry(t *testing.T, messages ...wire.Message) (size int) {
	t.Helper()
	l.encoder.Far = true
	for i, want := range messages {
		frame := l.encoder.Encode(want)
		got, err := l.decoder.Decode(frame)
		clear(frame)
		lent := got
		if c, ok := got.(wire.Commits); ok {
			c.Packed, c.Lent, c.Numbered, c.Dictionary = nil, nil, nil, nil
			got = c
			for j, e := range c.Entries {
				if sent := want.(wire.Commits).Entries; j < len(sent) && e != sent[j] {
					t.Fatalf("entry %d of message %d: sent %#v, got %#v", j, i, sent[j], e)
				}
			}
		}
		if err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("message %d: sent %.300q, got %.300q, %v", i, fmt.Sprint(want), fmt.Sprint(got), err)
		}
		if c, ok := want.(wire.Commits); ok {
			l.carryColumns(t, c.Entries)
		}
		wire.Release(lent)
		size += len(frame)
	}
	return size
}

func (l *link) carryColumns(t *testing.T, entries []bayou.Entry) {
	t.Helper()
	if message, ok := l.columns.AppendEntries(nil, entries); ok {
		if got, err := l.uncolumns.Entries(message, new(bayou.Loan)); err != nil || !slices.Equal(got, entries) {
			t.Fatalf("as columns, sent %.300q, got %.300q, %v", fmt.Sprint(entries), fmt.Sprint(got), err)
		}
	}
}

// mixed returns n writes and then their commits, in messages of a given size.
func (w *workload) mixed(n, size int) []wire.Message {
	ws := w.offered(w.writes(w.away, n, 1))
	return slices.Concat(asWrites(ws, size), asCommits(w.entries(ws), size))
}

func TestTrafficArrivesUnchangedInMessagesOfAnySize(t *testing.T) {
	for _, w := range []*workload{season(2000), agency(t)} {
		var l link
		for size := 1; size <= bayou.BlockEntriesMax; size *= 2 {
			l.carry(t, w.mixed(max(size, 500), size)...)
		}
	}
}

// asSegments makes whole segments of some entries.
func asSegments(entries []bayou.Entry, most int) []wire.Message {
	messages := asCommits(entries, most)
	for i, m := range messages {
		c := m.(wire.Commits)
		c.Seal.EndsSegment = true
		messages[i] = c
	}
	return messages
}

func TestColumnsAreMuchSmallerThanRows(t *testing.T) {
	for _, w := range []*workload{season(2000), agency(t)} {
		messages, rows := asWrites(w.writes(w.away, 30_000, 1), 2048), 0
		for _, m := range messages {
			rows += len(wire.NewEncoder().Encode(m))
		}
		if columns := new(link).carry(t, messages...); columns > rows*6/10 {
			t.Errorf("%d bytes as columns, and %d as rows", columns, rows)
		}
	}
}

var oddIDs = []string{
	"", "0", "00", "007", "a:0", "a:01", "a:10", "a:", "x1y2", "order12", "a:18446744073709551615", "a:18446744073709551616",
	"123e4567-e89b-12d3-a456-426614174000", "123E4567-E89B-72D3-F456-426614174000", "123e4567-E89B-12d3-a456-426614174000",
	"ffffffff-ffff-7fff-bfff-ffffffffffff",
	"123e4567-e89b_12d3-a456-426614174000", "00000000-0000-0000-0000-000000000000", "\xff\x00", strings.Repeat("x", booking.IDMax),
}

func oddRequests(id string) []booking.Request {
	far := geo.Point{Lat: math.MinInt32, Lon: math.MaxInt32}
	needs := []booking.Need{
		{Window: schema.Window{Start: math.MaxUint32, End: 3}},
		{Resource: "?", Place: geo.Point{Lat: -90e7, Lon: 180e7}, Else: []booking.Fallback{
			{},
			{Resource: "?", Kind: "k", WithinM: math.MaxUint32, Near: &far, Tags: []string{"", "t"}, Where: "w", Shift: math.MinInt32},
		}},
	}
	return []booking.Request{
		{},
		{Needs: needs, Note: " two  spaces ", By: schema.Author{Name: id}},
		{Needs: needs[1:], Note: strings.Repeat(" ", booking.NoteMax), Crew: id},
		{Op: booking.Amend, Booking: id, Needs: needs},
		{Op: booking.Revoke, Revocation: schema.Revocation{Replica: schema.KeyID{3}, Issued: true}, Note: "left on a truck"},
		{Op: booking.Revoke, Revocation: schema.Revocation{Token: schema.KeyID{4}, Name: id, Before: 1 << 31}},
		{Op: booking.Cancel, Booking: id, By: schema.Author{Name: "someone"}},
		{Op: booking.Cancel, Booking: id, By: schema.Author{
			Name: "someone", Rights: schema.Admin, Issued: 1 << 31,
			Token: schema.Credential{ID: schema.KeyID{7: 1}, Issuer: schema.KeyID{2}}, Via: schema.Credential{ID: schema.KeyID{3}, Issuer: schema.KeyID{2}},
		}},
		{Op: booking.Amend, Booking: id, IfVersion: id, Copy: booking.Copy{Site: id, After: []bayou.Name{{Stream: 1, Seq: math.MaxUint64}, {Stream: math.MaxUint64}}}},
		{Op: booking.Cancel, Booking: "a:1", IfVersion: id, Attributes: oddAttributes},
		{Op: booking.Seen, Marks: []changes.AckToken{{Booking: id}}},
		{Needs: needs, Copy: booking.Copy{Shown: booking.Shown{Pending: true}}},
		{Op: booking.Put, Copy: booking.Copy{After: make([]bayou.Name, booking.AfterMax)}},
		{Op: booking.Put, Resource: schema.Resource{ID: id}},
		{Op: booking.Put, Resource: schema.Resource{ID: "?", Kind: id, At: far, Tags: []string{id}}},
	}
}

var oddAttributes = string(schema.AppendAttribute(schema.AppendAttribute(nil, 1, "of a later release"), 200, ""))

func oddResults(id string) []schema.Result {
	slots := []schema.Slot{
		{Resource: id, Window: schema.Window{End: schema.MinuteMax}, Choice: schema.ChoiceMax},
		{Window: schema.Window{Start: 7, End: 8}, Choice: 3},
	}
	fence := func(table schema.Table, id string) schema.Effect {
		upTo := []schema.Position{{Stream: 1, Seq: math.MaxUint64}, {Stream: math.MaxUint64}}
		return schema.Effect{Kind: schema.AddFence, Fence: schema.Fence{Target: schema.Target{Table: table, ID: id}, UpTo: upTo}}
	}
	all := []schema.Effect{
		{Kind: schema.MakeBooking, Slots: slots, Crew: id, Note: " two  spaces "},
		{Kind: schema.SetSlots, Booking: id, Slots: slots[1:]}, fence(schema.BookingTable, id), fence(200, "another"),
		{Kind: schema.CancelBooking, Booking: id, IfOwn: true},
		{Kind: schema.PutResource, Resource: schema.Resource{ID: id, Tags: []string{id}}}, fence(schema.ResourceTable, id),
		{Kind: schema.AddRevocation, Revocation: schema.Revocation{Token: schema.KeyID{4}, Name: id}, Note: id},
	}
	given := schema.Credentials{Token: schema.Credential{ID: schema.KeyID{7: 1}, Issuer: schema.KeyID{2}}, Issued: 1 << 31}
	rows := []schema.Effect{
		{Kind: schema.PutBooking, Status: schema.StatusActive, Changed: true, Known: true, Slots: slots, Crew: id, Note: " two  spaces "},
		{Kind: schema.PutNotice, Notice: schema.Notice{Kind: schema.Lost, Cause: 255, Labels: schema.Labels{Crew: id}, Answers: []schema.Answer{{Own: true, OfBook: true, Slots: slots}}}},
		{Kind: schema.PutBooking, Status: schema.StatusDiverted, Booking: id, Version: "a:9", Noted: id, Owner: id, Maker: "hq", Slots: slots[1:]},
		{Kind: schema.PutNotice, Outages: []uint32{0, math.MaxUint32}, Notice: schema.Notice{
			Booking: id, Labels: schema.Labels{Owner: id, Incident: "another"}, By: id, Asked: slots, Awaited: []schema.Position{{Stream: math.MaxUint64, Seq: 1}},
			Answers: []schema.Answer{
				{Position: schema.Position{Stream: 1, Seq: math.MaxUint64}, Commit: math.MaxUint64, To: given, Request: 7, Until: 9, Doubtful: true, Slots: slices.Concat(slots[1:], slots)},
				{Says: schema.SaysUnknown, Request: schema.NameHash(id), Until: schema.MinuteMax, Stands: true},
			},
		}},
		{Kind: schema.PutBooking, Status: schema.StatusCancelled, Changed: true, Booking: "a:10", Version: "a:10"},
		{Kind: schema.Order, Parts: 255, Lines: []schema.Line{{}, {ID: math.MaxUint64, Epoch: math.MaxUint64}, {Epoch: 2}}},
		{Kind: schema.PutNotice, Notice: schema.Notice{Booking: "x1y2"}},
	}
	many := make([]schema.Line, schema.LinesMax)
	for i := range many {
		many[i] = schema.Line{ID: schema.LineID(1, uint64(i*i%41)), Epoch: uint64(len(id) + i/7)}
	}
	wanted := schema.Shortage{Booking: id, Asked: []schema.Slot{{Resource: "T-1", Window: slots[1].Window}, {Resource: "?", Window: slots[0].Window}}}
	places := schema.AppendPoint(schema.AppendPoint(nil, geo.Point{Lat: math.MinInt32, Lon: math.MaxInt32}), geo.Point{Lat: 44e7, Lon: -121e7})
	placed, request := wanted, schema.RequestRow{Number: id, Labels: schema.Labels{Owner: "hq", Crew: id}}
	request.Record(schema.Word{By: "hq", ID: "a:7", Lines: many})
	request.Record(schema.Word{By: "hq", ID: "x1y2", Lines: many[40:43], Until: 9})
	placed.Searches = string(places)
	requests := []schema.Effect{
		{Kind: schema.Order, Lines: many}, {Kind: schema.Order, Lines: slices.Concat(many[30:], many[2:9])},
		{Kind: schema.PutRequest, RequestRow: &request},
		{Kind: schema.PutRequest, RequestRow: &schema.RequestRow{Number: "a:9", Shortage: placed}},
		{Kind: schema.PutShortage, Shortage: wanted},
	}
	attributes := func(places []byte) string {
		return schema.WithAttribute(schema.WithAttribute(oddAttributes, schema.TagBooking, id), schema.TagPlaces, string(places))
	}
	results := []schema.Result{
		{},
		{Effects: slices.Concat(rows[:1], requests), Attributes: attributes(places)},
		{Effects: requests[1:], Attributes: attributes(places[:7])},
		{Attributes: attributes(nil)},
		{Outcome: schema.Duplicate, Effects: rows[1:2]},
		{Outcome: schema.Declined},
		{Outcome: schema.Conflict, By: id},
		{Outcome: schema.Rejected, Cause: 200, Need: schema.NeedsMax - 1, Attributes: oddAttributes},
		{Effects: []schema.Effect{{Kind: 99}}},
		{Old: true, Effects: []schema.Effect{{Kind: schema.MakeBooking, Slots: slots, Note: strings.Repeat("long ", 2000)}}},
	}
	for i := range all {
		results = append(results, schema.Result{By: "someone", Effects: all[i:], Old: true})
	}
	for i := range rows {
		results = append(results, schema.Result{By: "someone", At: math.MaxUint32 >> i, Given: given, Effects: rows[i:]})
	}
	return results
}

// oddBodies adds to oddRequests what the model can't take apart.
func oddBodies(id string) []string {
	bodies := []string{"no request", (&booking.Request{Op: 99}).Encode(), (&booking.Request{Note: strings.Repeat("long ", 1000)}).Encode()}
	for _, r := range oddRequests(id) {
		bodies = append(bodies, r.Encode())
	}
	return bodies
}

func TestOddWritesAndResultsGoAsColumns(t *testing.T) {
	var ws []*bayou.Write
	var entries []bayou.Entry
	name := func(n int) bayou.Name {
		return bayou.Name{Stream: bayou.Stream(n % 3), Seq: uint64(n) * 0x9e3779b97f4a7c15}
	}
	for _, id := range oddIDs {
		for _, body := range oddBodies(id) {
			ws = append(ws, &bayou.Write{Name: name(len(ws)), Stamp: bayou.Stamp(-name(len(ws)).Seq), ID: id, Body: body})
		}
		for _, r := range oddResults(id) {
			if err := new(schema.Result).Decode(r.Encode()); err != nil && err != schema.ErrUnknownEffect {
				t.Fatalf("%+v would only go as text: %v", r, err)
			}
			entries = append(entries, bayou.Entry{Name: name(len(entries)), ID: id, Result: r.Encode()})
		}
		entries = append(entries, bayou.Entry{ID: id, Result: "no result"})
	}
	if _, ok := new(column.Encoder).AppendWrites(nil, ws); !ok {
		t.Error("the writes were refused")
	}
	if _, ok := new(column.Encoder).AppendEntries(nil, entries); !ok {
		t.Error("the entries were refused")
	}
	if _, ok := new(pattern.Encoder).Append(nil, bayou.Block{Entries: entries}); !ok {
		t.Error("the entries were refused as patterns")
	}
	new(link).carry(t, slices.Concat(asWrites(ws, len(ws)), asCommits(entries, len(entries)), asWrites(ws, 1), asCommits(entries, 1))...)
}

// An id may be new, recent, or named just before, and coding one changes what the next one is.
func TestIDsArriveUnchangedInAnyCombination(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 4))
	var ws []*bayou.Write
	var entries []bayou.Entry
	for i := range 20_000 {
		id := func() string {
			n := i/2 + rng.IntN(6)
			return [...]string{fmt.Sprintf("%08x-0000-4000-8000-000000000000", n), fmt.Sprint("a:", n), fmt.Sprint("x", n, "y"), ""}[rng.IntN(7)/2]
		}
		r := booking.Request{Op: booking.Amend, Booking: id(), IfVersion: id()}
		if rng.IntN(2) == 0 {
			r = booking.Request{Number: id(), Divert: []string{id(), id()}}
		}
		row := func() schema.Effect {
			return schema.Effect{Kind: schema.PutBooking, Status: schema.StatusCancelled, Changed: true, Booking: id(), Version: id(), Noted: id(), Request: id()}
		}
		effects := []schema.Effect{
			row(), row(), {Kind: schema.CancelBooking, Booking: id()}, {Kind: schema.PutNotice, Notice: schema.Notice{Booking: id()}},
			{Kind: schema.PutShortage, Shortage: schema.Shortage{Booking: id()}}, {Kind: schema.PutRequest, RequestRow: &schema.RequestRow{Number: id(), Shortage: schema.Shortage{Booking: id()}}},
		}
		rng.Shuffle(len(effects), reflect.Swapper(effects))
		result := schema.Result{Effects: effects[:rng.IntN(4)], Attributes: schema.WithAttribute("", schema.TagBooking, id())}
		ws = append(ws, &bayou.Write{Name: bayou.Name{Seq: uint64(1 + i)}, ID: id(), Body: r.Encode()})
		entries = append(entries, bayou.Entry{Name: ws[i].Name, ID: ws[i].ID, Result: result.Encode()})
	}
	up, down := connection()
	up.carry(t, asWrites(ws[:len(ws)/2], 500)...)
	new(link).carry(t, asWrites(ws, 500)...)
	down.carry(t, asCommits(entries, 300)...)
}

func TestWhatAReplicaAddsIsCheap(t *testing.T) {
	ws := season(0)
	plain := ws.writes(ws.away, 4000, 1)
	size := func(site string, after ...bayou.Name) int {
		accepted := make(wire.Writes, len(plain))
		for i, w := range plain {
			var r booking.Request
			if err := r.Decode(w.Body); err != nil {
				t.Fatal(err)
			}
			r.Site = site
			r.Follows(after)
			accepted[i] = &bayou.Write{Name: w.Name, Stamp: w.Stamp, ID: w.ID, Body: r.Encode()}
		}
		return new(link).carry(t, accepted)
	}
	bare := size("")
	if more := size("a camp with a long name") - bare; more > 40 {
		t.Errorf("the site took %d bytes in all", more)
	}
	if more := size("", bayou.Name{Stream: math.MaxUint64, Seq: 123_456}) - bare; more > len(plain)/10 {
		t.Errorf("a waiting write elsewhere took %d bytes in all", more)
	}
}

func TestRetriesAreCheap(t *testing.T) {
	for _, w := range []*workload{season(0), agency(t)} {
		first := w.writes(w.away, 1000, 1)
		var both []*bayou.Write
		for batch := range slices.Chunk(first, 10) {
			original := batch[0]
			var r booking.Request
			if err := r.Decode(original.Body); err != nil {
				t.Fatal(err)
			}
			r.By, r.Site, r.Accepted = schema.Author{Name: "elsewhere"}, "another camp", uint32(batch[9].Stamp.Time().Unix())
			name := bayou.Name{Seq: uint64(len(both) / 11)}
			both = append(append(both, batch...), &bayou.Write{Name: name, Stamp: batch[9].Stamp, ID: original.ID, Body: r.Encode()})
		}
		if more := new(link).carry(t, wire.Writes(both)) - new(link).carry(t, wire.Writes(first)); more > 100*6 {
			t.Errorf("100 retries took %d bytes", more)
		}
	}
}

func TestTimesInUUIDsAreCheap(t *testing.T) {
	size := func(version int) int {
		ws := make(wire.Writes, 1000)
		for i := range ws {
			millis := 0x0190_0000_0000 + int64(i)*700
			id := fmt.Sprintf("%08x-%04x-%d000-8000-%012x", millis>>16, millis&0xffff, version, i)
			ws[i] = &bayou.Write{ID: id, Body: new(booking.Request).Encode()}
		}
		return new(link).carry(t, ws)
	}
	if timed, random := size(7), size(4); timed > random-4*1000 {
		t.Errorf("%d bytes in version 7, and %d in version 4", timed, random)
	}
}

// One client books far more than is remembered of it, and cancels old and new bookings twice.
func TestTargetsOfABusyClientArriveUnchanged(t *testing.T) {
	var ws []*bayou.Write
	for i := range 30_000 {
		r := booking.Request{Needs: []booking.Need{{Resource: "T-1"}}}
		if i%10 >= 8 {
			r = booking.Request{Op: booking.Cancel, Booking: fmt.Sprint("a:", i/10*7919%i)}
		}
		ws = append(ws, &bayou.Write{ID: fmt.Sprint("a:", i), Body: r.Encode()})
	}
	new(link).carry(t, asWrites(ws, 2048)...)
}

func TestAConnectionOutlivesAMessageThatIsTooLarge(t *testing.T) {
	w := season(0)
	large := &bayou.Write{Body: (&booking.Request{Note: strings.Repeat("x ", booking.NoteMax/2), Crew: strings.Repeat("x", 200)}).Encode()}
	ws := slices.Repeat([]*bayou.Write{large}, bayou.BlockEntriesMax)
	var e column.Encoder
	var d column.Decoder
	for _, want := range [][]*bayou.Write{w.writes(w.away, 50, 1), ws, w.writes(w.away, 50, 1)} {
		message, ok := e.AppendWrites(nil, want)
		if ok == (len(want) == len(ws)) {
			t.Fatalf("%d writes accepted: %t", len(want), ok)
		}
		if !ok {
			continue
		}
		if got, err := d.Writes(message); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("%d writes arrived changed: %v", len(want), err)
		}
	}
}

func TestFullDictionariesStartAfresh(t *testing.T) {
	var l link
	first := wire.Writes{{Body: (&booking.Request{Crew: strings.Repeat("crew ", 40)}).Encode()}}
	unknown := l.carry(t, first)
	for batch := range 12 {
		ws := make(wire.Writes, 1024)
		for i := range ws {
			r := booking.Request{Crew: fmt.Sprint(batch, "/", i)}
			for word := range 10 {
				r.Note += fmt.Sprint(r.Crew, "/", word, " ")
			}
			ws[i] = &bayou.Write{ID: r.Crew, Body: r.Encode()}
		}
		l.carry(t, ws)
	}
	if again := l.carry(t, first); again < unknown/2 {
		t.Errorf("the first write took %d bytes, and is still remembered: now %d", unknown, again)
	}
}

func TestEveryCutOfAMessageIsRefused(t *testing.T) {
	w := season(0)
	for _, n := range []int{1, 60} {
		message, _ := new(column.Encoder).AppendWrites(nil, w.writes(w.away, n, 1))
		for cut := range message {
			if _, err := new(column.Decoder).Writes(message[:cut]); err == nil {
				t.Errorf("accepted %d of %d bytes", cut, len(message))
			}
		}
	}
}

func TestHostileMessagesAreRefused(t *testing.T) {
	const oneEntry, fresh, link, repeat, keptCode, letters, symbols = 2, 1, 1, 1, 4, 6, 7
	repeated := func(n uint64) []byte { return append(binary.AppendUvarint(nil, n<<3|repeat), 0) }
	for name, message := range map[string][]byte{
		"no model yet":         {0, 0},
		"too many entries":     append(binary.AppendUvarint(nil, (bayou.BlockEntriesMax+1)<<1|fresh), link, 0),
		"unknown column":       binary.AppendUvarint([]byte{fresh, link}, 1<<62),
		"an endless mask":      slices.Concat([]byte{fresh, link}, slices.Repeat([]byte{0x80}, 20), []byte{0}),
		"unknown term":         {oneEntry | fresh, link, 1, 1 << 3, 9},
		"spare symbols":        slices.Concat([]byte{fresh, link, 1}, repeated(1)),
		"unknown method":       {oneEntry | fresh, link, 1, 1<<3 | 7, 0},
		"no code yet":          {oneEntry | fresh, link, 1, 1<<3 | keptCode, 1},
		"spare bits":           {fresh, link, 0, 0},
		"a huge column":        slices.Concat([]byte{fresh, link, 1}, repeated(1<<40)),
		"many large columns":   slices.Concat([]byte{fresh, link, 0x7f}, slices.Repeat(repeated(3<<20), 7)),
		"no symbols":           {fresh, release.LinkMax},
		"a huge text":          slices.Concat([]byte{fresh, release.LinkMax, 6<<3 | letters}, binary.AppendUvarint(nil, 1<<40), []byte{symbols}),
		"spare text":           {fresh, release.LinkMax, 1<<3 | letters, 1, symbols},
		"two texts":            {fresh, release.LinkMax, 1<<3 | letters, 0, 1<<3 | letters, 0},
		"spare noise":          {fresh, release.LinkMax, symbols, 0},
		"no link version":      {fresh},
		"a later link version": {fresh, release.LinkMax + 1, 0},
	} {
		if _, err := new(column.Decoder).Entries(message, new(bayou.Loan)); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

// Damage reaches deeper than random input does, since most of the message still fits.
func TestDamagedMessagesDoNotPanic(t *testing.T) {
	w := season(0)
	for _, n := range []int{16, 128} {
		message, _ := new(column.Encoder).AppendEntries(nil, w.mixed(n, n)[1].(wire.Commits).Entries)
		for range 1000 {
			_, _ = new(column.Decoder).Entries(w.damaged(message), new(bayou.Loan)) // a flip in a name is no error
		}
		e, segments := wire.Encoder{Far: true, Link: release.LinkStored}, asSegments(w.inTouch(w.writes(w.others, 2*n, 1)), n)
		first, second := e.Encode(segments[0]), e.Encode(segments[1])
		for range 1000 {
			_, _ = wire.NewDecoder().Decode(w.damaged(first))
			d := wire.NewDecoder()
			_, _ = d.Decode(first)
			_, _ = d.Decode(w.damaged(second))
		}
	}
}

func (w *workload) damaged(message []byte) []byte {
	message = slices.Clone(message)
	message[w.rng.IntN(len(message))] ^= 1 << w.rng.IntN(8)
	return message
}

// FuzzDecode feeds one decoder two frames. Whatever it accepts must survive another trip.
func FuzzDecode(f *testing.F) {
	w := season(0)
	for _, n := range []int{1, 8, 32, 128} {
		for _, version := range []uint16{release.LinkStored, release.LinkMax} { // whose commits are columns and patterns
			e, messages := wire.Encoder{Far: true, Link: version}, w.mixed(n, n)
			f.Add(e.Encode(messages[0]), e.Encode(messages[1]))
		}
	}
	for _, r := range oddResults("a:1") {
		e := wire.Encoder{Far: true}
		f.Add(e.Encode(wire.Writes(addedWrites())), e.Encode(asCommits([]bayou.Entry{{ID: "a:2", Result: r.Encode()}}, 1)[0]))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var d wire.Decoder
		var onward link
		for _, frame := range [][]byte{first, second} {
			switch m, err := d.Decode(frame); m := m.(type) {
			case wire.Writes:
				if err == nil {
					onward.carry(t, m)
				}
			case wire.Commits:
				if m.Packed, m.Lent, m.Numbered, m.Dictionary = nil, nil, nil, nil; err == nil {
					onward.carry(t, m)
				}
			}
		}
	})
}

// FuzzRoundTrip sends two arbitrary writes and a result several times over.
func FuzzRoundTrip(f *testing.F) {
	for i, id := range oddIDs {
		bodies, results := oddBodies(id), oddResults(id)
		f.Add(id, bodies[4], oddIDs[i/2], bodies[i%len(bodies)], results[i%len(results)].Encode(), uint64(i), uint8(i))
	}
	for _, w := range addedWrites() {
		f.Add(w.ID, w.Body, w.ID, w.Body, "", uint64(1), uint8(1))
	}
	f.Fuzz(func(t *testing.T, id1, body1, id2, body2, result string, n uint64, copies uint8) {
		if max(len(id1), len(id2)) > booking.IDMax || max(len(body1), len(body2), len(result)) > schema.ResultMax {
			t.Skip()
		}
		var ws []*bayou.Write
		var entries []bayou.Entry
		for i := range 1 + uint64(copies%32) {
			name := bayou.Name{Stream: bayou.Stream(n >> i & 3), Seq: n * i}
			ws = append(ws, &bayou.Write{Name: name, Stamp: bayou.Stamp(n << i), ID: id1, Body: body1}, &bayou.Write{ID: id2, Body: body2})
			entries = append(entries, bayou.Entry{Name: name, ID: id2, Result: result}, bayou.Entry{ID: id1, Result: result})
		}
		messages := slices.Concat(asWrites(ws, 32), asCommits(entries, 64))
		new(link).carry(t, slices.Repeat(messages, 2)...)
	})
}

func TestABookingOfManySlotsCrossesALink(t *testing.T) {
	var slots []schema.Slot
	for i := range schema.Minute(schema.SlotsMax) {
		slots = append(slots, schema.Slot{Resource: "T-14", Window: schema.Window{Start: 60 * i, End: 60*i + 30}})
	}
	release := booking.Request{Op: booking.Release, Booking: "a:1", Copy: booking.Copy{Accepted: 1, Shown: booking.Shown{Known: true, Slots: slots}}}
	result := schema.Result{Outcome: schema.Applied, Effects: []schema.Effect{
		{Kind: schema.PutBooking, Booking: "a:1", Status: schema.StatusActive, Changed: true, Slots: slots},
		{Kind: schema.PutNotice, Notice: schema.Notice{Booking: "a:1", Answers: []schema.Answer{{Slots: slots[1:]}}}},
	}}
	if err := errors.Join(new(schema.Result).Decode(result.Encode()), new(booking.Request).Decode(release.Encode())); err != nil {
		t.Fatal(err)
	}
	name := bayou.Name{Stream: 1, Seq: 1}
	new(link).carry(t, slices.Concat(
		asWrites([]*bayou.Write{{Name: name, ID: "a:2", Body: release.Encode()}}, 1),
		asCommits([]bayou.Entry{{Name: name, ID: "a:2", Result: result.Encode()}}, 1))...)
}

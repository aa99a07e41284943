package sim

import (
	"fmt"
	"math"
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/origin"
	"emberline/internal/topology"
	"emberline/internal/wire"
)

// A trick returns what to send in place of a message, if it applies to that one.
type trick struct {
	name  string
	oneIn int // messages; those that cost him the link come seldom
	play  func(t *thief, e *end, m wire.Message) ([]wire.Message, bool)
}

var tricks = []trick{
	{"lies in a Hello", 1, on((*thief).falseHello)},
	{"lies in a Have", 1, on((*thief).falseHave)},
	{"withholds commits", 1, on(withhold[wire.Commits])},
	{"withholds writes", 1, on(withhold[wire.Writes])},
	{"withholds a Have", 1, on(withhold[wire.Have])},
	{"withholds a Config", 1, on(withhold[wire.Config])},
	{"withholds receipts", 1, on(withhold[wire.Receipts])},
	{"forges receipts", 5, beside((*thief).forgeReceipts)},
	{"replays receipts", 1, beside((*thief).replayReceipts)},
	{"asks for receipts", 3, beside((*thief).ask)},
	{"floods urgent writes", 2, beside((*thief).flood)},
	{"reorders writes", 2, on((*thief).reorder)},
	{"forges writes", 2, on((*thief).forge)},
	{"alters a block", 5, beside((*thief).pushBlock)},
	{"commits by himself", 10, beside((*thief).commit)},
	{"spreads rumours", 1, beside((*thief).rumours)},
	{"replays", 2, beside((*thief).replay)},
	{"writes", 2, beside((*thief).invent)},
	{"speaks as a voter", 50, beside((*thief).usurp)},
	{"lies in a Status", 1, on((*thief).falseStatus)},
}

// on plays a trick on messages of one type.
func on[M wire.Message](play func(*thief, *end, M) wire.Message) func(*thief, *end, wire.Message) ([]wire.Message, bool) {
	return func(t *thief, e *end, m wire.Message) (out []wire.Message, ok bool) {
		if original, ok := m.(M); !ok {
			return nil, false
		} else if m = play(t, e, original); m != nil {
			out = append(out, m)
		}
		return out, true
	}
}

// beside sends an invention after a Status, so that it has a greeted link to go on.
func beside(invent func(*thief, *end) wire.Message) func(*thief, *end, wire.Message) ([]wire.Message, bool) {
	return func(t *thief, e *end, m wire.Message) ([]wire.Message, bool) {
		if _, ok := m.(wire.Status); !ok {
			return nil, false
		}
		extra := invent(t, e)
		return []wire.Message{m, extra}, extra != nil
	}
}

func withhold[M wire.Message](*thief, *end, M) wire.Message { return nil }

// about returns a number that is near n, or far from it.
func (t *thief) about(n uint64) uint64 {
	return pick(t.world.chance, 0, n/2, n, n+1, n+10, n+100_000, 1<<60, math.MaxUint64)
}

func (t *thief) changeStory() {
	w, head := t.world, uint64(t.world.ledger.head())
	t.story = wire.Status{
		Commit: bayou.CSN(t.about(head)), Horizon: bayou.CSN(t.about(head)), RebasedAt: bayou.CSN(t.about(head)),
		Hops: pick[uint8](w.chance, 0, 1, 2, 3, 11, topology.NoRoute, topology.NoRoute), Primary: pick(w.chance, "", "voter-1", t.name),
		Follow: w.oneIn(2), Ready: w.oneIn(2), Full: w.oneIn(8),
	}
	t.passesBeacons = w.oneIn(2)
	w.after(pick(w.chance, w.spell(), w.spell(), time.Hour), t.changeStory)
}

// falseStatus may still pass the real beacon on, which is what makes a false way look good.
func (t *thief) falseStatus(_ *end, real wire.Status) wire.Message {
	story := t.story
	if t.passesBeacons {
		story.Beacon = real.Beacon
	}
	return story
}

func (t *thief) falseBeacon() wire.Status {
	b := &wire.Beacon{Term: t.about(1), Count: t.about(1), Commit: bayou.CSN(t.about(uint64(t.world.ledger.head()))), Sealer: t.key}
	b.Signature = newNotary(t.machine).Sign(b.Statement())
	return wire.Status{Beacon: b}
}

func (t *thief) falseHello(e *end, h wire.Hello) wire.Message {
	w := t.world
	switch w.IntN(4) {
	case 0:
		h.Commit, h.Sealers = bayou.CSN(t.about(uint64(h.Commit))), w.Uint64()
	case 1:
		h.Commit, h.Digest[0] = e.peer.process.log().Head().Commit, h.Digest[0]+1
	case 2:
		h.Self.Site, h.Self.Addr = e.peer.process.machine.site.name, pick(w.chance, w.machines...).addr
		h.Self.Since = int64(t.about(uint64(h.Self.Since)))
	}
	h.Tips = t.falseNames(h.Tips)
	return h
}

func (t *thief) falseHave(_ *end, h wire.Have) wire.Message {
	return wire.Have{Names: t.falseNames(h.Names)}
}

func (t *thief) falseNames(names []bayou.Name) []bayou.Name {
	names = append(slices.Clone(names), bayou.Name{Stream: bayou.Stream(t.world.Uint64())})
	for i := range names {
		names[i].Seq = t.about(names[i].Seq)
	}
	return names
}

func (t *thief) rumours(e *end) wire.Message {
	w, list := t.world, make([]wire.Member, pick(t.world.chance, 1, 3, 3, 80))
	for i := range list {
		list[i] = wire.Member{
			Name: pick(w.chance, t.name, pick(w.chance, w.machines...).name, fmt.Sprint("a-ghost-", i)),
			Site: pick(w.chance, e.peer.process.machine.site, pick(w.chance, w.sites...)).name,
			Addr: pick(w.chance, t.addr, pick(w.chance, w.machines...).addr, "nowhere"),
			Role: wire.Role(w.IntN(4)), Since: int64(t.about(uint64(t.wall().Unix()))),
		}
	}
	return wire.Config{Members: list}
}

func (t *thief) usurp(e *end) wire.Message {
	return pick[wire.Message](t.world.chance, wire.Group{1}, wire.Config{Roster: t.world.roster().Encode()}, wire.Sites{{Name: t.site.name}},
		wire.Config{Sealers: [][]byte{newNotary(t.machine).Certificates()}}, t.falseBeacon())
}

func (t *thief) replay(e *end) wire.Message {
	if len(t.heard) == 0 {
		return nil
	}
	m := pick(t.world.chance, t.heard...)
	if writes := writesIn(m); len(writes) > 0 {
		return wire.Writes(writes[t.world.IntN(len(writes)):])
	}
	return m
}

// reorder leaves a stream out or sends it last, or else begins or ends in the middle.
func (t *thief) reorder(_ *end, writes wire.Writes) wire.Message {
	at := t.world.IntN(len(writes))
	ofOne := func(w *bayou.Write) bool { return w.Stream == writes[at].Stream }
	others := slices.DeleteFunc(slices.Clone(writes), ofOne)
	one := slices.DeleteFunc(slices.Clone(writes), func(w *bayou.Write) bool { return !ofOne(w) })
	return wire.Writes(pick(t.world.chance, one, append(others, one...), writes[at:], writes[:at+1]))
}

// forge changes a write under its proof, or signs it again himself. The ledger hears nothing
// of that, so a replica that takes it is caught.
func (t *thief) forge(_ *end, writes wire.Writes) wire.Message {
	w, at := t.world, t.world.IntN(len(writes))
	forged := *writes[at]
	switch w.IntN(5) {
	case 0:
		forged.ID += "x"
	case 1:
		forged.Stamp++
	case 2:
		forged.Body = pick(w.chance, w.requests.made...).Body
	case 3: // in another's stream
		forged.ID += "x"
		t.sign(w.Uint64(), forged.Body, &forged)
		forged.Proof.Credentials = bayou.NewCredentials(forged.Stream, forged.Proof.Credentials.Text)
	case 4: // in his own, but another's name
		nonce := w.Uint64()
		forged.Name = bayou.Name{Stream: t.proofs().Stream(nonce), Seq: 1}
		t.sign(nonce, "", &forged)
	}
	return wire.Writes(append(slices.Clone(writes[:at]), &forged))
}

// sign makes one run, with a warrant for the author of a body.
func (t *thief) sign(nonce uint64, body string, run ...*bayou.Write) {
	signer := origin.NewSigner(t.proofs(), nonce, false)
	for _, w := range run {
		signer.Add(w, must(signer.Credentials(body, "")))
	}
	signer.EndRun()
}

// invent makes writes of his own, some under IDs that he has seen.
func (t *thief) invent(e *end) wire.Message {
	w := t.world
	if w.quiet {
		return nil
	}
	subs := make([]sent, 1+w.IntN(4))
	for i := range subs {
		if t.ids++; w.oneIn(4) {
			subs[i] = w.requests.clash()
		} else {
			subs[i] = w.requests.draw(fmt.Sprint("thief:", t.ids), hoursContested)
		}
	}
	return t.write(e, subs)
}

// write signs requests into one of his streams, about where this peer's copy of it ends.
// So peers get twins, gaps and falling stamps.
func (t *thief) write(e *end, subs []sent) wire.Message {
	return t.writeAs(e, subs, false)
}

func (t *thief) writeAs(e *end, subs []sent, urgent bool) wire.Message {
	w := t.world
	if len(t.nonces) == 0 || w.oneIn(10) {
		t.nonces = append(t.nonces, w.Uint64())
	}
	nonce := pick(w.chance, t.nonces[max(0, len(t.nonces)-3):]...)
	name := bayou.Name{Stream: t.proofs().Stream(nonce)}
	held := e.peer.process.log().Held(name.Stream)
	name.Seq = pick(w.chance, held, held, held, max(held, 1)-1, held+1, t.about(held))

	signer, now := origin.NewSigner(t.proofs(), nonce, false), uint64(t.wall().Unix())<<bayou.StampCounterBits
	var writes []*bayou.Write
	var stamp bayou.Stamp
	for _, sub := range w.via(t.machine, subs) {
		if !signer.InRun() {
			stamp = bayou.Stamp(pick(w.chance, now, now, now-w.Uint64N(1<<24), t.about(now)))
		}
		name.Seq++
		write := &bayou.Write{Name: name, Stamp: stamp, ID: sub.ID, Body: sub.Body}
		request := requestOf(write)
		request.Urgent, request.Accepted = urgent, uint32(max(t.wall().Unix(), 1))
		request.DrawSecret(t.process.log().Tables(), w.Rand) // or no ticket could prove a cover of a hold that he has passed on
		write.Body = request.Encode()
		if signer.Add(write, must(signer.Credentials(sub.Body, ""))); w.oneIn(2) {
			signer.EndRun()
		}
		w.ledger.acceptStolen(write)
		writes = append(writes, write)
	}
	signer.EndRun()
	return wire.Writes(writes)
}

func (t *thief) alter(b bayou.Block) bayou.Block {
	w := t.world
	b.Entries, b.Packed = slices.Clone(b.Entries), nil
	at := w.IntN(len(b.Entries))
	switch e, other := &b.Entries[at], pick(w.chance, b.Entries...); w.IntN(8) {
	case 0:
		e.Result = other.Result
	case 1:
		e.ID += "x"
	case 2:
		e.Seq += w.Uint64N(2)
	case 3:
		b.Seal.EndsSegment = !b.Seal.EndsSegment
	case 4:
		b.Entries = b.Entries[:at+1]
	case 5:
		b.First, b.Entries = b.First+bayou.CSN(at), b.Entries[at:]
	case 6:
		b.Digest[0]++
	case 7: // with false bodies, which no seal covers
		for range b.Entries {
			b.Requests = append(b.Requests, bayou.Request{Body: pick(w.chance, w.requests.made...).Body})
		}
	}
	return b
}

// pushBlock sends the block that the peer needs next, or else the last. Any voter would give it to him.
func (t *thief) pushBlock(e *end) wire.Message {
	from := pick(t.world.chance, t.world.voters()...).process
	if from == nil || from.head == 0 {
		return nil
	}
	return wire.Commits{Block: t.alter(must(from.history.Read(min(e.peer.process.head+1, from.head))))}
}

// commit plays the primary. Nothing is wrong with his block but the signature.
func (t *thief) commit(*end) wire.Message {
	p := t.process
	if p.head <= p.floor() {
		return nil
	}
	draft, last := bayou.NewDraft(p.log(), new(booking.Rules), noPast{}), must(p.history.Read(p.head)).Seal
	for b := range draft.Take(time.Unix(2e9, 0)).Execute() {
		b.Seal.Sealer, b.Requests = pick(t.world.chance, last.Sealer, t.key), nil
		b.Seal.Signature = newNotary(t.machine).Sign(b.Statement())
		return wire.Commits{Block: b}
	}
	return nil
}

func writesIn(m wire.Message) []*bayou.Write {
	writes, _ := m.(wire.Writes)
	return writes
}

// noPast takes every write under a committed id for a different one.
type noPast struct{}

func (noPast) Repeats(bayou.CSN, bayou.Request) (bool, error)   { return false, nil }
func (noPast) Recall(bayou.CSN) (string, string, string, error) { return "", "", "", nil }

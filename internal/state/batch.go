package state

import (
	"cmp"

	"github.com/cespare/xxhash/v2"
)

// Every replica applies every commit, and nearly all results have one shape: the row of one booking or resource, and
// perhaps its order and one notice. This file turns such a result straight into numbers, without a Result,
// and for a batch of commits at a time, so that they wait for memory together (prefetch.go).
//
// It is only a short cut. Whatever is at all unusual, and whatever is wrong, goes to applyAny unchanged.

// batchMax is how many commits are prepared together. What more would fetch would leave the cache again.
const batchMax = 32

// A numbered is a commit on its way from texts to numbers.
type numbered struct {
	stamp
	id, result string
	usual      bool // otherwise the rest is not set
	outcome    Outcome
	cause      Cause
	flags      byte // of its row

	booking             string
	slots               []Slot
	resource            Resource // if it is a put
	puts                bool
	order, notice, want string // the fields of those effects, if it has them
	labels, from        []byte // the texts of its owner, or for a put of its target, and of its source

	own, target          idLookup
	labelsHash, fromHash textHash
	resourceHashes       []textHash
	released             slotRef // the first slot that its booking had, if frees is set; or the resource that it puts
	frees                bool
	numberedRow
}

// A batch has the commits that are being applied, and scratch space for their later effects.
type batch struct {
	commits     [batchMax]numbered
	parts       Parts
	lines       []Line
	notice      Notice
	want        Want
	answers     [AnswersMax]Answer
	answerSlots [AnswersMax][2]Slot
}

// Apply carries out the result of a committed write, without running any rule. It returns
// ErrUnknownEffect for a result of a later release, and another error for one that is
// malformed or can't be true of this state. After an error nothing has changed.
func (t *Tables) Apply(commit, stream, seq uint64, id, result string) error {
	c := &t.scratch().commits[0]
	c.commit, c.Position, c.id, c.result = commit, Position{stream, seq}, id, result
	if c.usual = c.decode() && t.numberNames(c); c.usual {
		t.numberIDs(c)
	}
	return t.applyNumbered(c)
}

// ApplyAll is Apply for n consecutive commits, and much quicker. It returns how many it has applied.
// It keeps none of their texts.
func (t *Tables) ApplyAll(first uint64, n int, entry func(i int) (at Position, id, result string)) (applied int, err error) {
	defer t.dropTexts(n)
	for b := t.scratch(); applied < n; {
		commits := b.commits[:min(n-applied, batchMax)]
		for i := range commits {
			c := &commits[i]
			c.commit = first + uint64(applied+i)
			c.Position, c.id, c.result = entry(applied + i)
			fetchText(c.result)
		}
		t.prepare(commits)
		for i := range commits {
			if err := t.applyNumbered(&commits[i]); err != nil {
				return applied, err
			}
			applied++
		}
	}
	return n, nil
}

func (t *Tables) scratch() *batch {
	if t.batch == nil {
		t.batch = new(batch)
	}
	return t.batch
}

// dropTexts lets go of the last n commits. Any of their texts would keep its whole block in memory.
func (t *Tables) dropTexts(n int) {
	b := t.batch
	for i := range min(n, batchMax) {
		c := &b.commits[i]
		c.By, c.id, c.result, c.booking, c.order, c.notice, c.want, c.own, c.target = "", "", "", "", "", "", "", idLookup{}, idLookup{}
		clear(c.slots[:cap(c.slots)])
		c.resource = Resource{Tags: c.resource.Tags}
		clear(c.resource.Tags[:cap(c.resource.Tags)])
	}
	b.notice, b.want, b.answers, b.answerSlots = Notice{}, Want{}, [AnswersMax]Answer{}, [AnswersMax][2]Slot{}
}

// decode reports whether the result has the usual shape, and is well-formed up to its later effects.
func (c *numbered) decode() bool {
	in := ReadRow(c.result)
	c.outcome, c.cause = Outcome(in.Byte()), Cause(in.Byte())
	flags := in.Byte()
	if c.outcome > Duplicate || flags&resultTimed == 0 || flags%resultGiven >= SlotsMax || len(c.result) > ResultMax {
		return false
	}
	c.By, _, c.Given = in.Text(), in.Uint32(), Credentials{}
	if flags&resultGiven != 0 {
		c.Given = in.credentials()
		in.Require(c.Given != Credentials{})
	}
	effects, kind, fields := in.Byte(), EffectKind(in.Byte()), ReadRow(in.Text())
	c.flags, c.booking, c.slots, c.resourceHashes, c.puts = 0, "", c.slots[:0], c.resourceHashes[:0], kind == PutResource
	if effects == 0 || !(kind == PutBooking && c.decodeRow(&fields) || c.puts && c.decodePut(&fields)) {
		return false
	}
	for c.order, c.notice, c.want = "", "", ""; effects > 1; effects-- {
		switch kind, fields := EffectKind(in.Byte()), in.Text(); {
		case kind == Order && fields != "" && c.order == "" && c.notice == "" && c.hasTarget():
			c.order = fields
		case kind == PutNotice && fields != "" && c.notice == "" && !c.puts:
			c.notice = fields
		case kind == PutWant && fields != "" && effects == 1 && !c.puts && c.outcome != Duplicate:
			c.want = fields
		default:
			return false
		}
	}
	c.own.begin(c.id)
	return in.Done() && (c.outcome != Duplicate || !c.changes() && !c.puts && c.order == "")
}

func (c *numbered) decodeRow(in *RowReader) bool {
	c.flags, c.booking, c.slots = in.Byte(), in.Text(), in.anySlots(c.slots)
	labels := labelRow{Labels: Labels{c.By, in.Text(), in.Text()}}
	in.Text() // the note stays in the log
	if c.booking != "" {
		c.target.begin(c.booking)
	}
	c.labels, c.from = labels.append(c.labels[:0]), appendSource(c.from[:0], c.Stream, &c.Given)
	c.labelsHash, c.fromHash = hashText(frozen(c.labels)), hashText(frozen(c.from))
	for i := range c.slots {
		c.resourceHashes = append(c.resourceHashes, hashText(c.slots[i].Resource))
	}
	return in.Done() && c.flags < rowRare && rowFits(c.flags, len(c.slots))
}

func (c *numbered) decodePut(in *RowReader) bool {
	in.Resource(&c.resource)
	c.labels = append(append(c.labels[:0], orderPrefixes[ResourceTable]...), c.resource.ID...)
	c.target.begin(frozen(c.labels))
	c.resourceHashes = append(c.resourceHashes, hashText(c.resource.ID))
	return in.Done()
}

// hasTarget reports whether the result is about another row than its write's own.
func (c *numbered) hasTarget() bool { return c.booking != "" || c.puts }

func (c *numbered) changes() bool { return c.flags&rowChanged != 0 }

// numberNames reports false if a resource is not in the fleet. An earlier commit of the batch may yet put it.
func (t *Tables) numberNames(c *numbered) bool {
	c.grants = c.grants[:0]
	for i := range c.slots {
		s := &c.slots[i]
		n, ok := t.fleet.numbers.findHashed(s.Resource, c.resourceHashes[i])
		if !ok {
			return false
		}
		c.grants = append(c.grants, grant{s.Window, n, uint8(s.Choice)})
	}
	if c.status, c.known = Status(c.flags%rowChanged), c.flags&rowKnown != 0; c.puts {
		n, ok := t.fleet.numbers.findHashed(c.resource.ID, c.resourceHashes[0])
		if c.released.resource = n; !ok {
			return false
		}
	} else if c.changes() || c.notice != "" || c.want != "" {
		c.owner = t.names.owners.internRow(frozen(c.labels), c.labelsHash)
	}
	if c.known {
		c.source, c.seq = t.names.sources.internRow(&source{c.Stream, c.Given}, frozen(c.from), c.fromHash), uint32(c.Seq)
	}
	if t.names.ids.findClient(&c.own); c.hasTarget() {
		t.names.ids.findClient(&c.target)
	}
	return true
}

func (t *Tables) numberIDs(c *numbered) {
	c.version = t.names.ids.finish(&c.own)
	if c.key = c.version; c.hasTarget() {
		c.key = t.names.ids.finish(&c.target)
	}
	c.idHash = xxhash.Sum64String(cmp.Or(c.booking, c.id))
}

func (t *Tables) applyNumbered(c *numbered) error {
	if !c.usual || !t.applyUsual(c) {
		if err := t.applyAny(c.commit, c.Position, c.id, c.result); err != nil {
			return err
		}
	}
	t.ledger.shelveDue(t.names.ids)
	t.passed[c.Stream], t.head = c.Seq, c.commit
	return nil
}

// applyUsual reports false, and changes nothing, unless the state is as usual too.
func (t *Tables) applyUsual(c *numbered) bool {
	own, r := c.version, record{order: uint32(c.commit), bits: known}
	if !t.idIsAsStated(c) || !t.batch.readLaterEffects(c) || c.changes() && t.firstTaken(c.key, c.grants) >= 0 {
		return false
	}
	if c.outcome != Duplicate && (c.key != own || !c.changes()) {
		edit := t.ownRecord(r, c.outcome, c.cause, c.By)
		if c.changes() {
			if r = t.ledger.get(c.key); !r.hasRow() {
				return false
			}
			edit.version = t.takerIfNoNewTime(c.key, r, c.status, c.grants)
		}
		t.setRecord(own, edit)
	}
	target := Target{BookingTable, c.booking}
	if c.puts {
		t.putResource(&c.resource, c.id, c.By)
		target = Target{ResourceTable, c.resource.ID}
	} else if c.changes() {
		t.replaceRow(r, &c.numberedRow, c.By)
	}
	if c.order != "" {
		t.recordOrderOf(c.key, target, c.By, c.id, t.batch.parts, t.batch.lines)
	}
	if c.notice != "" {
		t.postUsual(c, &t.batch.notice)
	}
	if c.want != "" {
		t.addWant(wantRow{c.commit, c.key, c.owner, c.want})
	}
	if c.outcome != Duplicate {
		if t.clients.note(c.id, c.own.client, c.By, c.cause); c.booking != "" {
			t.noteEdit(c.key, c.commit)
		}
	}
	return true
}

// idIsAsStated reports whether the id of a duplicate is taken, or whether any other is free and nothing has come ahead of it.
func (t *Tables) idIsAsStated(c *numbered) bool {
	own := c.version
	if c.outcome == Duplicate {
		return t.ledger.isShelved(own) || t.ledger.get(own).is(known)
	}
	return t.ledger.get(own) == record{} && !t.board.page(own).has(own)
}

// postUsual goes by the row that the result states, if that spares a look at the calendars or the shelf.
func (t *Tables) postUsual(c *numbered, n *Notice) {
	if t.fillIn(c.key, n, &c.stamp); n.Owner == c.By && (c.changes() || len(c.slots) == 0 && t.ledger.isShelved(c.key)) {
		t.postBeside(c.key, n, c.owner, c.slots)
	} else {
		t.post(c.key, n)
	}
}

// readLaterEffects reports whether the order, the notice and the want of c are as usual, if it has them.
func (b *batch) readLaterEffects(c *numbered) bool {
	if in := ReadRow(c.order); c.order != "" {
		if b.parts, b.lines = Parts(in.Byte()), in.Lines(b.lines); !in.Done() {
			return false
		}
	}
	if in := ReadRow(c.want); c.want != "" {
		if in.want(&b.want); !in.Done() || b.want.Booking != "" {
			return false
		}
	}
	return c.notice == "" || b.readNotice(c)
}

// readNotice reports whether the notice of c is well-formed, is about its booking, is not early, and acknowledges no outage.
func (b *batch) readNotice(c *numbered) bool {
	for i := range max(len(b.notice.Answers), 2) { // posting leaves them the booking's slots
		b.answers[i%AnswersMax].Slots = b.answerSlots[i%AnswersMax][:0]
	}
	in := ReadRow(c.notice)
	b.notice.Answers = b.answers[:0]
	in.notice(&b.notice)
	return in.Byte() == 0 && in.Done() && b.notice.Booking == c.booking && b.notice.Kind != Early
}

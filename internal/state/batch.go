package state

import (
	"cmp"

	"github.com/cespare/xxhash/v2"
)

// Every replica applies every commit, and nineteen results in twenty have one shape: the row of one booking, and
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

	booking       string
	slots         []Slot
	order, notice string // the fields of those effects, if it has them
	labels, from  []byte // the texts of its owner and its source

	own, target          idLookup
	labelsHash, fromHash textHash
	resourceHashes       []textHash
	released             slotRef // the first slot that its booking had, if frees is set
	frees                bool
	numberedRow
}

// A batch has the commits that are being applied, and scratch space for their later effects.
type batch struct {
	commits     [batchMax]numbered
	lines       []Line
	notice      Notice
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
		c.By, c.id, c.result, c.booking, c.order, c.notice, c.own, c.target = "", "", "", "", "", "", idLookup{}, idLookup{}
		clear(c.slots[:cap(c.slots)])
	}
	b.notice, b.answers, b.answerSlots = Notice{}, [AnswersMax]Answer{}, [AnswersMax][2]Slot{}
}

// decode reports whether the result has the usual shape, and is well-formed up to its later effects.
func (c *numbered) decode() bool {
	in := ReadRow(c.result)
	c.outcome, c.cause = Outcome(in.Byte()), Cause(in.Byte())
	flags := in.Byte()
	if c.outcome >= Duplicate || flags&resultTimed == 0 || flags%resultGiven >= SlotsMax || len(c.result) > ResultMax {
		return false
	}
	c.By, _, c.Given = in.Text(), in.Uint32(), Credentials{}
	if flags&resultGiven != 0 {
		c.Given = in.credentials()
		in.Require(c.Given != Credentials{})
	}
	effects := in.Byte()
	if EffectKind(in.Byte()) != PutBooking || effects == 0 || effects > 3 {
		return false
	}
	row := ReadRow(in.Text())
	c.flags, c.booking, c.slots = row.Byte(), row.Text(), row.anySlots(c.slots)
	labels := labelRow{Labels: Labels{c.By, row.Text(), row.Text()}}
	if row.Text(); !row.Done() || c.flags >= rowRare || !rowFits(c.flags, len(c.slots)) {
		return false
	}
	for c.order, c.notice = "", ""; effects > 1; effects-- {
		switch kind, fields := EffectKind(in.Byte()), in.Text(); {
		case kind == Order && fields != "" && c.order == "" && c.notice == "" && c.booking != "":
			c.order = fields
		case kind == PutNotice && fields != "" && c.notice == "":
			c.notice = fields
		default:
			return false
		}
	}
	c.hashNames(&labels)
	return in.Done()
}

func (c *numbered) hashNames(labels *labelRow) {
	if c.own.begin(c.id); c.booking != "" {
		c.target.begin(c.booking)
	}
	c.labels, c.from = labels.append(c.labels[:0]), (&source{c.Stream, c.Given}).append(c.from[:0])
	c.labelsHash, c.fromHash, c.resourceHashes = hashText(frozen(c.labels)), hashText(frozen(c.from)), c.resourceHashes[:0]
	for i := range c.slots {
		c.resourceHashes = append(c.resourceHashes, hashText(c.slots[i].Resource))
	}
}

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
	if c.status, c.known = Status(c.flags%rowChanged), c.flags&rowKnown != 0; c.changes() {
		c.owner = t.names.owners.internRow(frozen(c.labels), c.labelsHash)
	}
	if c.known {
		c.source, c.seq = t.names.sources.internRow(&source{c.Stream, c.Given}, frozen(c.from), c.fromHash), uint32(c.Seq)
	}
	if t.names.ids.findClient(&c.own); c.booking != "" {
		t.names.ids.findClient(&c.target)
	}
	return true
}

func (t *Tables) numberIDs(c *numbered) {
	c.version = t.names.ids.finish(&c.own)
	if c.key = c.version; c.booking != "" {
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
	b, own, r := t.batch, c.version, record{order: uint32(c.commit), bits: known}
	if t.ledger.get(own) != (record{}) || t.board.page(own).has(own) {
		return false // the id is taken, or something has come ahead of its write
	}
	var parts Parts
	if in := ReadRow(c.order); c.order != "" {
		if parts, b.lines = Parts(in.Byte()), in.Lines(b.lines); !in.Done() {
			return false
		}
	}
	if c.notice != "" && !b.readNotice(c) || c.changes() && t.firstTaken(c.key, c.grants) >= 0 {
		return false
	}
	if c.key != own || !c.changes() {
		edit := t.ownRecord(r, c.outcome, c.cause, c.By)
		if c.changes() {
			if r = t.ledger.get(c.key); !r.hasRow() {
				return false
			}
			edit.version = t.takerIfNoNewTime(c.key, r, c.status, c.grants)
		}
		t.setRecord(own, edit)
	}
	if c.changes() {
		t.replaceRow(r, &c.numberedRow, c.By)
	}
	if c.order != "" {
		t.recordOrderOf(c.key, Target{BookingTable, c.booking}, c.By, c.id, parts, b.lines)
	}
	if n := &b.notice; c.notice != "" {
		if t.fillIn(c.key, n, &c.stamp); c.changes() && n.Owner == c.By {
			t.postBeside(c.key, n, c.owner, c.slots)
		} else {
			t.post(c.key, n)
		}
	}
	t.clients.note(c.id, c.own.client, c.By, c.cause)
	return true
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

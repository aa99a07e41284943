package state

import (
	"cmp"
	"encoding/binary"
	"iter"
	"maps"
	"slices"
	"strings"

	"emberline/internal/mem"
	"emberline/internal/schema"
	"emberline/internal/state/fleet"
	"emberline/internal/state/ids"
	"emberline/internal/state/ledger"
	"emberline/internal/state/names"
)

// This file keeps notices. They are packed, since a season can leave hundreds of thousands that nobody has acknowledged.

// A posting is the notices of one key. There are several only if a booking has changed hands, or authors have clashed over an id.
type posting struct {
	ids.Key
	notices string // beside a crowd, at most the latest
	crowd   *crowd // nil unless there are many
	touched uint64 // has the ownerBit of each owner whose notice is tentative
}

// text returns all the rows, the latest last. It outlasts any change.
func (p posting) text() string {
	if p.crowd != nil {
		return textOf(p.crowd.all)
	}
	return strings.Clone(p.notices)
}

// heads yields all the notices, in no order that means anything.
func (p posting) heads(yield func(noticeHead) bool) {
	if p.crowd == nil {
		heads(p.notices)(yield)
		return
	}
	for n := range p.crowd.all {
		for h := range heads(n.row) {
			if !yield(h) {
				return
			}
		}
	}
}

func (p posting) count() (n int) {
	if p.crowd != nil {
		return p.crowd.count
	}
	for range heads(p.notices) {
		n++
	}
	return n
}

// headOf returns a name's notice.
func (v *view) headOf(p posting, name string) (noticeHead, bool) {
	if p.crowd != nil {
		p.notices = p.crowd.rowOf(name)
	}
	for h := range heads(p.notices) {
		if v.names.owners.Name(h.owner) == name {
			return h, true
		}
	}
	return noticeHead{}, false
}

func (t *Tables) posting(k ids.Key) posting {
	if notices := t.ledger.Part(k, ledger.Notices); notices != crowded {
		return posting{Key: k, notices: notices}
	}
	return posting{Key: k, crowd: t.crowds[k]}
}

func (t *Tables) setNotices(p posting, was, is string, _ uint64) {
	t.writes.Key(p.Key)
	if t.noteNotices(p.Key, was, is); p.crowd != nil {
		if t.crowds == nil {
			t.crowds = map[ids.Key]*crowd{}
		}
		t.crowds[p.Key], p.notices = p.crowd, crowded
	}
	t.ledger.SetPart(p.Key, ledger.Notices, []byte(p.notices))
}

// withoutCrowds returns the tables as a checkpoint has them, with all notices as texts.
func (t *Tables) withoutCrowds() *Tables {
	if len(t.crowds) == 0 {
		return t
	}
	flat := t.Fork()
	for _, k := range slices.Sorted(maps.Keys(t.crowds)) {
		flat.ledger.SetPart(k, ledger.Notices, []byte(t.posting(k).text()))
	}
	flat.crowds = nil
	return flat
}

func (o *Overlay) setNotices(p posting, _, _ string, ownerBit uint64) {
	p.notices = strings.Clone(p.notices)
	o.putNotices(p, ownerBit)
}

func (o *Overlay) putNotices(p posting, ownerBit uint64) {
	o.logChange(rowChange{kind: setsNotices, key: p.Key, ownerBit: ownerBit, text: p.notices, crowd: p.crowd}, nil, nil)
	before, _ := o.posted(p.Key)
	if p.touched = before.touched; o.tentative {
		p.touched |= ownerBit
	} else if p.count() == 1 { // or else another's may have the same bit
		p.touched &^= ownerBit
	}
	o.names.index.noteNotices(p.Key, p.notices)
	o.board.set(o, extraKey{ledger.Notices, p.Key}, p)
}

// posted returns the notices of k, if the overlay has set any.
func (o *Overlay) posted(k ids.Key) (posting, bool) { return o.board.get(extraKey{ledger.Notices, k}) }

func (o *Overlay) posting(k ids.Key) posting {
	o.reads.Key(k)
	if p, ok := o.posted(k); ok {
		return p
	}
	return o.base.posting(k)
}

// A noticeHead is the start of a notice's row. A list needs no more to sort and count changes.
type noticeHead struct {
	owner names.Owner
	kind  schema.ChangeKind
	span  schema.Window // around what the owner may count on and what the booking holds; only for a change
	rest  string
	row   string // the whole of it, as a text
}

func (h *noticeHead) cause() schema.Cause { return schema.Cause(h.rest[0]) }

// heads yields the notices of one key.
func heads(notices string) iter.Seq[noticeHead] {
	return func(yield func(noticeHead) bool) {
		for rows := schema.ReadRow(notices); rows.Rest() != ""; {
			from := rows.Offset()
			in := schema.ReadRow(rows.Text())
			h := noticeHead{owner: names.Owner(in.Uint64()), kind: schema.ChangeKind(in.Byte()), row: rows.Span(from, rows.Offset())}
			if h.kind.IsChange() {
				h.span.Start = schema.Minute(in.Uint64())
				h.span.End = h.span.Start + schema.Minute(in.Uint64())
			}
			if h.rest = in.Rest(); !yield(h) {
				return
			}
		}
	}
}

// begin appends all but the rest, as the start of a text.
func (h *noticeHead) begin(b []byte) (row []byte, start int) {
	b, start = schema.BeginText(b)
	if b = append(schema.AppendUint32(b, uint32(h.owner)), byte(h.kind)); h.kind.IsChange() {
		b = schema.AppendUint32(schema.AppendUint32(b, uint32(h.span.Start)), uint32(h.span.End-h.span.Start))
	}
	return b, start
}

// standingFor returns the status and the slots of a booking if it is a name's, and otherwise zero and none.
func (v *view) standingFor(k ids.Key, name string) (schema.Status, []schema.Slot) {
	if r := v.rows.record(k); v.isOwnedBy(r, name) {
		return r.Status, v.export(v.slotsOf(k, r))
	}
	return 0, nil
}

func (v *view) isOwnedBy(r ledger.Record, name string) bool {
	return r.HasRow() && v.names.owners.Name(r.Owner) == name
}

// Notice implements Reader.
func (v *view) Notice(booking, name string) schema.Notice {
	n := v.notice(v.keyOf(booking), name)
	n.Booking = booking
	return n
}

// notice returns a name's notice of k, without its Booking. It spells out the one that a record stands for.
func (v *view) notice(k ids.Key, name string) schema.Notice {
	if h, ok := v.headOf(v.rows.posting(k), name); ok {
		return v.unpack(k, h)
	}
	r := v.rows.record(k)
	if !r.HasRow() || v.names.owners.Name(r.Owner) != name {
		return schema.Notice{Labels: schema.Labels{Owner: name}}
	}
	from, last := v.names.sources.At(r.Source), r
	a := schema.Answer{Position: schema.Position{Stream: from.Stream, Seq: uint64(r.Seq)}, Slots: v.export(v.slotsOf(k, r)), OfBook: r.Version == 0, To: from.Credentials}
	if !a.OfBook {
		last, a.Request = v.rows.record(ids.Key(r.Version-1)), schema.NameHash(v.names.ids.ID(ids.Key(r.Version-1)))
	}
	if !last.Is(ledger.Tentative) {
		a.Commit = uint64(last.Order)
	}
	return schema.Notice{Labels: v.names.owners.Labels(r.Owner), Answers: []schema.Answer{a}}
}

func (v *view) unpack(k ids.Key, h noticeHead) schema.Notice {
	n, in := schema.Notice{Labels: v.names.owners.Labels(h.owner), Kind: h.kind}, schema.ReadRow(strings.Clone(h.rest))
	in.NoticeBody(&n, v.names.sources)
	for i := range n.Answers {
		if a := &n.Answers[i]; a.Stands {
			_, a.Slots = v.standingFor(k, n.Owner)
			a.Stands = false
		}
	}
	return n
}

// putNotice carries out a PutNotice.
func (v *view) putNotice(c *change, e *schema.Effect) {
	k, n := v.keyIn(c, e.Notice.Booking), e.Notice
	v.spare.answers = append(v.spare.answers[:0], n.Answers...)
	n.Owner, n.Answers = cmp.Or(n.Owner, c.By), v.spare.answers
	for i := range n.Answers {
		a := &n.Answers[i]
		if a.Commit = cmp.Or(a.Commit, c.commit); a.Own {
			a.Position, a.To, a.Own = c.Position, c.Given, false
		}
	}
	if n.GivesUp {
		v.giveUp(k, n.Owner)
		n.GivesUp = false
	}
	if n.Kind == schema.Unchanged && n.Labels == (schema.Labels{Owner: n.Owner}) {
		if h, ok := v.headOf(v.rows.posting(k), n.Owner); ok {
			n.Labels = v.names.owners.Labels(h.owner)
		}
	}
	v.postWith(k, &n, &v.spare.now)
	v.acknowledge(k, n.Owner, e.Outages)
}

// wake is for a write that has taken its id. What other names have said of that id ahead of it can now be compared with what stands.
func (v *view) wake(c *change) {
	p := v.rows.posting(c.key)
	if c.Old || !p.hasEarly() {
		return
	}
	for h := range heads(p.text()) {
		if h.kind != schema.Early {
			continue
		}
		n := v.unpack(c.key, h)
		status, now := v.standingFor(c.key, n.Owner)
		cause := schema.CauseUndone
		if status == 0 && n.Cause == schema.CauseNotOwner {
			cause = schema.CauseNotOwner // a crew awaits the result of its edit
		} else if status == 0 && len(n.Was(nil)) == 0 {
			continue // it has only edited what is somebody else's, and counts on no slot
		}
		if n.Kind = schema.Unchanged; n.Differs(status, now) {
			n.Kind, n.Cause = schema.KindOf(status, n.Was(now), now, false), cause
		}
		v.post(c.key, &n)
	}
}

func (p posting) hasEarly() bool {
	for h := range p.heads {
		if h.kind == schema.Early {
			return true
		}
	}
	return false
}

// giveUp is for an owner who has acknowledged that it has no booking. If that is a lost one, no amend makes it any more.
func (v *view) giveUp(k ids.Key, name string) {
	if r := v.rows.record(k); r.Status == schema.StatusLost && v.names.owners.Name(r.Owner) == name {
		r.Status = schema.StatusRefused
		v.rows.setRecord(k, r)
	}
}

// post makes n its owner's notice of k. The booking must have its row by now.
func (v *view) post(k ids.Key, n *schema.Notice) { v.postWith(k, n, new([]schema.Slot)) }

// postWith is given room for the slots that the owner has in the booking. It leaves those to the answers that stand.
func (v *view) postWith(k ids.Key, n *schema.Notice, room *[]schema.Slot) {
	v.postLabelled(k, n, room, false)
}

// postLabelled gives the notice of a booking's owner the labels of the row, unless it is to keep its own. Those differ
// if the notice is about one book, and another write has taken the id since.
func (v *view) postLabelled(k ids.Key, n *schema.Notice, room *[]schema.Slot, keepsLabels bool) {
	r := v.rows.record(k)
	labels, now, nowHash := r.Owner, (*room)[:0], hashGrants(nil)
	owned := v.isOwnedBy(r, n.Owner)
	if owned {
		grants := v.slotsOf(k, r)
		now, nowHash = v.appendExported(now, grants), hashGrants(grants)
		*room = now
	}
	if !owned || keepsLabels {
		labels = v.names.owners.Label(names.Labels{Labels: n.Labels})
	}
	standBeside(n, now)
	v.noteReach(k, noticeReach(n), schema.EndOf(now))
	h := noticeHead{owner: labels, kind: n.Kind}
	if h.kind.IsChange() {
		if h.span = v.spanFor(k, n, now); v.cannotDescribe(finding{key: k, owner: labels, tentative: v.tentative}) { // it may hold any time that is archived
			h.span.Start = 0
		}
	}
	b, start := h.begin(v.spare.notice[:0])
	if b = n.AppendBody(b, v.names.sources); h.kind.IsChange() {
		b = binary.LittleEndian.AppendUint32(b, nowHash)
	}
	v.spare.notice = schema.EndText(b, start)
	v.replaceNotice(v.rows.posting(k), n.Owner, mem.Frozen(v.spare.notice), ownerBit(n.Owner))
}

// hashGrants ends the row of a change, so that it differs whenever the change does; see ChangeList.Sum.
func hashGrants(grants []fleet.Slot) uint32 {
	var sum uint64
	for _, g := range grants {
		sum = mix(sum+uint64(g.Resource)<<8+uint64(g.Choice), uint64(g.Start)<<32|uint64(g.End))
	}
	return uint32(sum)
}

// standBeside gives the answers that stand the slots of the booking, and finds out which others do.
func standBeside(n *schema.Notice, now []schema.Slot) {
	for i := range n.Answers {
		if a := &n.Answers[i]; a.Stands {
			a.Slots = now
		} else {
			a.Stands = len(now) > 0 && slices.Equal(a.Slots, now)
		}
	}
}

// spanFor is span without the edits of a booking that is another's, since their author counts on no slot.
func (v *view) spanFor(k ids.Key, n *schema.Notice, now []schema.Slot) schema.Window {
	if aside := func(a schema.Answer) bool { return a.Aside }; slices.ContainsFunc(n.Answers, aside) {
		if status, _ := v.standingFor(k, n.Owner); status == 0 {
			own := schema.Notice{Asked: n.Asked, Answers: slices.DeleteFunc(slices.Clone(n.Answers), aside)}
			return schema.Window{Start: noticeSpan(n, now).Start, End: noticeSpan(&own, now).End}
		}
	}
	return noticeSpan(n, now)
}

// noticeSpan returns the time that a change is about. It starts with the slots that the change shows, and lasts
// as long as any that the owner may count on.
func noticeSpan(n *schema.Notice, now []schema.Slot) schema.Window {
	return changeSpan(around(n.Was(now)).Joined(around(now)), around(n.Asked), len(n.Answers), n.Lasts())
}

// changeSpan is given the windows around the slots that a change shows and around those that were asked for.
func changeSpan(shown, asked schema.Window, answers int, lasts schema.Minute) schema.Window {
	if shown.End == 0 {
		shown = asked
	}
	if asked.End != 0 && answers > 1 { // only the last request is known
		shown.Start = 0
	}
	if shown.End = max(shown.End, lasts); shown.End == 0 {
		shown.End = schema.MinuteMax
	}
	return shown
}

// around returns the zero window for no slots.
func around(slots []schema.Slot) (span schema.Window) {
	for i := range slots {
		span = span.Joined(slots[i].Window)
	}
	return span
}

// replaceNotice makes a row the latest of a posting, in the place of a name's. An empty one only drops that.
func (v *view) replaceNotice(p posting, name, row string, ownerBit uint64) {
	if p.crowd == nil && p.count() >= crowdMin {
		p.crowd = new(crowd)
		for h := range heads(p.notices) {
			p.crowd = p.crowd.with(v.names.owners.Name(h.owner), h.row)
		}
	}
	was, _ := v.headOf(p, name)
	if v.row = v.row[:0]; p.crowd != nil {
		p.crowd = p.crowd.with(name, row)
	} else {
		for h := range heads(p.notices) {
			if v.names.owners.Name(h.owner) != name {
				v.row = append(v.row, h.row...)
			}
		}
	}
	v.row = append(v.row, row...)
	p.notices = mem.Frozen(v.row)
	v.rows.setNotices(p, was.row, row, ownerBit)
}

func (v *view) dropNotice(k ids.Key, name string) {
	if p := v.rows.posting(k); p.count() > 0 {
		v.replaceNotice(p, name, "", 0)
	}
}

// keyIn returns the key of an id in one of c's effects.
func (v *view) keyIn(c *change, id string) ids.Key {
	if id == "" {
		return c.key
	}
	return v.names.ids.Intern(id)
}

// ownerBit stands for a name in a small filter, which it shares with one name in 64.
func ownerBit(name string) uint64 { return 1 << (schema.NameHash(name) % 64) }

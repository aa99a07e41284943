package state

import (
	"cmp"
	"slices"

	"emberline/internal/schema"
	"emberline/internal/state/ids"
	"emberline/internal/state/ledger"
)

// A result that comes ahead of the log was computed for another state than the view's. Each of the two has answers
// that the other has not met, and the row that stands may be either's. So neither's notice is taken on trust:
//
// An answer is open if both have it, or if one has it and the other can't have replaced it. The booking is then listed
// if an open answer differs from the row that the view shows.

// A party is one name's part in a booking, as the view had it before a step.
type party struct {
	ids.Key
	had    schema.Notice
	status schema.Status
	slots  []schema.Slot

	row   *schema.Effect // the result's row of the booking, if it has one
	exact bool           // the view shows that row as it is stated
}

func (o *Overlay) partyOf(k ids.Key, name string) party {
	p := party{Key: k, had: o.notice(k, name)}
	p.status, p.slots = o.standingFor(k, name)
	return p
}

// addParties notes the owner that a booking has in the view, and the one that an effect gives it. It returns those.
func (o *Overlay) addParties(c *change, k ids.Key, row *schema.Effect) []party {
	from, owner := len(o.parties), cmp.Or(row.Owner, c.By)
	o.parties = append(o.parties, o.partyOf(k, owner))
	if r := o.record(k); r.HasRow() && o.names.owners.Name(r.Owner) != owner {
		o.parties = append(o.parties, o.partyOf(k, o.names.owners.Name(r.Owner)))
	}
	for i := from; i < len(o.parties); i++ {
		o.parties[i].row = row
	}
	return o.parties[from:]
}

// mergeNotice carries out a PutNotice. That is shown as final only if its row has come with it, or the booking is not its owner's.
func (o *Overlay) mergeNotice(c *change, e *schema.Effect) {
	k, name := o.keyIn(c, e.Notice.Booking), cmp.Or(e.Notice.Owner, c.By)
	var p party
	if i := slices.IndexFunc(o.parties, func(p party) bool { return p.Key == k && p.had.Owner == name }); i >= 0 {
		p = o.parties[i]
		o.parties = slices.Delete(o.parties, i, i+1)
	} else {
		p = o.partyOf(k, name)
		p.exact = p.status == 0 && (o.statedAt(k) == c.commit || o.statedAt(k) < c.commit && e.Notice.Kind.HoldsNothing())
	}
	if p.isAfter(c) {
		o.acknowledge(k, name, e.Outages)
		o.list(&p, p.had)
		return
	}
	for i := range e.Notice.Answers {
		if a := &e.Notice.Answers[i]; a.Stands && p.row != nil {
			a.Stands, a.Slots = false, append(a.Slots[:0], p.row.Slots...)
		}
	}
	was := o.tentative
	o.tentative = was || !p.exact
	o.putNotice(c, e)
	if o.tentative = was; !p.isStatedBy(c) {
		o.list(&p, o.merge(c, &p, o.notice(k, name)))
	}
	if e.Notice.Kind == schema.Early && o.record(k).Is(ledger.Known) { // the view has a write under that id, which the result has not met
		o.tentative = true
		o.wake(&change{key: k})
		o.tentative = was
	}
}

// mergeRest is for the parties whose notices a result leaves out. Its row stands for its author's, if that is Known.
// Only a missing commit has any other, so the view's own answers are compared with the row.
func (o *Overlay) mergeRest(c *change) {
	for i := range o.parties {
		switch p := &o.parties[i]; {
		case !p.row.Known || p.had.Owner != cmp.Or(p.row.Owner, c.By) || p.isAfter(c):
			o.list(p, p.had)
		case !p.isStatedBy(c):
			a := schema.Answer{Position: c.Position, Commit: c.commit, Slots: p.row.Slots, OfBook: p.Key == c.key, To: c.Given}
			if !a.OfBook {
				a.Request = schema.NameHash(c.id)
			}
			o.list(p, o.merge(c, p, schema.Notice{Labels: p.row.Row(c.id, c.By).Labels, Answers: []schema.Answer{a}}))
		}
	}
}

// isAfter reports whether the view has the notice from a later commit, which had met all the answers in c.
func (p *party) isAfter(c *change) bool {
	return c.commit != 0 && slices.ContainsFunc(p.had.Answers, func(a schema.Answer) bool { return a.Commit > c.commit })
}

// isStatedBy reports whether the view has nothing to add to the result, as is usual.
func (p *party) isStatedBy(c *change) bool {
	return p.exact && !slices.ContainsFunc(p.had.Answers, c.mayLack)
}

// mayLack reports whether an answer in the view is of a copy that may not have committed before c. That one may also
// be a second copy of c's own edit, which has put c's answer in doubt.
func (c *change) mayLack(a schema.Answer) bool {
	return a.Commit == 0 && !isBlank(a) && (a.Stream != c.Stream || a.Seq > c.Seq || a.IsRepeated())
}

// isBlank reports whether an answer only stands in for those of missing commits.
func isBlank(a schema.Answer) bool { return a.Commit == 0 && a.Position == schema.Position{} }

// merge adds to a result's notice what the view knows and the result does not.
func (o *Overlay) merge(c *change, p *party, n schema.Notice) schema.Notice {
	has := func(answers []schema.Answer, name schema.Position) bool {
		return slices.ContainsFunc(answers, func(a schema.Answer) bool { return a.Position == name })
	}
	var kept []schema.Answer
	for _, a := range p.had.Answers {
		if c.mayLack(a) && !has(n.Answers, a.Position) && !slices.Contains(n.Awaited, a.Position) {
			kept = append(kept, a)
		} else if i := slices.IndexFunc(n.Answers, func(s schema.Answer) bool { return s.Position == a.Position }); i >= 0 {
			p.addTo(&n.Answers[i], &a)
		}
	}
	for i := range kept { // two copies of one edit have met
		if k := &kept[i]; k.Request != 0 {
			for j := range n.Answers {
				if a := &n.Answers[j]; a.Request == k.Request && !has(p.had.Answers, a.Position) {
					a.Repeat()
					k.Repeat()
				}
			}
		}
	}
	mayReplace := slices.ContainsFunc(kept, func(a schema.Answer) bool { return a.Says == schema.SaysSlots && !a.OfBook && !a.Aside })
	n.Answers = slices.DeleteFunc(n.Answers, func(a schema.Answer) bool {
		met := a.Commit <= o.head || a.Seq != 0 && a.Seq <= o.Passed(a.Stream) || slices.Contains(p.had.Awaited, a.Position)
		return isBlank(a) || mayReplace && met && !has(p.had.Answers, a.Position) && !(c.surprises && a.Commit == c.commit)
	})
	n.Answers = append(n.Answers, kept...)
	for _, name := range p.had.Awaited {
		if name != c.Position && !slices.Contains(n.Awaited, name) {
			n.Awaited = append(n.Awaited, name)
		}
	}
	n.Condense()
	return n
}

// addTo gives an answer in a result what later writes have added to the same answer in the view.
func (p *party) addTo(stated, had *schema.Answer) {
	if had.IsRepeated() {
		stated.Repeat()
		stated.Commit = had.Commit
	}
	if p.exact {
		return
	}
	// A later write's row stands, and that write may have named the slots that it took; see booking.nameLoss.
	stated.Until = max(stated.Until, had.Until)
	if stated.Says == schema.SaysUnknown && had.Says == schema.SaysUnknown && len(had.Slots) > 0 {
		stated.Slots = had.Slots
	}
}

// list posts a notice with the kind that its answers and the view's row give it. It is tentative, unless the view has it so already.
func (o *Overlay) list(p *party, n schema.Notice) {
	status, now := o.standingFor(p.Key, n.Owner)
	if len(n.Answers) == 0 {
		if p.row != nil && p.row.Made != 0 && uint64(p.row.Made) <= o.Base() {
			return // the base would have kept a change
		}
		n.Answers = []schema.Answer{{}}
	}
	saysTheSame := func(a, b schema.Answer) bool {
		return a.Position == b.Position && a.Says == b.Says && a.Doubtful == b.Doubtful && schema.SameSlots(a.Slots, b.Slots)
	}
	unmoved := status == p.status && schema.SameSlots(now, p.slots)
	switch {
	case unmoved && slices.EqualFunc(n.Answers, p.had.Answers, saysTheSame) && (n.Kind == schema.Early || p.had.Kind != schema.Early):
		n.Kind, n.Cause, n.By, n.Asked = p.had.Kind, p.had.Cause, p.had.By, p.had.Asked
	case status == 0 && n.Kind == schema.Early && (p.had.Kind == schema.Early || len(p.had.Answers) == 0):
	case !n.Differs(status, now):
		n.Kind, n.Cause, n.By, n.Asked = schema.Unchanged, schema.CauseNone, "", nil
	default:
		if !n.Kind.IsChange() || len(now) == 0 && !n.Kind.HoldsNothing() {
			n.Cause, n.By = schema.CauseCatchingUp, ""
		}
		n.Kind = schema.KindOf(status, n.Was(now), now, n.Cause == schema.CauseEdited)
	}
	if status == 0 && len(p.had.Answers) > 0 {
		n.Labels = p.had.Labels
	}
	if posted := o.notice(p.Key, n.Owner); unmoved && slices.Equal(posted.Append(make([]byte, 0, 128)), n.Append(make([]byte, 0, 128))) {
		return
	}
	was := o.tentative
	o.tentative = true
	o.post(p.Key, &n)
	o.tentative = was
}

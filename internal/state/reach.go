package state

import (
	"slices"

	"emberline/internal/schema"
	"emberline/internal/state/ids"
	"emberline/internal/state/ledger"
	"emberline/internal/state/names"
)

// A thief can replace an owner's answers, and so hide that it counts on slots which its booking no longer has. Only
// the revocation shows that, and an archive may come first. So the tables remember how far a booking has ever reached,
// by its slots or by any answer. A base keeps those that have reached into open time.

func (t *Tables) reach(k ids.Key, r ledger.Record) schema.Minute {
	return r.Reach(t.extra(ledger.Reaches, k))
}

// noteReach is for a booking whose slots end at now. An overlay neither makes a base nor lists what a revocation finds.
func (v *view) noteReach(k ids.Key, end, now schema.Minute) {
	if t, ok := v.rows.(*Tables); ok && end > now && end > t.reach(k, t.record(k)) {
		t.ledger.RaiseReach(t.ledger.Edit(k), end, now)
		t.ledger.Done()
	}
}

// mayHideOpenTime reports whether a revocation could make a change in open time of a booking that has no slot there.
func (t *Tables) mayHideOpenTime(k ids.Key, r ledger.Record) bool {
	if t.reach(k, r) <= t.season.Before {
		return false
	}
	for h := range heads(t.posting(k).text()) {
		if slices.ContainsFunc(t.unpack(k, h).Answers, func(a schema.Answer) bool { return a.To != schema.Credentials{} }) {
			return true
		}
	}
	return t.names.sources.At(r.Source).Credentials != schema.Credentials{}
}

// noticeReach is lasts without the answers that last for ever. Those stand for replaced ones, which have been noted.
func noticeReach(n *schema.Notice) (end schema.Minute) {
	for i := range n.Answers {
		a := &n.Answers[i]
		if end = max(end, schema.EndOf(a.Slots)); a.Until != schema.MinuteMax {
			end = max(end, a.Until)
		}
	}
	return end
}

// doubtRevoked lists every booking with an open answer that has replaced another, and was given to
// what is now revoked. It may have been given to a thief, and the owner may still go by the answer before.
func (t *Tables) doubtRevoked(rev *schema.Revocation) {
	if !slices.ContainsFunc(t.names.sources.All(), func(s names.Source) bool { return rev.BarsGiven(s.Credentials, rev.Name) != schema.CauseNone }) {
		return
	}
	var suspects []finding
	var n schema.Notice
	for p := range t.postings {
		for h := range heads(p.text()) {
			in, name := schema.ReadRow(h.rest), t.names.owners.Name(h.owner)
			if in.NoticeBody(&n, t.names.sources); slices.ContainsFunc(n.Answers, func(a schema.Answer) bool { return rev.BarsGiven(a.To, name) != schema.CauseNone }) {
				suspects = append(suspects, finding{key: p.Key, owner: h.owner})
			}
		}
	}
	for k, r := range t.ledger.All() {
		if r.Source != 0 && rev.BarsGiven(t.names.sources.At(r.Source).Credentials, t.names.owners.Name(r.Owner)) != schema.CauseNone {
			suspects = append(suspects, finding{key: k, owner: r.Owner})
		}
	}
	for _, s := range suspects {
		t.doubtAnswers(rev, s.key, t.names.owners.Name(s.owner))
	}
}

func (t *Tables) doubtAnswers(rev *schema.Revocation, k ids.Key, name string) {
	n, why, until := t.notice(k, name), schema.CauseNone, schema.MinuteMax
	status, now := t.standingFor(k, name)
	if open := t.season.Before; open != 0 && max(t.reach(k, t.record(k)), schema.EndOf(now)) <= open {
		until = open // nothing that he can have hidden lies in open time
	}
	lapsed := n.Kind.IsChange() && t.spanFor(k, &n, now).End <= t.season.Before
	for i := range n.Answers {
		if a := &n.Answers[i]; rev.BarsGiven(a.To, name) != schema.CauseNone {
			a.Doubtful, a.Until, why = true, max(a.Until, until), rev.BarsGiven(a.To, name)
		}
	}
	if why == schema.CauseNone {
		return // another answer has replaced his
	}
	if n.Kind == schema.Unchanged || lapsed {
		n.Kind, n.Cause, n.By = schema.KindOf(status, n.Was(now), now, true), why, ""
	}
	t.post(k, &n)
}

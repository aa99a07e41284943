package auth

import (
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/commit"
	"emberline/internal/origin"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// A Watch keeps Barred up to date, from the log, the tentative writes and the notices.
type Watch struct {
	notary origin.Notary
	self   schema.KeyID
	barred *Barred
	fresh  bool // something has changed since that was made

	logged   schema.Revocations
	isLogged map[schema.Revoked]bool // not by id, which a forced election can give out again
	inHead   int                     // how many revocations the head had at the last look
	pending  []pendingRevocation
	withheld []pendingRevocation // by its own clients, until the replica can be sure that those are not revoked themselves
	relayed  commit.Roster

	finals    finalNotices
	tentative []*Notice // in the order of their serials
	serial    uint64    // of the last of those
}

type pendingRevocation struct {
	schema.Revoked
	by      schema.Author
	warrant *bayou.Credentials // of one that is withheld
	notice  *Notice            // in which it has come, if any
}

// NewWatch starts from what the replica with a key has kept, and the roster that its server has relayed.
func NewWatch(notary origin.Notary, self schema.KeyID, kept Kept, relayed commit.Roster) *Watch {
	w := &Watch{notary: notary, self: self, isLogged: map[schema.Revoked]bool{}, relayed: relayed}
	w.finals.reset()
	for _, n := range kept.Notices {
		if list, err := n.List(); err == nil {
			w.add(&Notice{Revocations: n.Revocations, Signer: n.Signer, By: n.By}, list)
		}
	}
	w.addLogged(kept.Logged)
	w.publish(commit.Roster{})
	return w
}

// Resume takes the tentative writes that the replica has saved. For sure, see Update.
func (w *Watch) Resume(saved []*bayou.Write, sure bool) {
	if w.Notice(saved); sure {
		w.release()
	}
	w.publish(commit.Roster{})
}

func (w *Watch) addLogged(list []schema.Revoked) (news []schema.Revoked) {
	for _, revoked := range list {
		if !w.isLogged[revoked] {
			w.isLogged[revoked] = true
			w.logged.Add(revoked)
			news = append(news, revoked)
		}
	}
	if len(news) > 0 {
		w.finals.dropSigned(&w.logged)
	}
	return news
}

// Notice must be shown every tentative write that the replica takes.
func (w *Watch) Notice(writes []*bayou.Write) {
	for _, write := range writes {
		if booking.OpOf(write.Body) != booking.Revoke {
			continue
		}
		r := new(booking.Request)
		if r.Decode(write.Body) != nil || r.By.Rights < booking.Revoke.Needs() {
			continue
		}
		p := pendingRevocation{Revoked: booking.RevokedBy(write.ID, r), by: r.By}
		if r.By.Via.ID != w.self {
			w.pending, w.fresh = append(w.pending, p), true
			continue
		} else if write.Proof != nil {
			p.warrant = write.Proof.Credentials
		}
		w.withheld = append(w.withheld, p)
	}
}

// HearRoster takes a camp server's word on the roster, and reports whether that is news. The
// latest word counts, whatever its epoch, so that a stolen server's can be corrected.
func (w *Watch) HearRoster(roster commit.Roster) bool {
	if roster.Epoch == w.relayed.Epoch && slices.Equal(roster.Voters, w.relayed.Voters) {
		return false
	}
	w.relayed, w.fresh = roster, true
	return true
}

func (w *Watch) publish(roster commit.Roster) {
	b := &Barred{logged: w.logged.Fork(), final: w.logged.Fork(), roster: roster, relayed: w.relayed}
	for _, r := range w.finals.list {
		if !w.isLogged[r] {
			b.final.Add(r)
		}
	}
	// What a token or replica does after its revocation is final can only be rejected.
	w.pending = slices.DeleteFunc(w.pending, func(p pendingRevocation) bool {
		return w.isLogged[p.Revoked] || w.finals.has[p.Revoked] || b.final.Bars(&p.by) != schema.CauseNone
	})
	added, needed := map[schema.Revoked]bool{}, map[*Notice]bool{}
	b.all = b.final.Fork()
	for _, p := range w.pending {
		if needed[p.notice] = true; !added[p.Revoked] {
			added[p.Revoked] = true
			b.all.Add(p.Revoked)
		}
	}
	w.tentative = slices.DeleteFunc(w.tentative, func(n *Notice) bool { return !needed[n] })
	b.notices = slices.Concat(w.finals.notices, w.tentative)
	w.barred, w.fresh = b, false
}

// Barred returns whom the replica shuts out, as of the last Update.
func (w *Watch) Barred() *Barred { return w.barred }

// Update takes the committed state and the roster. The replica is sure unless it may have lost or missed revocations, and is
// catching up. Update returns the revocations that are new in the log, and reports whether Barred has changed.
func (w *Watch) Update(head *state.Tables, roster commit.Roster, sure bool) (logged []schema.Revoked, changed bool) {
	committed := head.Revocations()
	logged = w.addLogged(committed.All()[w.inHead:])
	if w.inHead = len(committed.All()); sure {
		w.release()
	}
	pending := len(w.pending)
	w.pending = slices.DeleteFunc(w.pending, func(p pendingRevocation) bool { return isDecided(head, p.ID, p.by) })
	if changed = len(logged) > 0 || w.fresh || len(w.pending) < pending || roster.Epoch != w.barred.roster.Epoch; changed {
		w.publish(roster)
	}
	return logged, changed
}

func isDecided(head *state.Tables, id string, by schema.Author) bool {
	_, decided := head.Lookup(id)
	return decided || head.TurnedAway(id, by.Name) != 0
}

package holds

import (
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/replica/flush"
	"emberline/internal/schema"
	"emberline/internal/state"
	"emberline/internal/wire"
)

// This file has the writes by which a keeper joins a hold and gives it up.

// steadyAfter keeps a server from giving up its covers for a short spell of its link. No promise rests on it.
const steadyAfter = 10 * time.Second

// asks returns what this replica has been asked to answer. One that has no room for commits is told by its parent.
func (k *keeper) asks() (asks []wire.Asked) {
	if k.Disk.Space() != flush.Plenty {
		if p := k.Router.Parent(); p != nil && p.Status().Asked.Hold != "" {
			asks = append(asks, p.Status().Asked)
		}
		return asks
	}
	tables := k.Writes.Tables()
	for _, h := range tables.Holds() {
		e := k.entry(h)
		// It answers again if the last that was awaited has been revoked since.
		if e != nil && (e.Duty == schema.MustAnswer || e.Server && h.InForce && len(booking.Awaited(tables, h)) == 0) {
			asks = append(asks, wire.Asked{Hold: h.ID, Version: h.Version, Since: e.Since})
		}
	}
	return asks
}

// writes returns those that are due.
func (k *keeper) writes() []booking.Request {
	asks := k.asks()
	k.pruneBacklog()
	if len(asks) == 0 || k.dark() {
		k.closing, k.round = false, 0
	}
	if len(asks) == 0 {
		k.presumed = nil
	}
	if !k.inTouch() {
		k.backAt, k.backlog = k.Now(), k.Host.Owed()
		return nil
	}
	if k.Disk.Space() == flush.Full || k.book.From == 0 || !k.Host.KnowsRules() {
		return nil
	}
	k.forgetBorrowers(asks)
	writes := k.changesOfList()
	asks = slices.DeleteFunc(asks, func(ask wire.Asked) bool { // it is about to be asked anew, or no more
		return slices.ContainsFunc(writes, func(r booking.Request) bool { return r.Hold.ID == ask.Hold })
	})
	if len(asks) > 0 && k.close(asks) {
		for _, ask := range asks {
			if r, due := k.respond(ask); due {
				writes = append(writes, r)
			}
		}
	}
	return writes
}

// pruneBacklog strikes off what has committed, and a revoked replica's writes. Those can only be rejected, and a thief's may never arrive.
func (k *keeper) pruneBacklog() {
	log := k.Writes
	if k.backlog = slices.DeleteFunc(k.backlog, log.IsCommitted); len(k.backlog) == 0 || len(log.Tables().Revoked()) == 0 {
		return
	}
	for _, tip := range log.Tips() {
		if log.Tables().ShutsOut(booking.AuthorOf(log.Find(tip).Body).Via) {
			k.backlog = slices.DeleteFunc(k.backlog, func(n bayou.Name) bool { return n.Stream == tip.Stream })
		}
	}
}

// isIn reports whether the backlog has committed. A replica that gets no commits leaves that to the rules.
func (k *keeper) isIn() bool { return len(k.backlog) == 0 || k.Disk.Space() != flush.Plenty }

// close stops covering, and reports whether it has. A server goes on until the writes from the outage are in,
// since its link may fail again. What is covered meanwhile makes a second, short backlog.
func (k *keeper) close(asks []wire.Asked) bool {
	if !k.closing {
		if k.Self.Role != wire.Laptop && (!k.isIn() || k.Now()-k.backAt < steadyAfter && !k.Retiring) {
			return false
		}
		// The folder may be new or an old copy, and so lack laptops that have borrowed.
		if k.isServer() && k.hasKeepers() && !k.named && slices.ContainsFunc(asks, k.missedStart) {
			return false
		}
		k.closing, k.closedAt, k.loan = true, uint64(k.head()), ""
	}
	for _, ask := range asks {
		k.presumeBorrowers(ask)
		if ask.Since > k.round {
			k.round, k.backlog = ask.Since, k.Host.Owed()
		}
	}
	return true
}

// began returns the commit from which a hold that is asked about may have been lent.
func (k *keeper) began(ask wire.Asked) uint64 {
	if h := k.Writes.Tables().Hold(ask.Hold); h != nil && h.InForce && h.Version == ask.Version {
		return h.Engaged
	}
	return ask.Since
}

// doubts counts the reasons why the book may lack some who have borrowed a hold: this run began after that came into
// force, or another server that may have lent it was revoked before it had answered.
func (k *keeper) doubts(ask wire.Asked) (count int) {
	tables := k.Writes.Tables()
	if h := tables.Hold(ask.Hold); h != nil && h.InForce && h.Version == ask.Version {
		for _, o := range h.Keepers {
			if o.Server && o.Duty != schema.HasAnswered && o.IsRevoked(tables.Bars) {
				count++
			}
		}
	}
	if k.missedStart(ask) {
		count++
	}
	return count
}

func (k *keeper) missedStart(ask wire.Asked) bool {
	return k.watchedFrom == 0 || k.began(ask) <= max(k.watchedFrom, k.book.From)
}

// presumeBorrowers has a server take every laptop of its site for one, once for each doubt. It names only proven keys,
// so a revocation ends the wait for any of them.
func (k *keeper) presumeBorrowers(ask wire.Asked) {
	doubts := k.doubts(ask)
	if !k.isServer() || !k.hasKeepers() || doubts <= k.presumed[ask.Since] {
		return
	}
	if k.presumed == nil {
		k.presumed = map[uint64]int{}
	}
	k.presumed[ask.Since], k.closedAt = doubts, uint64(k.head())
	laptops := slices.Clone(k.book.Laptops)
	for _, m := range k.Directory.All() {
		if m.Site == k.Self.Site && m.Role == wire.Laptop && !slices.ContainsFunc(k.book.Laptops, func(r wire.Report) bool { return r.Name == m.Name }) {
			laptops = append(laptops, wire.Report{Name: m.Name})
		}
	}
	for _, m := range laptops {
		key := k.keyOf(m.Name, m.Credential())
		noted := slices.ContainsFunc(k.book.Borrowers, func(b schema.Keeper) bool { return b.Key == key })
		if !noted && key != (schema.Credential{}) && !k.Writes.Tables().ShutsOut(key) {
			k.book.Borrowers = append(k.book.Borrowers, schema.Keeper{Name: m.Name, Key: key})
		}
	}
	k.save()
}

// uncalled returns the borrowers that have not been asked since this server stopped lending. The hold may be nil.
func (k *keeper) uncalled(h *state.Hold) []schema.Keeper {
	return slices.DeleteFunc(slices.Clone(k.book.Borrowers), func(b schema.Keeper) bool {
		if retired := k.isRetired(b); retired || h == nil {
			return retired
		}
		e := h.Keeper(b.Name, b.Key)
		return e != nil && (e.Server || e.Duty != schema.Keeps && e.Since > k.closedAt)
	})
}

// forgetBorrowers leaves them to the log, once that has them for every hold that they may have borrowed.
func (k *keeper) forgetBorrowers(asks []wire.Asked) {
	open := func(ask wire.Asked) bool { return !k.closing || len(k.uncalled(k.Writes.Tables().Hold(ask.Hold))) > 0 }
	unjoined := func(h *state.Hold) bool { return h.Site == k.Self.Site && h.InForce && !h.Always && k.entry(h) == nil } // as when the level has just been raised
	if len(k.book.Borrowers) > 0 && k.loan == "" && k.Disk.Space() == flush.Plenty && !k.reliesUnheard() &&
		!slices.ContainsFunc(asks, open) && !slices.ContainsFunc(k.Writes.Tables().Holds(), unjoined) {
		k.book.Borrowers, k.saved = nil, nil
		k.save()
	}
}

// respond returns the next write toward standing a hold down, if one is due. A server answers last of its camp,
// so that it can go on covering in later outages while a laptop or another server is missing.
func (k *keeper) respond(ask wire.Asked) (r booking.Request, due bool) {
	tables := k.Writes.Tables()
	r = k.act(booking.Answer, ask.Hold, ask.Version)
	if k.Disk.Space() != flush.Plenty {
		r.Keeping.Named = k.uncalled(nil)
		for _, n := range k.backlog {
			r.Keeping.After = append(r.Keeping.After, schema.Position{Stream: uint64(n.Stream), Seq: n.Seq})
		}
	} else if h := tables.Hold(ask.Hold); k.isServer() && k.hasKeepers() && k.entry(h).Server {
		own := k.entry(h)
		others := slices.DeleteFunc(booking.Awaited(tables, h), func(o schema.Keeper) bool { return o == *own })
		needsCall := func(o schema.Keeper) bool {
			return o.Duty == schema.Keeps || o.Server && own.Duty == schema.MustAnswer && !own.Back
		}
		if uncalled := k.uncalled(h); len(uncalled) > 0 || slices.ContainsFunc(others, needsCall) {
			r = k.act(booking.Call, h.ID, h.Version)
			r.Keeping.Named = uncalled[:min(len(uncalled), schema.KeepersNamedMax)]
			return r, true
		} else if slices.ContainsFunc(others, func(o schema.Keeper) bool { return !o.Back }) {
			return k.act(booking.Leave, h.ID, h.Version), k.Retiring && k.isIn()
		}
	}
	if !k.isIn() || len(r.Keeping.Named) > schema.KeepersNamedMax || len(r.Keeping.After) > booking.BacklogTipsMax {
		return r, false
	}
	if ask.Since > k.book.Answered {
		if k.book.Answered = ask.Since; k.Disk.Space() != flush.Plenty {
			k.book.Relied = 0 // it will not see the switch
		}
		k.save()
	}
	if r.Keeping.Asked = ask.Since; k.IsVoter() {
		r.Keeping = nil // an office's hold gives no covers, and waits for nobody else
		return r, len(booking.Awaited(tables, tables.Hold(ask.Hold))) == 0
	}
	return r, k.isSaved() && k.hasKeepers()
}

func (k *keeper) act(act booking.Act, hold, version string) booking.Request {
	r := switchOf(hold, version, act != booking.Answer)
	r.Keeping = &booking.Keeping{Act: act, Server: k.isServer()}
	return r
}

func switchOf(hold, version string, inForce bool) booking.Request {
	return booking.Request{Op: booking.SwitchHold, Hold: &schema.HoldTerms{ID: hold}, IfVersion: version, InForce: inForce}
}

// changesOfList returns a write for each hold that this replica should keep and doesn't, or the other way round.
func (k *keeper) changesOfList() (writes []booking.Request) {
	if k.IsVoter() || !k.hasKeepers() || !k.Current() || uint64(k.head()) < k.book.From {
		return nil
	}
	for _, h := range k.Writes.Tables().Holds() {
		act := booking.Join
		switch e := k.entry(h); {
		case k.Retiring:
			if act = booking.Leave; e == nil || e.Duty == schema.MustAnswer || k.reliesUnheard() {
				continue
			}
		case h.Site != k.Self.Site || h.Always, e == nil && !k.shouldKeep(h), e != nil && !k.shouldRejoin(h, e):
			continue
		}
		r := k.act(act, h.ID, h.Version)
		r.InForce = h.InForce
		writes = append(writes, r)
	}
	return writes
}

// shouldRejoin is for a server that is listed only as a borrower or without its key, or that can't cover since it may have answered before its book began.
func (k *keeper) shouldRejoin(h *state.Hold, e *schema.Keeper) bool {
	if !e.Server {
		return k.isServer() && k.shouldKeep(h)
	}
	return k.isServer() && (e.Key == schema.Credential{} || e.Duty == schema.MustAnswer && e.Since <= k.book.From)
}

// HoldToLeave returns a hold that a replica which is being retired has yet to leave, or "". Until it has caught up, any
// hold may have called on it, even of another site. One that can't follow the log leaves none.
func (k *keeper) HoldToLeave() string {
	behind := k.watchedFrom == 0 || uint64(k.head()) < k.watchedFrom
	for _, h := range k.Writes.Tables().Holds() {
		if k.hasKeepers() && k.Disk.Space() == flush.Plenty && k.Host.KnowsRules() && (k.entry(h) != nil || behind && !h.Always) {
			return h.ID
		}
	}
	return ""
}

// shouldKeep keeps a spare out that is only being set up, since the hold would wait for it once it is put away.
// A laptop joins only in a camp that has no server to borrow from.
func (k *keeper) shouldKeep(h *state.Hold) bool {
	unkept := len(booking.Servers(k.Writes.Tables(), h)) == 0
	if !k.isServer() {
		return unkept && h.InForce && !k.hasMember(h.Site, wire.Camp) && !k.hasMember(h.Site, wire.Voter)
	}
	serves := func(l *Link) bool { return l.mayBorrow() && l.Peer.IsLaptop() }
	return unkept || !h.InForce && k.book.From < h.Opened || k.Links.Listed.Find(serves) != nil
}

func (k *keeper) hasMember(site string, role wire.Role) bool {
	return slices.ContainsFunc(k.Directory.All(), func(m wire.Member) bool { return m.Site == site && m.Role == role })
}

// An Awaited is a hold that stays in force until some replicas have answered.
type Awaited struct {
	ID, Site string
	Replicas []string
}

// AwaitedHolds lists those.
func (k *keeper) AwaitedHolds() (list []Awaited) {
	tables := k.Writes.Tables()
	for _, h := range tables.Holds() {
		awaited, waits := booking.Awaited(tables, h), Awaited{ID: h.ID, Site: h.Site}
		for _, e := range awaited {
			waits.Replicas = append(waits.Replicas, e.Name)
		}
		if len(awaited) > 0 {
			list = append(list, waits)
		}
	}
	return list
}

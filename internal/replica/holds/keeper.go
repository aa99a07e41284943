package holds

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"emberline/internal/auth"
	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/replica/flush"
	"emberline/internal/replica/notes"
	"emberline/internal/schema"
	"emberline/internal/state"
	"emberline/internal/store"
	"emberline/internal/wire"
)

// A keeper is a replica's part in the holds of its own camp. standdown.go makes its writes.
type keeper struct {
	reliance

	book    keeperBook
	savedAt store.SyncPoint // of the tail, once that has the book
	saved   []schema.Keeper // the borrowers that are on disk
	loan    string          // as in wire.Status
	named   bool            // a voter has given it book.Laptops in this run

	// watchedFrom is the commit from which this run has seen all borrowers for itself, or zero. What a book says of
	// the time before proves nothing, since the whole machine may have been put back to a copy.
	watchedFrom uint64
	presumed    map[uint64]int    // by the Since of an ask: how many doubts about the book it has met; see doubts
	enrolled    map[string]string // by site: the last server that was enrolled here in this run

	backlog  []bayou.Name  // what must commit before the next step of a return
	backAt   time.Duration // since when it has been in touch
	closing  bool          // it has been asked to answer, and covers and lends nothing unless it is cut off again
	closedAt uint64        // the last commit then
	round    uint64        // the latest ask that the backlog follows
}

// A keeperBook is what a keeper must not forget in a restart.
type keeperBook struct {
	// From is the commit from which the rest is complete. It is zero until a new, wiped or old folder has been in touch.
	From      uint64
	Answered  uint64          // the latest ask that it may have answered
	Relied    uint64          // its last commit when it last took a dormant hold to be in force
	Borrowers []schema.Keeper // whom it has lent holds, and has yet to call on

	// At a server:
	Unsure  bool        // see settleUnsure
	Laptops wire.Census // those of its site, and the retired keys

	// At a laptop:
	Site       string        // in its last run
	Moved      bool          // which keeps it from borrowing
	RetiredKey *schema.KeyID // so does this, until the folder is enrolled with another
}

func (k *keeper) load() error {
	if k.Tail.Note(notes.Keeper) == nil {
		if k.Tail.Note(notes.Touch) != nil {
			k.book.From = 1 // an earlier release has been in touch with this folder
		}
		notes.Save(k.Tail, notes.Keeper, k.book)
	}
	if err := notes.Load(k.Tail, notes.Keeper, &k.book); err != nil {
		return err
	}
	if k.isServer() && k.Wall().Sub(k.Contact.At()).Abs() >= CutOffAfter && !k.book.Unsure {
		k.book.Unsure = true
		notes.Save(k.Tail, notes.Keeper, k.book)
	}
	return k.reliance.load()
}

func (k *keeper) save() {
	notes.Save(k.Tail, notes.Keeper, k.book)
	k.savedAt = k.Disk.Tail.Sync()
}

func (k *keeper) isSaved() bool { return k.Disk.Tail.Has(k.savedAt) }

func (k *keeper) isServer() bool { return k.Self.Role == wire.Camp }

func (k *keeper) hasKeepers() bool { return k.Host.Level() >= booking.KeepersLevel }

func (k *keeper) inTouch() bool { return !k.Router.Lost() && k.Router.Unproven(k.Now()) == 0 }

// entry returns this replica as a keeper of a committed hold, or nil. The log lists no voters, and below
// KeepersLevel nobody. There a site's servers take themselves to be asked by the switch.
func (k *keeper) entry(h *state.Hold) *schema.Keeper {
	switch {
	case k.hasKeepers() && !k.IsVoter():
		return h.Keeper(k.Self.Name, k.Credential)
	case h.Always || h.Site != k.Self.Site || k.Self.Role == wire.Laptop:
		return nil
	case h.InForce:
		return &schema.Keeper{Server: true, Duty: schema.MustAnswer, Since: h.Engaged}
	}
	return &schema.Keeper{Server: true}
}

// keeps reports whether a committed hold can't be stood down without an answer that this replica has yet to give.
func (k *keeper) keeps(h *state.Hold) bool {
	e := k.entry(h)
	if e == nil || k.IsVoter() || k.Retiring || k.closing || k.book.From == 0 || uint64(k.head()) < k.book.Answered {
		return false
	}
	return e.Duty == schema.Keeps || e.Duty == schema.MustAnswer && e.Since > k.book.Answered
}

// Entitled reports whether the replica may give a cover under a hold, as its view has that.
func (k *keeper) Entitled(shown *state.Hold) bool {
	h := k.Writes.Tables().Hold(shown.ID)
	if h == nil || h.Opened != shown.Opened {
		return false
	}
	return h.Always || k.keeps(h) || !k.closing && k.Links.Listed.Find(func(l *Link) bool { return k.borrows(l, h) }) != nil
}

// borrows reports whether the peer lends a hold. What it said before this replica's last answer no longer counts.
func (k *keeper) borrows(l *Link, h *state.Hold) bool {
	status := l.Peer.Status()
	if k.book.Moved || k.hasRetired() || !k.isOwnServer(l) || uint64(status.Commit) < k.book.Answered || !h.InForce && status.Commit > k.head() {
		return false
	}
	return slices.Contains(strings.Fields(status.Loan), strconv.FormatUint(h.Opened, 10))
}

func (l *Link) mayBorrow() bool { return l.Peer.Greeted() && !l.Peer.Far() && !l.ToVoter() }

func (l *Link) isAmong(keepers []schema.Keeper) bool {
	return slices.ContainsFunc(keepers, func(k schema.Keeper) bool { return k.Is(l.Key.Name, l.Key.Credential) })
}

// tick keeps the book. An old folder may lack answers and borrowers, and so counts as a new one.
func (k *keeper) tick(horizon bayou.CSN, oldFolder bool) {
	k.reliance.tick(horizon)
	switch k.loan = ""; {
	case k.Disk.Space() == flush.Full:
		return
	case oldFolder && k.book.From != 0:
		k.book.From = 0
		k.save()
	case !oldFolder && k.book.From == 0 && k.knowsHorizon():
		k.beginBook(horizon)
	case k.inTouch() && uint64(horizon) < k.book.Answered && k.head() == horizon && k.Now()-k.backAt >= CutOffAfter:
		k.beginBook(horizon) // those commits were given up
	}
	if k.watchedFrom == 0 && k.knowsHorizon() && !k.reliesUnheard() {
		k.watchedFrom = max(k.latest(horizon), 1)
	}
	if k.book.Unsure {
		k.settleUnsure(horizon)
	}
	if k.isServer() && k.Current() {
		k.lend()
	} else if k.Self.Role == wire.Laptop {
		k.noteSite()
	}
}

// settleUnsure is for a server that has started a minute or more after the last contact that its folder knows of. A run that the
// folder has forgotten may have relied on a hold meanwhile. Once it has caught up, it takes that to be so if one is still dormant.
// That is seldom, since a primary would have put the hold in force. Until then no voter counts its word.
func (k *keeper) settleUnsure(horizon bayou.CSN) {
	follows := k.Disk.Space() == flush.Plenty && k.Host.KnowsRules()
	if k.watchedFrom == 0 || follows && uint64(k.head()) < min(k.watchedFrom, k.latest(horizon)) {
		return
	}
	for _, h := range k.Writes.Tables().Holds() {
		if e := h.Keeper(k.Self.Name, k.Credential); e != nil && !h.InForce {
			k.book.Relied, k.watchedFrom = uint64(k.head()), 0
		}
	}
	k.book.Unsure = false
	k.save()
}

// knowsHorizon reports whether it has fresh word of how far the log has come. Through a laptop that takes a new beacon.
func (k *keeper) knowsHorizon() bool {
	parent := k.Router.Parent()
	return !k.Router.Lost() && (parent == nil || !parent.IsLaptop() || k.Now()-k.backAt >= steadyAfter)
}

// beginBook takes every ask so far to have been answered.
func (k *keeper) beginBook(horizon bayou.CSN) {
	k.book.From, k.book.Answered = max(k.latest(horizon), 1), k.latest(horizon)
	k.save()
}

// latest returns the highest commit that the replica has word of.
func (k *keeper) latest(horizon bayou.CSN) uint64 {
	if b := k.Router.Beacon(); b != nil {
		horizon = max(horizon, b.Commit)
	}
	return uint64(horizon)
}

// lend finds the holds that a server relies on just now, and notes who may hear of that.
func (k *keeper) lend() {
	var loan []byte
	dark, news := k.dark(), false
	for _, h := range k.Writes.Tables().Holds() {
		if (h.InForce || dark) && k.keeps(h) {
			loan = append(strconv.AppendUint(loan, h.Opened, 10), ' ')
			if !h.InForce && k.book.Relied < h.Opened {
				k.book.Relied, news = uint64(k.head()), true
			}
		}
	}
	for l := range k.Links.Listed.All {
		if loan != nil && k.lendsTo(l) && !l.isAmong(k.book.Borrowers) {
			k.book.Borrowers, news = append(k.book.Borrowers, schema.Keeper{Name: l.Key.Name, Key: l.Key.Credential}), true
		}
	}
	if k.loan = string(loan); news {
		k.save()
	} else if k.isSaved() {
		k.saved = k.book.Borrowers
	}
}

// reliesUnheard reports whether the camp may have covers under a hold that it has yet to see in force.
func (k *keeper) reliesUnheard() bool {
	return k.book.Relied != 0 && slices.ContainsFunc(k.Writes.Tables().Holds(), func(h *state.Hold) bool {
		return !h.InForce && h.Opened <= k.book.Relied && h.Site == k.Self.Site
	})
}

// Describe fills in what a peer is told about holds. Some of the writes that it has sent may still be queued outside the log.
func (k *keeper) Describe(s *wire.Status, l *Link, queued bool) {
	if l.Peer.Status().Full && !l.ToVoter() && !queued {
		s.Asked = k.askFor(l)
	}
	if s.Retired = k.hasRetired() && k.isSaved() && (k.Retiring || k.Self.Role == wire.Laptop); !k.isServer() {
		return
	}
	if k.loan != "" && k.lendsTo(l) && l.isAmong(k.saved) {
		s.Loan = k.loan
	}
	if k.book.Unsure && l.ToVoter() {
		s.Absence = wire.Unsure
	}
	if l.ToVoter() && k.Writes.Tables().HoldCount() > 0 {
		s.Backdate = uint8(max(min(k.outOfTouch(), CutOffAfter)-wordCountsFor, 0).Truncate(backdateStep) / time.Second)
	}
	unanswered := func(a wire.Asked) bool { return a.Since > k.book.Answered || !k.isSaved() }
	switch {
	case k.Writes.Tables().HoldCount() == 0:
	case l.ToVoter() && k.reliesUnheard(), k.dark() && k.Current():
		s.Absence = wire.CutOff
	case l.ToVoter() && !k.hasKeepers() && !k.book.Unsure && (k.Router.Lost() || len(k.backlog) > 0 || slices.ContainsFunc(k.asks(), unanswered)):
		s.Absence = wire.Behind
	}
}

// askFor tells a peer that has no room for commits what it must answer, once the writes that it has sent are in.
func (k *keeper) askFor(l *Link) wire.Asked {
	for _, h := range k.Writes.Tables().Holds() {
		if e := h.Keeper(l.Key.Name, l.Key.Credential); e != nil && e.Duty == schema.MustAnswer && l.Session.Drained() {
			return wire.Asked{Hold: h.ID, Version: h.Version, Since: e.Since}
		}
	}
	return wire.Asked{}
}

// NameServer has a new hold start with its site's server as a keeper, if there is just one. Any other joins by a write of its own.
func (k *keeper) NameServer(r *booking.Request) {
	if r.Op != booking.PutHold || r.Hold.Always || len(r.Hold.Resources) == 0 || !k.hasKeepers() {
		return
	}
	var servers []schema.Keeper
	for _, m := range k.Directory.All() {
		if m.Role == wire.Camp && m.Site == r.Hold.Site {
			servers = append(servers, schema.Keeper{Name: m.Name, Key: k.keyOf(m.Name, k.told(m.Name).Credential())})
		}
	}
	revoked := func(s schema.Keeper) bool { return k.Revocations.Barred().Revoked(auth.Key{Credential: s.Key}) }
	if name := k.enrolled[r.Hold.Site]; name != "" && !slices.ContainsFunc(servers, func(s schema.Keeper) bool { return !revoked(s) }) {
		servers = []schema.Keeper{{Name: name, Key: k.keyOf(name, schema.Credential{})}}
	}
	if servers = slices.DeleteFunc(servers, revoked); len(servers) == 1 {
		r.Keeping = &booking.Keeping{Named: servers}
	}
}

// NoteEnrolled is for a server that may not have linked to anybody yet when its site gets a hold.
func (k *keeper) NoteEnrolled(key auth.Key, site string) {
	if k.enrolled == nil {
		k.enrolled = map[string]string{}
	}
	if key.Role == wire.Camp {
		k.enrolled[site] = key.Name
	}
}

// keyOf returns the latest key of a name, or zero. One that another has told of is the latest, unless this replica has met it too.
func (k *keeper) keyOf(name string, told schema.Credential) (key schema.Credential) {
	for _, met := range k.Host.KeysMet() {
		if met.Name == name {
			if key = met.Credential; key == told {
				told = schema.Credential{}
			}
		}
	}
	return cmp.Or(told, key)
}

// told returns what the census has of a replica, or zero.
func (k *keeper) told(name string) wire.Report {
	r, _ := k.Census.Of(name)
	return r
}

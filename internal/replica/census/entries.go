package census

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"emberline/internal/auth"
	"emberline/internal/release"
	"emberline/internal/schema"
	"emberline/internal/wire"
)

// An entry is one machine, which its key stands for. One that only laptops have told of has no key, until a report brings that.
type entry struct {
	wire.Report
	Heard time.Time // by the wall clock, which survives a restart
	First time.Time // the same, when any voter first heard it; zero if release 0.4.0 did
	By    string    // the peer that first reported it
	Via   string    // and the one that did so last
	// Truck says that the key has linked to a voter as a lone replica. It stays one while it visits a camp, or
	// a stolen server could keep a force from naming it.
	Truck bool

	savedLevel release.Level
}

// namesakes are the entries of one name. There are several once a machine has been replaced.
type namesakes struct {
	name    string
	entries []*entry
	unsaved bool // its truck's note is behind
}

var noKey schema.KeyID

// A source says how far a report can be trusted.
type source uint8

const (
	hearsay    source = iota // a server's or a laptop's, about another replica
	farewell                 // the same, about one that was taken to be heard until now, but has gone
	votersWord               // another voter's
	filesWord                // the replica's own, but maybe not its latest
	ownWord                  // the replica's own, on a link
)

// censusSlack keeps a report that has gone round the voters from passing for a later one.
const censusSlack = time.Second

// find returns the entry that a report is about, or nil. Without a key, that is the one of its name that was heard last.
func (c *Census) find(r wire.Report) *entry {
	n := c.names[r.Name]
	if n == nil {
		return nil
	} else if r.Key == noKey {
		return slices.MaxFunc(n.entries, func(a, b *entry) int { return a.Heard.Compare(b.Heard) })
	}
	for _, key := range [...]schema.KeyID{r.Key, noKey} {
		if i := slices.IndexFunc(n.entries, func(e *entry) bool { return e.Key == key }); i >= 0 {
			return n.entries[i]
		}
	}
	return nil
}

// note keeps a report unless a later one is here. It returns the report's entry, or nil if it is refused.
func (c *Census) note(by string, r wire.Report, from source) *entry {
	e, heard, lone := c.find(r), c.Wall().Add(-max(r.Ago, 0)), r.Lone() && c.IsVoter()
	if from <= farewell && (lone || c.IsLone(r.Name)) {
		// A server can say that a truck is heard, or is at its site. It can't add one, rekey it or retire it.
		if e == nil || !e.Truck || r.Key != e.Key && (r.Key != noKey || r.Site != e.Site) {
			return nil
		}
		r.Issuer, r.Retired = e.Issuer, noKey
	}
	if r.Name == c.Self.Name || len(r.Name)+len(r.Site)+len(r.Release) > censusTextMax || lone && c.isRevoked(r) {
		return nil
	}
	var old entry
	if e != nil {
		old = *e
	} else if e = c.add(by, r, heard); e == nil {
		return nil
	}
	if e.Key == noKey { // even an older report may have these
		e.Key, e.Issuer = r.Key, r.Issuer
	}
	if e.Truck = e.Truck || lone || from == votersWord && r.Visiting && !c.isRevoked(r); r.Retired == e.Key {
		e.Retired = r.Retired
	}
	if from == votersWord && r.Known == math.MaxInt64 {
		e.First = time.Time{}
	} else if first := heard.Add(-r.Known); from == votersWord && r.Known > 0 && first.Before(e.First) {
		e.First = first
	}
	r.Known, r.Visiting = 0, false
	later := from == ownWord || from == farewell || heard.Sub(e.Heard) >= censusSlack || from == filesWord && heard.After(e.Heard) || e.Heard.After(c.Wall())
	if later {
		if e.Role != wire.Laptop && from >= votersWord {
			e.Retired = r.Retired // a server or a voter that runs again is in use again
		}
		r.Key, r.Issuer, r.Retired = e.Key, e.Issuer, e.Retired
		r.Linked = r.Linked && !c.IsVoter() // voters tell each other everything anyway
		if e.Report, e.Heard, e.Via = r, heard, by; heard.Before(e.First) {
			e.First = heard // or two machines could each pass for the other's replacement
		}
	}
	n := c.names[r.Name]
	news := old.Name == "" || old.Site != e.Site || old.Release != e.Release || old.Level != e.Level || old.Linked != e.Linked ||
		old.Key != e.Key || old.Retired != e.Retired || old.Truck != e.Truck
	if news {
		c.index(n)
	}
	if c.isSited(e) || old.Name != "" && c.isSited(&old) {
		if news {
			c.news++
		}
		if old.Commit != e.Commit || old.Tentative != e.Tentative || old.Oldest != e.Oldest || old.Troubles != e.Troubles {
			c.moves++
		}
		c.misleads = c.misleads || old.Name == "" || e.Level < e.savedLevel || old.Retired != e.Retired
	}
	if e.Truck && (later || news) {
		c.truckChanged(n, e, news || old.Troubles != e.Troubles, from)
	}
	return e
}

// add makes an entry that has only a name, unless there is no room for it.
func (c *Census) add(by string, r wire.Report, heard time.Time) *entry {
	n := cmp.Or(c.names[r.Name], &namesakes{name: r.Name})
	if r.Lone() && c.IsVoter() {
		if len(c.trucks) >= wire.MembersMax && !c.IsLone(r.Name) {
			return nil
		}
	} else if reporter, _ := c.Of(by); c.sitedCount >= censusMax || c.shares[by] >= ShareMax && reporter.Role != wire.Voter {
		return nil
	} else {
		c.shares[by]++
		c.sitedCount++
	}
	e := &entry{Report: wire.Report{Name: r.Name}, First: heard, By: by}
	n.entries, c.names[r.Name] = append(n.entries, e), n
	return e
}

// isSited reports whether an entry is part of a site. A retired truck counts as that until it is revoked, since
// any camp that it has visited must be told of it.
func (c *Census) isSited(e *entry) bool { return !c.IsVoter() || !e.Lone() || e.HasRetired() }

func isTruck(e *entry) bool { return e.Truck }

// index puts a name into the lists that its entries belong to, and takes it out of the others.
func (c *Census) index(n *namesakes) {
	if c.names[n.name] = n; len(n.entries) == 0 {
		delete(c.names, n.name)
	}
	if c.sited[n.name] = n; !slices.ContainsFunc(n.entries, c.isSited) {
		delete(c.sited, n.name)
	}
	i, listed := slices.BinarySearchFunc(c.trucks, n.name, func(n *namesakes, name string) int { return strings.Compare(n.name, name) })
	if truck := slices.ContainsFunc(n.entries, isTruck); truck && !listed {
		c.trucks = slices.Insert(c.trucks, i, n)
	} else if listed && !truck {
		c.trucks = slices.Delete(c.trucks, i, i+1)
	}
}

func (c *Census) drop(n *namesakes, gone func(*entry) bool) {
	n.entries = slices.DeleteFunc(n.entries, gone)
	c.index(n)
}

func (c *Census) isRevoked(r wire.Report) bool { return c.revocations.Barred().Finally(r.Credential()) }

// isListed leaves out a truck that is revoked, and a machine that has been replaced: another of its name has come since it
// was last heard, and is still in use. So whoever gives a name out again ends the wait for its old machine, unless that runs again.
// Release 0.4.0 kept only a name's latest key, so a key that is new beside a truck of its list may well be the older one.
func (c *Census) isListed(n *namesakes, e *entry) bool {
	if e.Truck && c.isRevoked(e.Report) {
		return false
	}
	return e.Truck && e.First.IsZero() || !slices.ContainsFunc(n.entries, func(o *entry) bool {
		return o != e && o.First.After(e.Heard) && !o.HasRetired() && !c.isRevoked(o.Report)
	})
}

func (e *entry) asOf(now time.Time) wire.Report {
	r := e.Report
	r.Ago = max(now.Sub(e.Heard), 0)
	return r
}

// forVoters adds what keeps a voter that hears of two namesakes at once from taking the old one for the replacement.
func (e *entry) forVoters(now time.Time) wire.Report {
	r := e.asOf(now)
	r.Known = e.Heard.Sub(e.First) // which saturates if First is zero
	r.Visiting = e.Truck && !e.Lone()
	return r
}

// A savedName has the machine of a name that was heard last where release 0.4.0 looks for it.
type savedName struct {
	entry
	Others []entry `json:",omitempty"`
}

func (c *Census) toSave(n *namesakes) savedName {
	last := c.find(wire.Report{Name: n.name})
	saved := savedName{entry: *last}
	for _, e := range n.entries {
		if e.savedLevel = e.Level; e != last {
			saved.Others = append(saved.Others, *e)
		}
	}
	return saved
}

// restore takes the later word on a truck that is in two notes, as one is that visits a camp.
func (c *Census) restore(saved savedName) {
	n := cmp.Or(c.names[saved.Name], &namesakes{name: saved.Name})
	for _, e := range append(saved.Others, saved.entry) {
		e.Truck, e.savedLevel = e.Truck || e.Lone() && c.IsVoter(), e.Level
		if i := slices.IndexFunc(n.entries, func(o *entry) bool { return o.Key == e.Key }); i < 0 {
			n.entries = append(n.entries, &e)
		} else if known := n.entries[i]; e.Heard.After(known.Heard) {
			e.Truck, e.Retired = e.Truck || known.Truck, cmp.Or(known.Retired, e.Retired)
			*known = e
		}
	}
	c.index(n)
}

func (c *Census) allSited(yield func(*entry) bool) {
	for _, n := range c.sited {
		for _, e := range n.entries {
			if c.isSited(e) && !yield(e) {
				return
			}
		}
	}
}

// Reports returns by name all the entries that are part of a site, those of replaced machines too.
func (c *Census) Reports() (reports wire.Census) {
	for _, name := range slices.Sorted(maps.Keys(c.sited)) {
		for _, e := range c.sited[name].entries {
			if c.isSited(e) {
				reports = append(reports, e.asOf(c.Wall()))
			}
		}
	}
	return reports
}

// All yields the replicas that are part of a site and have not been replaced, with the names in no order.
func (c *Census) All(yield func(wire.Report) bool) {
	now := c.Wall()
	for e := range c.allSited {
		if c.isListed(c.names[e.Name], e) && !yield(e.asOf(now)) {
			return
		}
	}
}

// Laptops returns by name those that are no trucks, and neither retired nor revoked. One that seems replaced counts too,
// since a voter that hears of two namesakes from their server can't tell which is the older.
func (c *Census) Laptops() wire.Census {
	return slices.DeleteFunc(c.Reports(), func(r wire.Report) bool { return !c.isLiveLaptop(r) })
}

// LaptopCount counts those of this replica's own site.
func (c *Census) LaptopCount() (n int) {
	for e := range c.allSited {
		if e.Site == c.Self.Site && c.isLiveLaptop(e.Report) {
			n++
		}
	}
	return n
}

func (c *Census) isLiveLaptop(r wire.Report) bool {
	return r.Role == wire.Laptop && !r.HasRetired() && !c.isRevoked(r) && !c.IsLone(r.Name)
}

// Label tells the machine that a report is about from all others. It is the name, with the key if several have had that name.
func (c *Census) Label(r wire.Report) string {
	n, e := c.names[r.Name], c.find(r)
	if n == nil || e != nil && len(n.entries) == 1 {
		return r.Name
	} else if e != nil {
		r.Key = e.Key
	}
	return WithKey(r.Name, r.Key)
}

// WithKey is the label of a machine that has namesakes.
func WithKey(name string, key schema.KeyID) string { return name + " with key " + key.String() }

// Of returns the replica of a name that was heard last. Its Ago is not brought up to date.
func (c *Census) Of(name string) (r wire.Report, known bool) {
	if e := c.find(wire.Report{Name: name}); e != nil {
		return e.Report, true
	}
	return r, false
}

// clocksDiffer is by how much the clock of a machine that enrols others may be ahead of a voter's.
const clocksDiffer = time.Hour

// EnrolledBy returns a time by which a key had been enrolled, and no replacement is likely to have been. It is zero except at a voter that has heard of the key.
func (c *Census) EnrolledBy(k auth.Key) time.Time {
	e := c.find(wire.Report{Name: k.Name, Key: k.ID})
	switch {
	case e == nil || e.Key != k.ID || !c.IsVoter():
		return time.Time{}
	case !e.First.IsZero() && e.Heard.Sub(e.First) > clocksDiffer:
		return e.First.Add(clocksDiffer)
	}
	return e.Heard
}

// Len counts the names, those of lone replicas too.
func (c *Census) Len() int { return len(c.names) }

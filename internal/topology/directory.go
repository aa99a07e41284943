package topology

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"emberline/internal/wire"
)

// membersMax bounds the directory. A replica learns of every server but only of its own
// site's laptops, so it normally knows a few dozen, and some more for each camp that it has been in.
const membersMax = 4096

// A Directory is the replicas that this one has heard of.
type Directory struct {
	self    wire.Member
	members []wire.Member // by rank, without self
	rumours []wire.Member
	anchors []wire.Member

	campsSum uint64 // or zero if it is to be worked out again

	seats []string // the commit group's names; nil until they are known
	// An outsider is a voter that is not in the group. Its name may be a member's by now,
	// so it leaves that one's record alone, and only notes the latest in rival.
	outsider bool
	rival    wire.Member
}

// NewDirectory returns a directory that starts from the records saved before a restart.
// The record for self is dated anew only if it changed, so a restart is news to nobody.
// The laptops of other sites stay in it, since a laptop that has left a camp may come back.
func NewDirectory(self wire.Member, saved []wire.Member) *Directory {
	d := &Directory{self: self}
	for _, m := range saved {
		if m.Name == self.Name && samePlace(m, self) {
			d.self.Since = m.Since
		} else if m.Name != self.Name {
			d.members = append(d.members, m)
		}
	}
	slices.SortFunc(d.members, byRank)
	d.Learn(saved)
	return d
}

// Self returns this replica's own record.
func (d *Directory) Self() wire.Member { return d.self }

// Len returns how many others it has facts about.
func (d *Directory) Len() int { return len(d.members) }

// All returns every record that is a fact, with this replica's own unless it has yielded its name.
func (d *Directory) All() []wire.Member {
	if d.outsider && d.rival.Name != "" {
		return append(slices.Clone(d.members), d.rival)
	}
	return append(slices.Clone(d.members), d.self)
}

// Learn takes records, from their subjects or from servers, and returns those that were
// news, at most one for each name.
func (d *Directory) Learn(members []wire.Member) (news []wire.Member) {
	for _, m := range members {
		if m.Name == d.self.Name {
			if d.heedRival(m) {
				news = with(news, d.self)
			}
			continue
		}
		i := indexOf(d.members, m.Name)
		if i < 0 && len(d.members) < membersMax && Concerns(m, d.self) || i >= 0 && m.Since > d.members[i].Since {
			d.members, news = with(d.members, m), with(news, m)
		}
	}
	if len(news) > 0 {
		slices.SortFunc(d.members, byRank)
		d.rumours, d.campsSum = slices.DeleteFunc(d.rumours, d.settles), 0
	}
	return news
}

// Seat takes the names in the commit group, and returns the records that are news for it.
func (d *Directory) Seat(names []string, outsider bool) (news []wire.Member) {
	if d.seats, d.outsider = names, outsider; d.outbid() {
		return []wire.Member{d.self}
	}
	return nil
}

// heedRival takes a record under this replica's own name, since its clock or its disk may
// be older than what others remember of it. It reports whether self was dated anew.
func (d *Directory) heedRival(m wire.Member) bool {
	if m.Since < d.rival.Since || m.Since >= sinceMax || samePlace(m, d.self) {
		return false
	}
	d.rival = m
	return d.outbid()
}

// outbid dates self after its rival, and reports whether it had to.
func (d *Directory) outbid() bool {
	if d.outsider || d.rival.Name == "" || d.rival.Since < d.self.Since {
		return false
	}
	d.self.Since, d.campsSum = d.rival.Since+1, 0
	return true
}

// CampsSum stands for the facts about camp servers. Two replicas that have the same needn't send each other those.
func (d *Directory) CampsSum() uint64 {
	if d.campsSum == 0 {
		camps, hash := slices.DeleteFunc(d.All(), func(m wire.Member) bool { return m.Role != wire.Camp }), sha256.New()
		slices.SortFunc(camps, byRank)
		for _, m := range camps {
			fmt.Fprintf(hash, "%q%q%q%d", m.Name, m.Site, m.Addr, m.Since)
		}
		d.campsSum = binary.BigEndian.Uint64(hash.Sum(nil))
	}
	return d.campsSum
}

// SiteOf returns where the named replica is, or "".
func (d *Directory) SiteOf(name string) string {
	if i := indexOf(d.members, name); i >= 0 {
		return d.members[i].Site
	}
	return ""
}

func indexOf(members []wire.Member, name string) int {
	return slices.IndexFunc(members, func(m wire.Member) bool { return m.Name == name })
}

// with puts m in place of the record that has its name, or else at the end.
func with(members []wire.Member, m wire.Member) []wire.Member {
	if i := indexOf(members, m.Name); i >= 0 {
		members[i] = m
		return members
	}
	return append(members, m)
}

func (d *Directory) isSeated(m wire.Member) bool {
	return isVoter(m) && (d.seats == nil || slices.Contains(d.seats, m.Name))
}

func (d *Directory) isUnseated(m wire.Member) bool { return isVoter(m) && !d.isSeated(m) }

// outranks reports whether m is in this site, and one that this replica should link to.
func (d *Directory) outranks(m wire.Member) bool {
	return m.Site == d.self.Site && byRank(m, d.self) < 0 && !d.isUnseated(m)
}

// Concerns reports whether the replica to needs to be told of m.
func Concerns(m, to wire.Member) bool { return m.Role != wire.Laptop || m.Site == to.Site }

// KnowsAddr reports whether an address is this replica's own, or that of one which it might dial.
func (d *Directory) KnowsAddr(addr string) bool {
	return addr == d.self.Addr || slices.ContainsFunc(d.members, func(m wire.Member) bool {
		return m.Addr == addr && Concerns(m, d.self) // camps may use the same private addresses
	})
}

func (d *Directory) knowsServer() bool {
	return d.self.Role == wire.Voter || slices.ContainsFunc(d.members, func(m wire.Member) bool { return m.Role != wire.Laptop })
}

func (d *Directory) hasVoterAt(addr string) bool {
	return slices.ContainsFunc(d.members, func(m wire.Member) bool { return d.isSeated(m) && m.Addr == addr })
}

// where returns facts and rumours alike, by rank.
func (d *Directory) where(keep func(wire.Member) bool) (found []wire.Member) {
	for _, list := range [...][]wire.Member{d.members, d.rumours} {
		for _, m := range list {
			if keep(m) {
				found = append(found, m)
			}
		}
	}
	if len(d.rumours) > 0 {
		slices.SortStableFunc(found, byRank)
	}
	return found
}

// byRank puts first the replica that a site should gather round.
func byRank(a, b wire.Member) int {
	return cmp.Or(cmp.Compare(a.Role, b.Role), cmp.Compare(a.Name, b.Name))
}

func samePlace(a, b wire.Member) bool { return a.Site == b.Site && a.Addr == b.Addr }

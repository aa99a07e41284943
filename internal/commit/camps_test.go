package commit

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/commit/arbiter"
	"emberline/internal/commit/quorum"
	"emberline/internal/commit/raftlog"
	"emberline/internal/trust"
)

const satellite = 300 * time.Millisecond // one way

// A server is a camp's. It links to one running voter of each site that it can reach.
type server struct {
	quorum.Place
	arbiter *arbiter.Arbiter
	view    arbiter.View
	ahead   bayou.CSN // see Site
	links   []*uplink
	cutFrom []string      // sites
	queue   time.Duration // that questions wait in, behind commits
	dark    bool
	revoked bool
	stolen  bool // it agrees to everything
}

type uplink struct {
	to       *voter
	group    *Group // of that incarnation
	down, up []event
}

// newOffices returns a cluster with so many voters at each site, once all its camps are arbiters.
func newOffices(t testing.TB, sizes []int, camps int, seed uint64) *cluster {
	var sites []string
	for i, size := range sizes {
		sites = append(sites, slices.Repeat([]string{fmt.Sprint("office-", i+1)}, size)...)
	}
	c := newCluster(t, len(sites), seed)
	for i, v := range c.voters {
		v.site = sites[i]
	}
	for range camps {
		c.addServer(fmt.Sprint("camp-", len(c.servers)+1))
	}
	c.awaitEverybody()
	return c
}

func (c *cluster) addServer(site string) *server {
	s := &server{Place: quorum.Place{Key: trust.KeyIDOf(fmt.Append(nil, site, len(c.servers))), Site: site}, arbiter: arbiter.New(c.rand.Uint64())}
	c.servers = append(c.servers, s)
	return s
}

// awaitEverybody waits until all voters count and all camps are briefed.
func (c *cluster) awaitEverybody() {
	c.t.Helper()
	c.await("every voter and camp to take part", func() bool {
		p := c.primary()
		return p != nil && p.group.mayChange() && len(p.group.roster.Absent) == 0 && p.group.roster.ArbitersAmong(p.group.panel.Ready()) == len(c.servers)
	})
	c.settle()
}

func (c *cluster) office(n int) []*voter {
	return slices.DeleteFunc(slices.Clone(c.voters), func(v *voter) bool { return v.site != fmt.Sprint("office-", n) })
}

func (c *cluster) restartServer(s *server) {
	dark := s.dark
	s.dark = true
	c.stepServer(s)
	s.arbiter, s.view, s.dark = arbiter.New(c.rand.Uint64()), arbiter.View{}, dark
}

func (c *cluster) stepServer(s *server) {
	reaches := func(v *voter) bool { return v.group != nil && !s.dark && !slices.Contains(s.cutFrom, v.site) }
	s.links = slices.DeleteFunc(s.links, func(l *uplink) bool {
		ended := !reaches(l.to) || l.group != l.to.group
		if ended {
			l.group.Camps().LinkDown(s.Key)
		}
		return ended
	})
	if v := c.voters[c.rand.IntN(len(c.voters))]; reaches(v) && !slices.ContainsFunc(s.links, func(l *uplink) bool { return l.to.site == v.site }) {
		s.links = append(s.links, &uplink{to: v, group: v.group})
		v.group.Camps().LinkUp(s.Place)
	}
	s.view.InTouch = false
	for _, l := range s.links {
		if s.view.InTouch = s.view.InTouch || l.group.Leader() != ""; c.rand.IntN(50) == 0 {
			s.view.Epoch, s.view.Commit = max(s.view.Epoch, l.group.Roster().Epoch), max(s.view.Commit, l.to.Commit())
			if !l.to.paused && l.group.Leader() == "" {
				l.group.HearOf(s.view.Commit, s.Site, l.to.Commit())
			}
		}
	}
	for _, l := range s.links {
		for ; len(l.down) > 0 && l.down[0].at <= c.now; l.down = l.down[1:] {
			l.up = append(l.up, event{at: c.now + satellite + c.upTo(c.latency), msg: s.answer(l.down[0].msg)})
		}
		for ; len(l.up) > 0 && l.up[0].at <= c.now && !l.to.paused; l.up = l.up[1:] {
			must(l.group.StepCamp(s.Key, l.up[0].msg, c.now))
		}
	}
}

func (s *server) answer(msg []byte) []byte {
	if s.stolen {
		var q arbiter.Question
		must(decodeCBOR(msg, &q))
		r := arbiter.Reply{Asker: q.Asker, Incarnation: 1, Term: q.Term, Voted: true, Record: raftlog.Position{Term: 1, Index: 1}}
		if q.Kind == arbiter.Record {
			r.Record = q.Last
		}
		return encodeCBOR(r)
	}
	reply, err := Arbitrate(s.arbiter, msg, s.view)
	must(err)
	return reply
}

func (v *voter) Ask(camp trust.KeyID, msg []byte) {
	for _, s := range v.servers {
		for _, l := range s.links {
			if s.Key == camp && l.group == v.group {
				l.down = append(l.down, event{at: v.now + satellite + s.queue + v.upTo(v.latency), msg: msg})
			}
		}
	}
}

func (v *voter) SiteOf(of Voter) string {
	if i := slices.IndexFunc(v.voters, func(o *voter) bool { return o.Voter == of }); i >= 0 {
		return v.voters[i].site
	}
	return ""
}

func (v *voter) Revoked(camp trust.KeyID) bool {
	return slices.ContainsFunc(v.servers, func(s *server) bool { return s.Key == camp && s.revoked })
}

func TestStatusCountsTheConsentsOfAnOfficeWhoseNeighbourHasRebooted(t *testing.T) {
	c := newOffices(t, []int{2, 2}, 3, 1)
	primary := c.primary()
	c.darken(c.servers[2])
	each(slices.DeleteFunc(slices.Clone(c.voters), func(v *voter) bool { return v.site == primary.site }), (*voter).reboot)
	c.run(30 * time.Second)
	if why := primary.group.Explain(); !strings.Contains(why, "3 of the 3 camp servers, and 2 can") || !strings.Contains(why, "the links to camp-3") {
		t.Errorf("it says: %s", why)
	}
}

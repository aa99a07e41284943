package cluster

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"emberline/internal/trust"
)

// These take an index from 0.
func voterName(i int) string  { return fmt.Sprintf("voter-%d", i+1) }
func officeName(i int) string { return fmt.Sprintf("office-%d", i+1) }
func campName(i int) string   { return fmt.Sprintf("camp-%d", i+1) }
func truckName(i int) string  { return fmt.Sprintf("truck-%d", i+1) }

func serverName(camp string) string { return camp + "-server" }

// A layout lists a deployment's replicas, on one machine or on many.
type layout struct {
	voters  []string  // names
	members []*member // voters first; only grows
}

func (l *layout) find(name string) *member {
	for _, m := range l.members {
		if m.Name == name {
			return m
		}
	}
	return nil
}

func (l *layout) nextLaptopName(site string) string {
	for n := 1; ; n++ {
		if name := fmt.Sprintf("%s-laptop-%d", site, n); l.find(name) == nil {
			return name
		}
	}
}

// serveArgs begins the command line of the replica that keeps its data in dir.
func serveArgs(dir string) []string { return []string{"serve", "--data", dir} }

// flags is the part of m's command line that doesn't depend on its machine.
func (l *layout) flags(m *member, keepLog int) []string {
	flags := []string{"--site", m.Site, "--lab"}
	if join := l.joinAddrs(m); len(join) > 0 {
		flags = append(flags, "--join", strings.Join(join, ","))
	}
	if keepLog > 0 {
		flags = append(flags, "--keep-log", strconv.Itoa(keepLog))
	}
	return flags
}

// joinAddrs returns whom an operator would tell m about.
func (l *layout) joinAddrs(m *member) []string {
	voters := l.members[:len(l.voters)]
	turn := slices.Index(l.members, m) // spreads the others over the voters
	contacts := voters
	switch {
	case m.Role == trust.Camp, m.Lone():
		contacts = []*member{voters[turn%len(voters)], voters[(turn+1)%len(voters)]}
	case m.Role == trust.Laptop:
		contacts = []*member{l.find(serverName(m.Site)), voters[turn%len(voters)]}
	}
	var addrs []string
	for _, contact := range contacts {
		if contact != nil && contact != m { // an office has no camp server
			addrs = append(addrs, contact.Peer)
		}
	}
	return slices.Compact(addrs)
}

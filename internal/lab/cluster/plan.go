package cluster

import (
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"emberline/internal/trust"
)

// A Plan spreads a deployment over machines. A host is a name or address by which all the
// others reach a machine, and may be listed any number of times.
type Plan struct {
	Offices   [][]string // by office: the host of each of its voters
	Camps     [][]string // by camp: its hosts. The server gets the first, and the laptops go round from the second
	Laptops   int        // per camp
	Trucks    []string   // the host of each
	KeepLog   int        // 0: the replicas' default
	FirstPort int        // each replica takes the next two, so that any of them can share a machine
}

// A Placement is a replica of a plan, as listed in its lab.json.
type Placement struct {
	Name  string   `json:"name"`
	Site  string   `json:"site"`
	Role  string   `json:"role"`
	URL   string   `json:"url"`
	Host  string   `json:"host"`
	Flags []string `json:"flags"` // for `emberline serve`, but for its folders
}

// A planManifest is the content of a plan's lab.json, which never changes.
type planManifest struct {
	Token    string      `json:"token"`
	Voters   []string    `json:"voters"`
	Replicas []Placement `json:"replicas"`
}

// Write makes a new folder with all that the hosts need to run the plan.
func (p Plan) Write(dir string) ([]Placement, error) {
	if err := p.check(); err != nil {
		return nil, err
	}
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty, and a cluster may still depend on it; remove it, or choose another folder", dir)
	}
	authority, err := trust.NewAuthority()
	if err != nil {
		return nil, err
	}
	if err := authority.Save(filepath.Join(dir, AuthorityDir)); err != nil {
		return nil, err
	}
	m := p.layOut()
	if m.Token, err = authority.Token("lab", trust.Admin, time.Time{}); err != nil {
		return nil, err
	}
	for _, r := range m.Replicas {
		id, err := authority.EnrolAt(trust.Subject{Name: r.Name, Role: r.Role, Site: r.Site})
		if err != nil {
			return nil, err
		}
		if err := id.Save(filepath.Join(dir, identitiesDir, r.Name)); err != nil {
			return nil, err
		}
	}
	return m.Replicas, writeJSON(filepath.Join(dir, manifestFile), m)
}

func (p Plan) check() error {
	lacksHost := func(hosts []string) bool { return len(hosts) == 0 || slices.Contains(hosts, "") }
	replicas := len(slices.Concat(p.Offices...)) + len(p.Camps)*(1+p.Laptops) + len(p.Trucks)
	switch {
	case len(p.Offices) == 0:
		return errors.New("a plan needs at least one office")
	case slices.ContainsFunc(slices.Concat(p.Offices, p.Camps), lacksHost), slices.Contains(p.Trucks, ""):
		return errors.New("every site needs a host, and every host a name")
	case min(p.Laptops, p.KeepLog) < 0:
		return errors.New("the numbers of laptops and kept writes can't be negative")
	case max(p.Laptops, replicas) > replicasMax:
		return fmt.Errorf("a plan holds at most %d replicas", replicasMax)
	case p.FirstPort < 1 || p.FirstPort > math.MaxUint16+1-2*replicas:
		return fmt.Errorf("there are no %d ports from %d on", 2*replicas, p.FirstPort)
	}
	return nil
}

// layOut gives every replica its name, host and command line.
func (p Plan) layOut() planManifest {
	var all layout
	var placed []Placement
	add := func(name, role, site, host string) {
		port := p.FirstPort + 2*len(placed)
		api, peer := strconv.Itoa(port), strconv.Itoa(port+1)
		m := &member{Replica: Replica{Name: name, Site: site, Role: role, Peer: net.JoinHostPort(host, peer)}}
		all.members = append(all.members, m)
		placed = append(placed, Placement{
			Name: name, Site: site, Role: role, Host: host, URL: "http://" + net.JoinHostPort(host, api),
			// All interfaces: a machine often resolves its own name to loopback.
			Flags: []string{"--api", ":" + api, "--plain-http", "--listen", ":" + peer, "--advertise", m.Peer},
		})
	}
	for i, hosts := range p.Offices {
		for _, host := range hosts {
			name := voterName(len(all.voters))
			all.voters = append(all.voters, name)
			add(name, trust.Voter, officeName(i), host)
		}
	}
	for i, hosts := range p.Camps {
		site := campName(i)
		add(serverName(site), trust.Camp, site, hosts[0])
		for laptop := range p.Laptops {
			add(all.nextLaptopName(site), trust.Laptop, site, hosts[(1+laptop)%len(hosts)])
		}
	}
	for i, host := range p.Trucks {
		add(truckName(i), trust.Laptop, truckName(i), host)
	}
	for i, m := range all.members {
		placed[i].Flags = append(placed[i].Flags, all.flags(m, p.KeepLog)...)
	}
	return planManifest{Voters: all.voters, Replicas: placed}
}

func readPlan(dir string) (m planManifest, err error) {
	if err := readJSON(filepath.Join(dir, manifestFile), &m); err != nil {
		return m, fmt.Errorf("no plan in %s (make one with `emberlab plan`): %w", dir, err)
	}
	return m, nil
}

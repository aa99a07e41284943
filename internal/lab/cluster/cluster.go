// Package cluster runs a whole Emberline deployment on one machine: a real
// process for each replica, with emulated links between their sites.
//
// One process owns a lab. It runs the links and is the parent of every replica,
// so it always knows which of them are alive. Up makes the caller that process;
// Detach leaves a daemon behind for it. Others reach the owner with Open.
//
// A deployment on several machines has no owner and no emulated links: a Plan
// lays it out, and on each machine a Host starts and kills its share.
package cluster

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"emberline/internal/lab/link"
	"emberline/internal/trust"
)

// A Replica is one `emberline serve` process, as listed in lab.json.
type Replica struct {
	Name    string `json:"name"`
	Site    string `json:"site"`
	Role    string `json:"role"` // voter, camp or laptop
	URL     string `json:"url"`  // the same across restarts
	Peer    string `json:"peer"` // where other replicas connect
	Dir     string `json:"dir"`
	PID     int    `json:"pid"`     // of its latest process
	Running bool   `json:"running"` // whether that process exists, paused or not
}

// Lone reports whether the replica is a truck's, which is a site by itself.
func (r Replica) Lone() bool { return r.Role == trust.Laptop && r.Name == r.Site }

// A Cluster controls a lab. It is safe for concurrent use, and repeating a fault is harmless.
type Cluster struct {
	// Token may do everything at every replica.
	Token string

	lab *lab // nil if another process owns it

	mu    sync.Mutex
	found manifest // the last read of that process's lab.json
}

// Up starts a lab inside this process, and returns once every replica serves
// reads and knows the primary. A stopped lab in the same folder is replaced.
// The context bounds the start only.
func Up(ctx context.Context, spec Spec) (*Cluster, error) {
	l, err := startLab(ctx, spec)
	if err != nil {
		return nil, err
	}
	return &Cluster{Token: l.token, lab: l}, nil
}

// Open finds the lab that another process started in dir.
func Open(dir string) (*Cluster, error) {
	m, err := readManifest(dir)
	if err != nil {
		return nil, err
	}
	return &Cluster{Token: m.Token, found: m}, nil
}

// Replicas lists the voters, then each camp's server and laptops, then the trucks, then any added later.
func (c *Cluster) Replicas() []Replica {
	if c.lab != nil {
		return c.lab.replicas()
	}
	return c.manifest().Replicas
}

// Binary returns the emberline of a lab that this process has started.
func (c *Cluster) Binary() string { return c.lab.spec.Binary }

// Replica finds a replica by name.
func (c *Cluster) Replica(name string) (Replica, error) {
	for _, r := range c.Replicas() {
		if r.Name == name {
			return r, nil
		}
	}
	return Replica{}, unknownReplica(name)
}

// AddCamp gives a site without replicas a link, and returns the address of its proxy. Only the process that started the lab can.
func (c *Cluster) AddCamp(site string, p link.Profile) (proxy string, err error) {
	return c.lab.network.AddSite(site, link.Camp, p)
}

// AddDialingCamp is AddCamp for a site that is played in this process, and needs no UDP.
func (c *Cluster) AddDialingCamp(site string, p link.Profile) (*link.Dialer, error) {
	return c.lab.network.AddDialingSite(site, p)
}

// Cut silently drops everything between a site and the rest.
func (c *Cluster) Cut(site string) error { return c.order(command{Verb: verbCut, Site: site}) }

// CutOneWay drops what a site sends (up) or else what it receives.
func (c *Cluster) CutOneWay(site string, up bool) error {
	return c.order(command{Verb: verbCutOneWay, Site: site, Up: up})
}

// Heal ends any cut of a site.
func (c *Cluster) Heal(site string) error { return c.order(command{Verb: verbHeal, Site: site}) }

// SetLink changes a site's link, also under established connections.
func (c *Cluster) SetLink(site string, p link.Profile) error {
	return c.order(command{Verb: verbSetLink, Site: site, Profile: p})
}

// Traffic returns the bytes that a site's link has carried, TCP/IP headers included.
func (c *Cluster) Traffic(site string) (up, down uint64, err error) {
	a, err := c.do(context.Background(), command{Verb: verbTraffic, Site: site})
	return a.Up, a.Down, err
}

// Kill ends a replica as a crash would, and returns once it is gone.
func (c *Cluster) Kill(name string) error { return c.order(command{Verb: verbKill, Name: name}) }

// Pause freezes a replica, leaving its connections open.
func (c *Cluster) Pause(name string) error { return c.order(command{Verb: verbPause, Name: name}) }

// Resume thaws a paused replica.
func (c *Cluster) Resume(name string) error { return c.order(command{Verb: verbResume, Name: name}) }

// Wipe kills a replica and destroys its data. Start brings it back empty, under the same identity.
func (c *Cluster) Wipe(name string) error { return c.order(command{Verb: verbWipe, Name: name}) }

// Reenrol is Wipe, but Start then brings a new machine of the same name, with a new key.
func (c *Cluster) Reenrol(name string) error { return c.order(command{Verb: verbReenrol, Name: name}) }

// SetReserve gives a replica this --reserve from its next start on; zero is the default.
func (c *Cluster) SetReserve(name string, bytes uint64) error {
	return c.order(command{Verb: verbSetReserve, Name: name, Bytes: bytes})
}

// SetBinary has a replica run another build of emberline from its next start on; empty is the lab's own.
func (c *Cluster) SetBinary(name, binary string) error {
	return c.order(command{Verb: verbSetBinary, Name: name, Binary: binary})
}

// Start runs a replica on its folder and returns once it takes writes.
func (c *Cluster) Start(ctx context.Context, name string) error {
	_, err := c.do(ctx, command{Verb: verbStart, Name: name})
	return err
}

// AddLaptop enrols an empty laptop in a site and returns once it takes writes.
func (c *Cluster) AddLaptop(ctx context.Context, site string) (Replica, error) {
	a, err := c.do(ctx, command{Verb: verbAddLaptop, Site: site})
	return a.Replica, err
}

// Move kills a laptop and starts it in another site, with its name, data and URL.
func (c *Cluster) Move(ctx context.Context, name, site string) error {
	_, err := c.do(ctx, command{Verb: verbMove, Name: name, Site: site})
	return err
}

// Down ends every process of the lab, paused ones too. Data and logs stay.
func (c *Cluster) Down() error {
	if c.lab != nil {
		return c.lab.close()
	}
	// Ask the owner first, because only a parent can clear away its dead children.
	asked := c.order(command{Verb: verbDown})
	if err := sweep(c.manifest()); err != nil {
		return errors.Join(err, asked)
	}
	return nil
}

func (c *Cluster) order(cmd command) error {
	ctx, cancel := context.WithTimeout(context.Background(), orderTimeout)
	defer cancel()
	_, err := c.do(ctx, cmd)
	return err
}

func (c *Cluster) do(ctx context.Context, cmd command) (answer, error) {
	if c.lab != nil {
		return c.lab.do(ctx, cmd)
	}
	return send(ctx, c.manifest(), cmd)
}

// manifest rereads lab.json, and keeps to what it knew if that is gone or now another lab's.
func (c *Cluster) manifest() manifest {
	c.mu.Lock()
	defer c.mu.Unlock()
	if m, err := readManifest(c.found.Dir); err == nil && m.Token == c.Token {
		c.found = m
	}
	return c.found
}

func unknownReplica(name string) error {
	return fmt.Errorf("no replica is named %q; %s lists them", name, manifestFile)
}

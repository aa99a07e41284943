package cluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"emberline/internal/commit"
	"emberline/internal/commit/quorum"
	"emberline/internal/node"
	"emberline/internal/trust"
)

// A member is a replica with what its lab needs to run it. Name, Role, URL, Dir
// and apiAddr never change; the lab's mutex guards the rest.
type member struct {
	Replica
	apiAddr string
	reserve uint64 // 0: the default
	binary  string // empty: the lab's
	child   *child // its latest process, or nil
	paused  bool
}

func (l *lab) identityDir(m *member) string { return filepath.Join(l.spec.Dir, identitiesDir, m.Name) }
func (l *lab) logPath(m *member) string     { return filepath.Join(l.spec.Dir, logsDir, m.Name+".log") }

// addMember needs l.mu.
func (l *lab) addMember(name, role, site string) (*member, error) {
	apiAddr, err := l.sites[site].take(&l.ports)
	if err != nil {
		return nil, err
	}
	m := &member{
		Replica: Replica{Name: name, Role: role, URL: "http://" + apiAddr, Dir: filepath.Join(l.spec.Dir, dataDir, name)},
		apiAddr: apiAddr,
	}
	if err := l.place(m, site); err != nil {
		return nil, err
	}
	l.members = append(l.members, m)
	return m, nil
}

// place gives m a new peer address in a site. Were a moved laptop to keep its
// old one, its old neighbours would dial it directly, around the links. It needs l.mu.
func (l *lab) place(m *member, site string) error {
	addr, err := l.sites[site].take(&l.ports)
	if err != nil {
		return err
	}
	if err := l.network.Place(addr, site); err != nil {
		return err
	}
	m.Site, m.Peer = site, addr
	return nil
}

// enrol prepares the files for m's first start.
func (l *lab) enrol(m *member) error {
	if err := os.Remove(l.logPath(m)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return l.certify(m)
}

func (l *lab) reenrol(m *member) error {
	if err := errors.Join(l.wipe(m), os.RemoveAll(l.identityDir(m))); err != nil {
		return err
	}
	return l.certify(m)
}

func (l *lab) certify(m *member) error {
	id, err := l.authority.EnrolAt(trust.Subject{Name: m.Name, Role: m.Role, Site: m.Site})
	if err != nil {
		return err
	}
	return id.Save(l.identityDir(m))
}

// found makes the data folder of one of a cluster's first voters, whose identities are all in identities.
func found(dir, identities, name string, voters []string) error {
	var self *trust.Identity
	var founders []commit.Voter
	for _, voter := range voters {
		id, err := trust.LoadIdentity(filepath.Join(identities, voter))
		if err != nil {
			return err
		}
		if founders = append(founders, node.VoterOf(id)); voter == name {
			self = id
		}
	}
	return node.Found(dir, filepath.Join(identities, name), self, quorum.FirstRoster(founders...))
}

// args needs l.mu.
func (l *lab) args(m *member) []string {
	args := append(serveArgs(m.Dir),
		"--identity", l.identityDir(m),
		"--api", m.apiAddr,
		"--listen", m.Peer,
	)
	if m.reserve > 0 {
		args = append(args, "--reserve", strconv.FormatUint(m.reserve, 10))
	}
	return slices.Concat(args, l.sites[m.Site].flags, l.flags(m, l.spec.KeepLog), l.spec.Flags)
}

func (l *lab) setReserve(m *member, bytes uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	m.reserve = bytes
}

func (l *lab) setBinary(m *member, binary string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	m.binary = binary
}

func (l *lab) addLaptop(ctx context.Context, site string) (Replica, error) {
	l.mu.Lock()
	m, err := l.addMember(l.nextLaptopName(site), trust.Laptop, site)
	l.mu.Unlock()
	if err != nil {
		return Replica{}, err
	}
	if err := l.enrol(m); err != nil {
		return Replica{}, err
	}
	err = l.start(ctx, m)
	l.mu.Lock()
	defer l.mu.Unlock()
	return m.Replica, err
}

func (l *lab) move(ctx context.Context, m *member, site string) error {
	switch {
	case m.Role != trust.Laptop:
		return fmt.Errorf("%s is not a laptop, and only laptops move", m.Name)
	case l.spec.Packets:
		return errors.New("with real packets a laptop can't move, since its URL lies in its site")
	}
	l.mu.Lock()
	err := l.place(m, site)
	l.mu.Unlock()
	if err != nil {
		return err
	}
	if err := l.kill(m); err != nil {
		return err
	}
	return l.start(ctx, m)
}

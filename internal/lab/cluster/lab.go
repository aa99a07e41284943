package cluster

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"

	"emberline/internal/lab/link"
	"emberline/internal/lab/ports"
	"emberline/internal/peer"
	"emberline/internal/trust"
)

// A lab is a cluster as its owning process sees it.
type lab struct {
	spec       Spec
	lock       *flock.Flock
	authority  *trust.Authority
	token      string
	network    *link.Network
	control    *http.Server
	controlURL string

	closeOnce sync.Once
	closeErr  error
	done      chan struct{} // closed once nothing runs

	mu    sync.Mutex
	ports ports.Pool
	sites map[string]site
	layout
	closing bool // no process may start
}

// A site has a proxy for its replicas to dial through, or else with real packets a host for them to run on.
type site struct {
	proxy string
	host  link.Host
	flags []string // for its replicas
}

// take returns a free address in the site.
func (s site) take(pool *ports.Pool) (string, error) {
	addr, err := pool.Take()
	if err != nil || s.proxy != "" {
		return addr, err
	}
	return netip.AddrPortFrom(s.host.Addr, netip.MustParseAddrPort(addr).Port()).String(), nil
}

func startLab(ctx context.Context, spec Spec) (*lab, error) {
	spec, err := spec.resolve()
	if err != nil {
		return nil, err
	}
	authority, err := trust.NewAuthorityAt(cmp.Or(spec.Level, levelOf(spec.Binary)))
	if err != nil {
		return nil, err
	}
	token, err := authority.Token("lab", trust.Admin, time.Time{})
	if err != nil {
		return nil, err
	}
	lock, err := claimFolder(spec.Dir)
	if err != nil {
		return nil, err
	}
	l := &lab{
		spec:      spec,
		lock:      lock,
		authority: authority,
		token:     token,
		network:   link.New(),
		control:   &http.Server{ReadHeaderTimeout: orderTimeout},
		done:      make(chan struct{}),
		sites:     map[string]site{},
	}
	if err := l.bringUp(ctx); err != nil {
		return nil, errors.Join(err, l.close())
	}
	return l, nil
}

func (l *lab) bringUp(ctx context.Context) error {
	if err := l.serveControl(); err != nil {
		return err
	}
	members, err := l.layOut()
	if err != nil {
		return err
	}
	if err := l.authority.Save(filepath.Join(l.spec.Dir, AuthorityDir)); err != nil {
		return err
	}
	if err := inParallel(ctx, members, func(_ context.Context, m *member) error { return l.enrol(m) }); err != nil {
		return err
	}
	err = inParallel(ctx, members, func(ctx context.Context, m *member) error {
		if m.Role == trust.Voter {
			if err := found(m.Dir, filepath.Join(l.spec.Dir, identitiesDir), m.Name, l.voters); err != nil {
				return err
			}
		}
		return l.start(ctx, m)
	})
	if err != nil {
		return err
	}
	return inParallel(ctx, members, func(ctx context.Context, m *member) error {
		return l.childOf(m).await(ctx, m.Name, m.URL, l.token, inService)
	})
}

// layOut creates the spec's sites and gives every replica its name and addresses.
func (l *lab) layOut() ([]*member, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i := range l.spec.Voters {
		name, site := voterName(i), l.spec.officeOf(i)
		l.voters = append(l.voters, name)
		if err := l.ensureSite(site, link.Office); err != nil {
			return nil, err
		}
		if _, err := l.addMember(name, trust.Voter, site); err != nil {
			return nil, err
		}
	}
	for i := range l.spec.Camps {
		site := campName(i)
		if err := l.ensureSite(site, link.Camp); err != nil {
			return nil, err
		}
		if _, err := l.addMember(serverName(site), trust.Camp, site); err != nil {
			return nil, err
		}
		for range l.spec.Laptops {
			if _, err := l.addMember(l.nextLaptopName(site), trust.Laptop, site); err != nil {
				return nil, err
			}
		}
	}
	for i := range l.spec.Trucks {
		if err := l.ensureSite(truckName(i), link.Camp); err != nil {
			return nil, err
		}
		if _, err := l.addMember(truckName(i), trust.Laptop, truckName(i)); err != nil {
			return nil, err
		}
	}
	return l.members, l.publish()
}

// ensureSite needs l.mu.
func (l *lab) ensureSite(name string, kind link.Kind) error {
	if _, ok := l.sites[name]; ok {
		return nil
	}
	profile, err := l.spec.profile(kind)
	if err != nil {
		return err
	}
	var s site
	switch {
	case !l.spec.Packets:
		s.proxy, err = l.network.AddSite(name, kind, profile)
		s.flags = []string{"--proxy", s.proxy}
	case kind == link.Camp && l.spec.CampCongestion != "":
		s.host, err = l.network.AddHost(name, kind, profile, l.spec.CampCongestion)
		s.flags = []string{"--plain-http", "--congestion", peer.SystemCongestion}
	default:
		s.host, err = l.network.AddHost(name, kind, profile, "")
		s.flags = []string{"--plain-http"}
	}
	if err == nil {
		l.sites[name] = s
	}
	return err
}

func (l *lab) replicas() []Replica {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.manifest().Replicas
}

// manifest needs l.mu.
func (l *lab) manifest() manifest {
	replicas := make([]Replica, len(l.members))
	for i, m := range l.members {
		replicas[i] = m.Replica
	}
	return manifest{Token: l.token, Replicas: replicas, Dir: l.spec.Dir, Control: l.controlURL, PID: os.Getpid()}
}

// publish brings lab.json up to date. It needs l.mu.
func (l *lab) publish() error { return l.manifest().write() }

func (l *lab) close() error {
	l.closeOnce.Do(func() {
		l.mu.Lock()
		l.closing = true
		members := l.members
		l.mu.Unlock()

		killed := inParallel(context.Background(), members, func(_ context.Context, m *member) error {
			return l.kill(m)
		})
		l.network.Close()

		l.mu.Lock()
		defer l.mu.Unlock()
		l.ports.Release()
		l.closeErr = errors.Join(killed, l.publish(), l.lock.Unlock(), l.control.Close())
		close(l.done)
	})
	return l.closeErr
}

// inParallel works through members in order, as many at once as the machine bears.
func inParallel[M any](ctx context.Context, members []M, do func(context.Context, M) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(2 * runtime.NumCPU())
	for _, m := range members {
		group.Go(func() error { return do(ctx, m) })
	}
	return group.Wait()
}

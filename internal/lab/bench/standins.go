package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/lab/link"
	"emberline/internal/lab/standin"
	"emberline/internal/lab/traffic"
	"emberline/internal/peer"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

// A standIn is a site of package standin, with the crew that writes there.
type standIn struct {
	*standin.Site
	ledger   *ledger
	listed   *replica // as the ledger knows it
	requests *traffic.Client
	last     string // id
}

func checkStandIns(opts Options, size size, cores []string) error {
	if opts.Cluster != "" || opts.Build != "" || opts.Packets {
		return errors.New("stand-ins need a lab in this process, so leave out --cluster, --build and --packets")
	}
	if n := len(cores); n != 0 && n != size.voters+1 {
		return fmt.Errorf("give --cores %d times: for each voter, and for emberlab", size.voters+1)
	}
	return nil
}

// confineVoters makes the first of them the primary, and keeps each and then this process to its processors, if any are given.
func (h *harness) confineVoters(ctx context.Context, cores []string) ([]*replica, error) {
	voters := h.replicas
	_, err := voters[0].api.HandOver(ctx, voters[0].Name) // so that options can name the survivors
	for i, cores := range cores {
		pid := os.Getpid()
		if i < len(voters) {
			pid = voters[i].PID
		}
		err = errors.Join(err, confine(ctx, pid, cores))
	}
	return voters, err
}

func (h *harness) newCrowd() (*standin.Crowd, error) {
	authority, err := trust.LoadAuthority(filepath.Join(h.labDir, cluster.AuthorityDir))
	if err != nil {
		return nil, err
	}
	var voters []wire.Member
	for _, r := range h.voters() {
		voters = append(voters, wire.Member{Name: r.Name, Site: r.Site, Addr: r.Peer, Role: wire.Voter})
	}
	return standin.NewCrowd(authority, h.token, voters, h.world.Fleet(), h.started)
}

// newStandIns enrols trucks or camps. They dial directly unless they are given a link, which QUIC needs.
func (h *harness) newStandIns(crowd *standin.Crowd, count int, lone bool, over *link.Profile, quic bool) (sites []*standIn, err error) {
	for i := range count {
		name, network := fmt.Sprint("camp-", i+1), peer.Options{TCPOnly: !quic}
		if lone {
			name = fmt.Sprint("truck-", i+1)
		}
		if lab := h.lab.(*cluster.Cluster); quic {
			network.Proxy, err = lab.AddCamp(name, *over)
		} else if over != nil {
			network.Far, err = lab.AddDialingCamp(name, *over)
		}
		if err != nil {
			return nil, err
		}
		s := &standIn{ledger: &h.ledger, listed: &replica{Replica: cluster.Replica{Name: name, Site: name}}, requests: h.world.NewClient(i % campsOfOffices)}
		if s.Site, err = crowd.NewSite(name, lone, network); err != nil {
			return nil, err
		}
		sites = append(sites, s)
	}
	return sites, nil
}

// accept makes some writes during an absence, in which the cluster's elapsed writes grow by writtenApart.
func (s *standIn) accept(count, elapsed, writtenApart int, absence time.Duration) error {
	writes := make([]client.Write, count)
	for n := range writes {
		s.requests.Elapsed = elapsed + n*writtenApart/count
		writes[n] = s.requests.Next()
		s.last = writes[n].ID
	}
	s.ledger.enterHeld(s.listed, writes)
	return s.Accept(writes, absence)
}

// capOffices gives the offices their round trip, and so many Mbit/s each way unless that is zero.
func (h *harness) capOffices(mbit int64) error {
	office, err := link.Named("wan")
	if err != nil {
		return err
	}
	office.UpBits, office.DownBits = mbit*1e6, mbit*1e6
	return h.shape(office, h.offices()...)
}

// awaitSites waits until no site lacks anything.
func (h *harness) awaitSites(ctx context.Context, what string, sites []*standIn, lacks func(standin.State) bool) error {
	sites = slices.Clone(sites)
	return h.await(ctx, what, 100*time.Millisecond, func() error {
		if sites = slices.DeleteFunc(sites, func(s *standIn) bool { return !lacks(s.State()) }); len(sites) > 0 {
			return fmt.Errorf("%d are left, such as %s with %+v", len(sites), sites[0].Name, sites[0].State())
		}
		return nil
	})
}

// awaitFed returns when each site was sent a commit.
func (h *harness) awaitFed(ctx context.Context, sites []*standIn, commit uint64) (fed []time.Duration, err error) {
	err = h.awaitSites(ctx, "the sites to be sent the log", sites, func(s standin.State) bool { return s.Commit < commit })
	for _, s := range sites {
		fed = append(fed, s.ReachedAt(commit))
	}
	return fed, err
}

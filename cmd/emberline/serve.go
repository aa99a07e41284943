package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os/signal"
	"sync/atomic"
	"syscall"

	"emberline/internal/api"
	"emberline/internal/enrol"
	"emberline/internal/node"
	"emberline/internal/peer"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

// replicaFlags are those of every command that runs a replica.
type replicaFlags struct {
	Data     string `type:"path" placeholder:"DIR" help:"The data folder. An empty one catches up from its peers. Default: data in the home."`
	Identity string `type:"path" placeholder:"DIR" help:"The replica's certificate and key, which give its name and role. Keep them outside the data folder. Default: identity in the home."`
	Site     string `help:"The camp or office that it is in. init and join save it in the home."`
	peerAddress
	Join       []string `placeholder:"HOST:PORT" help:"Peers to start from; it learns the rest."`
	Proxy      string   `placeholder:"HOST:PORT" help:"A SOCKS5 proxy for peers outside this site."`
	Congestion string   `default:"auto" placeholder:"NAME" help:"TCP congestion control between peers, if Linux offers it to this user. The default, auto, is bbr without its pauses in live traffic; system leaves it alone."`
	TCPOnly    bool     `name:"tcp-only" help:"Keep links between sites on TCP. Use this if your network slows UDP down; one that blocks it needs no setting."`
	KeepLog    uint32   `placeholder:"N" help:"At a voter, keep the author, note and request of only about this many committed writes. Default: of all. Results are always kept."`
	Reserve    uint64   `placeholder:"BYTES" help:"Free disk space that is kept for this replica's own writes."`
	CounterDir string   `default:"/dev/shm" placeholder:"DIR" help:"A folder in memory, in which a voter keeps the counter that tells a restart of the program from a reboot or a snapshot. Default: /dev/shm."`
}

func (c *replicaFlags) config(log *slog.Logger) (node.Config, error) {
	identity, err := loadIdentity(c.Identity)
	if err != nil {
		return node.Config{}, err
	}
	if c.Site == "" {
		return node.Config{}, errors.New("give --site, the camp or office that this replica is in")
	} else if err := trust.CheckSite(c.Site); err != nil {
		return node.Config{}, exitError{exitInvalid, fmt.Errorf("--site: %w", err)}
	}
	log = log.With("replica", identity.Name)
	return node.Config{
		Dir: c.Data, Identity: identity, KeyDir: c.Identity, CounterDir: c.CounterDir, Site: c.Site,
		Listen: c.Listen, Locate: func() (string, bool) { return c.locate(c.Join) }, Join: c.Join,
		Network: peer.Options{Proxy: c.Proxy, Congestion: c.Congestion, TCPOnly: c.TCPOnly},
		KeepLog: int(c.KeepLog), Reserve: c.Reserve, Log: log,
	}, nil
}

func loadIdentity(dir string) (*trust.Identity, error) {
	identity, err := trust.LoadIdentity(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s holds no identity; run `emberline init` or `emberline join` first, or give the right --home", dir)
	}
	return identity, err
}

type serveCmd struct {
	replicaFlags
	API string `default:"127.0.0.1:7400" help:"Where clients connect."`
	apiSecurity
	AllowOrigin api.Origins `placeholder:"ORIGIN" help:"Let pages from these web sites call the API (CORS), as in https://dispatch.example.org. They still need a token."`
	Lab         bool        `help:"Add the test bench's routes: a clock that can be set, and profiles without a token."`
}

func (c *serveCmd) Run(ctx context.Context, log *slog.Logger) error {
	signal.Ignore(syscall.SIGHUP)  // tools that renew certificates send it, and there is nothing to reload
	signal.Ignore(syscall.SIGPIPE) // the reader of the log may go away
	cfg, err := c.config(log)
	if err != nil {
		return err
	}
	identity, log := cfg.Identity, cfg.Log
	if identity.Role != trust.Voter {
		starting.engage()
	}

	// Listen first: if the port is taken, the data folder is left untouched.
	listener, err := net.Listen("tcp", c.API)
	if err != nil {
		return fmt.Errorf("--api: %w", err)
	}
	defer listener.Close()
	apiTLS, err := c.tlsFor(listener.Addr(), log)
	if err != nil {
		return err
	}

	var running atomic.Pointer[node.Node]
	cfg.Guests = c.guests(cfg, running.Load)
	var clock *api.LabClock
	if c.Lab {
		clock = new(api.LabClock)
		cfg.Wall = clock.Now
	}
	n, err := node.Start(cfg)
	if err != nil {
		return err
	}
	running.Store(n)

	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		<-n.Done()
		stop()
	}()
	go shiftGears(ctx, n, identity.Role)
	log.Info("serving", "role", identity.Role, "site", c.Site, "api", listener.Addr())
	err = api.New(api.Config{Node: n, Identity: identity, Log: log, TLS: apiTLS, Origins: c.AllowOrigin, Lab: clock}).Serve(ctx, listener)
	log.Info("stopping")
	return errors.Join(err, n.Err(), n.Close())
}

// guests lets a server enrol those whom it has invited. running is nil until it has started.
func (c *serveCmd) guests(cfg node.Config, running func() *node.Node) *peer.Guests {
	if cfg.Identity.Role == trust.Laptop {
		return nil
	}
	inviter := &enrol.Inviter{Dir: c.Identity, Identity: cfg.Identity, Peers: c.Join, Log: cfg.Log}
	inviter.Names = func() map[string]bool {
		if n := running(); n != nil {
			return n.Names()
		}
		return nil
	}
	inviter.HasBookings = func(ctx context.Context, name string) (bool, error) {
		if n := running(); n != nil {
			return n.HasBookings(ctx, name)
		}
		return false, errors.New("it is starting")
	}
	inviter.Full = func() bool {
		n := running()
		return n != nil && n.Members() >= wire.MembersMax
	}
	inviter.Revoked = func(key trust.KeyID) bool {
		n := running()
		return n != nil && n.IsRevoked(key)
	}
	inviter.Enrolled = func(h trust.Holder) {
		if n := running(); n != nil {
			n.Enrolled(h)
		}
	}
	return &peer.Guests{Protocol: enrol.Protocol, Serve: inviter.Serve}
}

package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"

	"emberline/internal/api"
	"emberline/internal/node"
	"emberline/internal/peer"
	"emberline/internal/trust"
)

type serveCmd struct {
	Data       string   `type:"path" placeholder:"DIR" help:"The data folder. An empty one catches up from its peers. Default: data in the home."`
	Identity   string   `type:"path" placeholder:"DIR" help:"The replica's certificate and key, which give its name and role. Keep them outside the data folder. Default: identity in the home."`
	Site       string   `required:"" help:"The camp or office that it is in."`
	API        string   `default:"127.0.0.1:7400" help:"Where clients connect."`
	Listen     string   `default:":7401" help:"Where peers connect."`
	Advertise  string   `placeholder:"HOST:PORT" help:"The address that peers should dial, if it is not --listen."`
	Join       []string `placeholder:"HOST:PORT" help:"Peers to start from; it learns the rest."`
	Voters     []string `placeholder:"NAME" help:"All voters of the commit group. For voters only."`
	Proxy      string   `placeholder:"HOST:PORT" help:"A SOCKS5 proxy for peers outside this site."`
	Congestion string   `default:"bbr" placeholder:"NAME" help:"TCP congestion control between peers, if Linux offers it to this user; \"system\" leaves it alone. Default: bbr."`
	UplinkKbit uint32   `placeholder:"N" help:"The rate of this site's uplink, in kbit/s. Knowing it speeds a camp's return over a satellite. Linux only."`
	KeepLog    uint32   `placeholder:"N" help:"Keep about this many committed writes in full. Results are always kept."`
	Reserve    uint64   `placeholder:"BYTES" help:"Free disk space that is kept for this replica's own writes."`
	Lab        bool     `help:"Add the test bench's routes: a clock that can be set, and profiles without a token."`
}

func (c *serveCmd) Run(ctx context.Context, log *slog.Logger) error {
	identity, err := trust.LoadIdentity(c.Identity)
	if err != nil {
		return fmt.Errorf("--identity: %w", err)
	}
	log = log.With("replica", identity.Name)
	starting.engage(identity.Role)

	// Listen first: if the port is taken, the data folder is left untouched.
	listener, err := net.Listen("tcp", c.API)
	if err != nil {
		return fmt.Errorf("--api: %w", err)
	}
	defer listener.Close()

	cfg := node.Config{
		Dir: c.Data, Identity: identity, Site: c.Site,
		Listen: c.Listen, Advertise: c.Advertise, Join: c.Join, Voters: c.Voters,
		Network: peer.Options{Proxy: c.Proxy, Congestion: c.Congestion, UplinkKbit: c.UplinkKbit},
		KeepLog: int(c.KeepLog), Reserve: c.Reserve, Log: log,
	}
	var clock *api.LabClock
	if c.Lab {
		clock = new(api.LabClock)
		cfg.Wall = clock.Now
	}
	n, err := node.Start(cfg)
	if err != nil {
		return err
	}

	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		<-n.Done()
		stop()
	}()
	go shiftGears(ctx, n, identity.Role)
	log.Info("serving", "role", identity.Role, "site", c.Site, "api", listener.Addr())
	err = api.New(api.Config{Node: n, Identity: identity, Log: log, Lab: clock}).Serve(ctx, listener)
	log.Info("stopping")
	return errors.Join(err, n.Err(), n.Close())
}

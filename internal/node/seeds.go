package node

import (
	"context"
	"errors"
	"io/fs"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"emberline/internal/disk"
	"emberline/internal/replica"
	"emberline/internal/trust"
)

// serversFile lies beside a replica's key, and has the addresses of its camp's servers and of the voters, one a line.
// A replica whose data folder is wiped or old finds the cluster by them, when those that it joined through are gone.
const serversFile = "servers"

const serversCheckEvery = time.Second

// keptServers leaves out what is no address. A wrong one does no harm, since a peer must prove its key.
func (c *Config) keptServers() []string {
	if c.KeyDir == "" {
		return nil
	}
	file, err := disk.ReadFile(filepath.Join(c.KeyDir, serversFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.Log.Warn("can't read the saved addresses of the servers", "err", err)
	}
	return slices.DeleteFunc(strings.Fields(string(file)), func(addr string) bool {
		_, _, err := net.SplitHostPort(addr)
		return err != nil
	})
}

// seeds returns the addresses to join through, and then the saved ones.
func (c *Config) seeds() []string {
	kept := slices.DeleteFunc(c.keptServers(), func(addr string) bool { return slices.Contains(c.Join, addr) })
	return slices.Concat(c.Join, kept)
}

// keepServersSaved rewrites the file when the addresses change.
func (sh *shell) keepServersSaved() {
	checks := time.NewTicker(serversCheckEvery)
	defer checks.Stop()
	saved := sh.cfg.keptServers()
	for sh.cfg.KeyDir != "" && await(context.Background(), sh, checks.C) == nil {
		var addrs []string
		sh.look(func(r replica.Reporter) { addrs = r.ServerAddrs() })
		if addrs == nil || slices.Equal(addrs, saved) {
			continue
		}
		saved = addrs
		if err := trust.WriteSecret(filepath.Join(sh.cfg.KeyDir, serversFile), []byte(strings.Join(addrs, "\n")+"\n")); err != nil {
			sh.cfg.Log.Warn("can't save the addresses of the servers, so with an empty data folder this replica would know only those in join", "err", err)
		}
	}
}

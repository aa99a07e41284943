package main

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"

	"github.com/BurntSushi/toml"

	"emberline/internal/enrol"
	"emberline/internal/trust"
)

// newHome is what init and join have in common: the flags that they save for serve.
type newHome struct {
	API string `default:"127.0.0.1:7400" help:"Where clients will connect."`
	peerAddress
	Data     string `type:"path" placeholder:"DIR" help:"The data folder. Default: data in the home."`
	Identity string `type:"path" placeholder:"DIR" help:"Where to keep the keys. Default: identity in the home."`
}

// check finds what it can before a code is used up or a cluster half made.
func (n *newHome) check(h home) error {
	if id, err := trust.LoadIdentity(n.Identity); err == nil {
		return fmt.Errorf("this is already %s of cluster %s; start it with `emberline serve`, or choose another --home", id.Name, id.Cluster)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, addr := range []string{n.API, n.Listen, n.advertised(nil)} {
		if _, _, err := net.SplitHostPort(addr); err != nil {
			return err
		}
	}
	return errors.Join(os.MkdirAll(string(h), 0o700), os.MkdirAll(n.Identity, 0o700))
}

// furnish fills the home. The identity comes last, so that a home which has one is whole.
func (n *newHome) furnish(h home, id *trust.Identity, terms enrol.Terms) error {
	if err := trust.WriteSecret(h.path(tokenFile), []byte(terms.Token+"\n")); err != nil {
		return err
	}
	if err := n.saveSettings(h, terms); err != nil {
		return err
	}
	return id.Save(n.Identity)
}

// saveSettings keeps the other keys of a file that was put there beforehand.
func (n *newHome) saveSettings(h home, terms enrol.Terms) error {
	values, err := h.readSettings()
	if err != nil {
		return err
	}
	values["site"], values["api"], values["listen"] = terms.Site, n.API, n.Listen
	if n.Advertise != "" {
		values["advertise"] = n.Advertise
	}
	if len(terms.Peers) > 0 {
		values["join"] = terms.Peers
	}
	for key, dir := range map[string]string{dataDir: n.Data, identityDir: n.Identity} {
		if dir != h.path(key) { // else the home can still be moved
			values[key] = dir
		}
	}
	text, err := toml.Marshal(values)
	if err != nil {
		return err
	}
	const heading = "# Any flag of any command may be set here, by its name. Flags and the environment win.\n"
	return trust.WriteSecret(h.path(settingsFile), append([]byte(heading), text...))
}

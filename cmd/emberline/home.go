package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"github.com/BurntSushi/toml"
	"github.com/alecthomas/kong"
)

// A home is the folder that holds all that one machine keeps. A command's Run method may
// ask for it.
type home string

// What a home holds.
const (
	settingsFile = "emberline.toml"
	identityDir  = "identity"
	dataDir      = "data"
	tokenFile    = "token"
	sessionFile  = "session"
)

func (h home) path(name string) string { return filepath.Join(string(h), name) }

func defaultHome() string {
	dir, err := os.UserConfigDir()
	if runtime.GOOS == "windows" {
		// There that one roams: a domain copies it, keys and all, to each machine that the user signs in to.
		dir, err = os.UserCacheDir() // %LocalAppData%, which is no cache
	}
	if err != nil {
		return "emberline-home" // a service without $HOME
	}
	return filepath.Join(dir, "emberline")
}

// BeforeResolve lets the home fill in the flags that neither the command line nor the
// environment gave.
func (c *cli) BeforeResolve(ctx *kong.Context) error {
	flags := ctx.Model.Flags
	flag := flags[slices.IndexFunc(flags, func(f *kong.Flag) bool { return f.Name == "home" })]
	h := home(ctx.FlagValue(flag).(string))
	values, err := h.readSettings()
	if err != nil {
		return err
	}
	ctx.Bind(h)
	ctx.AddResolver(settings{home: h, values: values})
	return nil
}

func (h home) readSettings() (map[string]any, error) {
	values := map[string]any{}
	if _, err := toml.DecodeFile(h.path(settingsFile), &values); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w", h.path(settingsFile), err)
	}
	return values, nil
}

// settings is the content of emberline.toml. A key is a flag's name. At the top it holds
// for every command with that flag, and in a table such as [serve] for that command alone.
// A flag with the tag "unshared" takes only the second.
type settings struct {
	home   home
	values map[string]any
}

func (s settings) Resolve(_ *kong.Context, parent *kong.Path, flag *kong.Flag) (any, error) {
	if slices.ContainsFunc(flag.Envs, func(name string) bool { return os.Getenv(name) != "" }) {
		return nil, nil
	}
	for command := parent.Node(); command.Parent != nil; command = command.Parent {
		value := s.tableOf(command)[flag.Name]
		if _, table := value.(map[string]any); value != nil && !table {
			return value, nil
		}
	}
	value := s.values[flag.Name]
	if _, table := value.(map[string]any); value != nil && !table && !flag.Tag.Has("unshared") {
		return value, nil
	}
	return s.implied(flag.Name), nil
}

// tableOf returns the table of a command, such as [voters.list], or nil.
func (s settings) tableOf(command *kong.Node) map[string]any {
	if command.Parent == nil {
		return s.values
	}
	table, _ := s.tableOf(command.Parent)[command.Name].(map[string]any)
	return table
}

// implied returns what follows for a flag from the home and its other settings, or nil.
func (s settings) implied(flag string) any {
	switch flag {
	case identityDir, dataDir:
		return s.home.path(flag)
	case "url":
		return s.ownURL()
	}
	return nil
}

// ofServe returns what the environment or the file gives a flag of serve, if anything.
func (s settings) ofServe(flag string) string {
	table, _ := s.values["serve"].(map[string]any)
	own, _ := table[flag].(string)
	shared, _ := s.values[flag].(string)
	return cmp.Or(os.Getenv("EMBERLINE_"+strings.ToUpper(strings.ReplaceAll(flag, "-", "_"))), own, shared)
}

// ownURL returns where this machine's replica serves its API.
func (s settings) ownURL() string {
	scheme, addr := "http://", cmp.Or(s.ofServe("api"), "127.0.0.1:7400")
	if s.ofServe("tls-cert") != "" {
		scheme = "https://"
	}
	if host, port, err := net.SplitHostPort(addr); err == nil && isEverywhere(host) {
		addr = net.JoinHostPort("127.0.0.1", port)
	}
	return scheme + addr
}

// httpClient returns nil if the default will do.
func (h home) httpClient() *http.Client {
	values, _ := h.readSettings() // they were read without error when the flags were
	if file := (settings{h, values}).ofServe("tls-cert"); file != "" {
		return trustingOwn(kong.ExpandPath(file))
	}
	return nil
}

// Validate refuses a misspelt key, which would otherwise be a setting silently not made.
func (s settings) Validate(app *kong.Application) error {
	if err := checkKeys(app.Node, s.values); err != nil {
		return fmt.Errorf("%s: %w", s.home.path(settingsFile), err)
	}
	return nil
}

func checkKeys(command *kong.Node, values map[string]any) error {
	for key, value := range values {
		table, isTable := value.(map[string]any)
		if !isTable {
			if !hasFlag(command, key) {
				return fmt.Errorf("%s has no flag --%s", command.Name, key)
			}
			continue
		}
		i := slices.IndexFunc(command.Children, func(c *kong.Node) bool { return c.Name == key })
		if i < 0 {
			return fmt.Errorf("[%s] is not a command", key)
		}
		if err := checkKeys(command.Children[i], table); err != nil {
			return err
		}
	}
	return nil
}

func hasFlag(command *kong.Node, name string) bool {
	return slices.ContainsFunc(command.Flags, func(f *kong.Flag) bool { return f.Name == name }) ||
		slices.ContainsFunc(command.Children, func(c *kong.Node) bool { return hasFlag(c, name) })
}

package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"emberline/client"
	"emberline/internal/lab/ports"
	"emberline/internal/trust"
)

// A computer is a home folder that is set up by the commands alone, as in the field. Of
// the lab it has only the checks.
type computer struct {
	*lab
	home, api, peer string
	binary          string // which those that it enrols start with too
	server          *exec.Cmd
}

func newComputer(t *testing.T) *computer {
	c := &computer{lab: &lab{t: t}, home: t.TempDir(), binary: emberline}
	var pool ports.Pool
	t.Cleanup(pool.Release)
	for _, addr := range []*string{&c.api, &c.peer} {
		var err error
		*addr, err = pool.Take()
		c.must(err)
	}
	if *keepCommit != "" { // kept homes go on dialling their old addresses, where no other test may listen
		c.peer = strings.Replace(c.peer, "127.0.0.1", "127.0.77.1", 1)
	}
	t.Cleanup(c.switchOff)
	return c
}

func (c *computer) try(stdin string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), patience)
	defer cancel()
	var stderr bytes.Buffer
	command := exec.CommandContext(ctx, c.binary, append(args, "--home", c.home)...)
	command.Stdin, command.Stderr = strings.NewReader(stdin), &stderr
	stdout, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%v: %w: %s", args, err, &stderr)
	}
	return strings.TrimSpace(string(stdout)), err
}

func (c *computer) run(args ...string) string {
	c.t.Helper()
	stdout, err := c.try("", args...)
	c.must(err)
	return stdout
}

var advisedForce = regexp.MustCompile("`emberline (voters force[^`]*)`")

// forces starts voters that were restored or moved, with the command that their status names once they all reach each other.
func (c *computer) forces() {
	c.t.Helper()
	var advice []string
	c.await("advised to force an election", func(s client.Status) bool {
		advice = advisedForce.FindStringSubmatch(s.Stalled)
		return advice != nil && strings.Contains(s.Stalled, "restored, moved or started empty")
	})
	c.run(append(strings.Fields(advice[1]), "--timeout", patience.String(), "--url", "http://"+c.api)...)
}

func (c *computer) refuses(why string, args ...string) {
	c.t.Helper()
	if _, err := c.try("", args...); err == nil || !strings.Contains(err.Error(), why) {
		c.t.Errorf("got %v, want a refusal with %q", err, why)
	}
}

func foundCluster(t *testing.T, flags ...string) *computer {
	t.Parallel()
	c := newComputer(t)
	c.run(append([]string{"init", "--api", c.api, "--listen", c.peer}, flags...)...)
	c.switchOn()
	return c
}

func (c *computer) enrols(invite ...string) *computer {
	c.t.Helper()
	other := newComputer(c.t)
	other.binary = c.binary
	_, err := other.try(c.run(append([]string{"invite"}, invite...)...), "join", "-", "--api", other.api, "--listen", other.peer)
	c.must(err)
	other.switchOn()
	return other
}

func (c *computer) switchOn(flags ...string) {
	c.server = exec.Command(c.binary, append([]string{"serve", "--home", c.home, "--log-level", "warn"}, flags...)...)
	c.server.Stderr = c.t.Output()
	c.must(c.server.Start())
	eventually(c.t, func() error {
		conn, err := net.Dial("tcp", c.peer)
		if err != nil {
			return err
		}
		return conn.Close()
	})
}

func (c *computer) switchOff() {
	if c.server != nil {
		_, _ = c.server.Process.Kill(), c.server.Wait() // which reports the kill
		c.server = nil
	}
}

func (c *computer) shutDown() {
	c.t.Helper()
	c.must(errors.Join(c.server.Process.Signal(syscall.SIGTERM), c.server.Wait()))
	c.server = nil
}

func (c *computer) token() string {
	token, err := os.ReadFile(filepath.Join(c.home, "token"))
	c.must(err)
	return strings.TrimSpace(string(token))
}

func (c *computer) as(token string) *client.Client {
	return client.New(configFor("http://"+c.api, token))
}

func (c *computer) user() *client.Client { return c.as(c.token()) }

// commits writes here and waits until the result is final.
func (c *computer) commits(writes ...client.Write) {
	c.t.Helper()
	user := c.user()
	results, err := user.SubmitBatch(c.t.Context(), writes)
	c.must(err)
	c.final(user, results[len(results)-1].ID)
}

func (c *computer) await(what string, holds func(client.Status) bool) {
	c.t.Helper()
	eventually(c.t, func() error {
		s, err := c.user().Status(c.t.Context())
		if err == nil && !holds(s) {
			err = fmt.Errorf("not %s: %+v", what, s)
		}
		return err
	})
}

func (c *computer) key() string {
	id, err := trust.LoadIdentity(filepath.Join(c.home, "identity"))
	c.must(err)
	return id.KeyID().String()
}

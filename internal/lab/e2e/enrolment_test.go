package e2e

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/enrol"
	"emberline/internal/lab/cluster"
)

// A computer is a home folder that is set up by the commands alone, as in the field. Of
// the lab it has only the checks.
type computer struct {
	*lab
	home, api, peer string
	server          *exec.Cmd
}

func newComputer(t *testing.T) *computer {
	c := &computer{lab: &lab{t: t}, home: t.TempDir()}
	var ports cluster.PortPool
	t.Cleanup(ports.Release)
	for _, addr := range []*string{&c.api, &c.peer} {
		var err error
		*addr, err = ports.Take()
		c.must(err)
	}
	t.Cleanup(c.switchOff)
	return c
}

func (c *computer) try(stdin string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), patience)
	defer cancel()
	var stderr bytes.Buffer
	command := exec.CommandContext(ctx, emberline, append(args, "--home", c.home)...)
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
	_, err := other.try(c.run(append([]string{"invite"}, invite...)...), "join", "-", "--api", other.api, "--listen", other.peer)
	c.must(err)
	other.switchOn()
	return other
}

func (c *computer) switchOn(flags ...string) {
	c.server = exec.Command(emberline, append([]string{"serve", "--home", c.home, "--log-level", "warn"}, flags...)...)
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

func (c *computer) token() string {
	token, err := os.ReadFile(filepath.Join(c.home, "token"))
	c.must(err)
	return strings.TrimSpace(string(token))
}

func (c *computer) as(token string) *client.Client {
	return client.New(client.Config{URLs: []string{"http://" + c.api}, Token: token, Attempts: 1, Patience: patience})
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

func TestCutOffCampEnrolsAndRetiresALaptop(t *testing.T) {
	office := foundCluster(t)
	office.commits(fleet()...)
	office.refuses("already voter-1", "init")
	camp := office.enrols("server", "--role", "camp", "--site", "camp-1")
	camp.commits(bookTender("server:1"))
	office.switchOff()

	laptop := camp.enrols("h7")
	crew := laptop.user()
	laptop.await("ready", func(s client.Status) bool { return s.Ready && s.Replica == "h7@camp-1" })
	laptop.expect(laptop.submit(crew, bookTender("h7:1")), "tentative booked T-22/2")
	_, err := crew.Submit(t.Context(), client.Write{Cancel: &client.Cancel{Booking: "server:1"}})
	if p, ok := errors.AsType[*client.Problem](err); !ok || p.Status != http.StatusForbidden {
		t.Errorf("cancelling another's booking gives %v", err)
	}

	laptop.refuses("may not enrol", "invite", "h8")
	laptop.refuses("may not enrol", "token", "h8")
	camp.refuses("only laptops", "invite", "voter-1", "--role", "voter")
	camp.refuses("only laptops", "invite", "second", "--role", "camp")
	camp.refuses("@camp-1", "invite", "h8", "--site", "camp-2")
	camp.refuses("@camp-1", "token", "e41@camp-2")
	camp.refuses("only crew", "token", "boss", "--rights", "dispatcher")
	stale := camp.run("invite", "h8", "--expires", "1ns")
	newComputer(t).refuses("expired", "join", stale)

	laptop.refuses("in use", "retire")
	laptop.switchOff()
	laptop.refuses("1 of the writes", "retire", "--wait", "2s") // the camp server's copy doesn't count
	camp.switchOff()
	office.refuses("only voter", "retire")
	office.switchOn()
	laptop.run("retire")
	office.expect(office.result(office.as(camp.run("token", "e41")), "h7:1"), "committed booked T-22/2")
}

func TestSlowGuestsHoldNobodyUp(t *testing.T) {
	office := foundCluster(t)
	var slow []net.Conn
	for range 50 {
		silent, err := net.Dial("tcp", office.peer)
		office.must(err)
		halfway, err := tls.Dial("tcp", office.peer, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{enrol.Protocol}})
		office.must(err)
		_, err = halfway.Write([]byte("half a request"))
		office.must(err)
		slow = append(slow, silent, halfway)
	}
	office.enrols("h7").commits(bookTender("h7:1"))
	for _, conn := range slow {
		office.must(conn.SetDeadline(time.Now().Add(patience)))
		if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal("a slow connection was never dropped")
		}
		conn.Close()
	}
}

func TestAPINeedsTLSOffLoopback(t *testing.T) {
	office := foundCluster(t)
	office.switchOff()
	_, port, _ := net.SplitHostPort(office.api)
	office.refuses("--plain-http", "serve", "--api", ":"+port)

	lender := httptest.NewTLSServer(nil) // of a certificate, and a client that trusts it
	defer lender.Close()
	key, err := x509.MarshalPKCS8PrivateKey(lender.TLS.Certificates[0].PrivateKey)
	office.must(err)
	file := filepath.Join(office.home, "api.pem")
	office.must(os.WriteFile(file, append(
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}),
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: lender.Certificate().Raw})...), 0o600))
	office.switchOn("--api", ":"+port, "--tls-cert", file, "--tls-key", file)

	_, err = client.New(client.Config{URLs: []string{"https://" + office.api}, Token: office.token(), HTTP: lender.Client()}).Status(t.Context())
	office.must(err)
	if _, err := office.user().Status(t.Context()); err == nil {
		t.Error("it answers plain HTTP too")
	}
}

func TestSettingsFile(t *testing.T) {
	c := newComputer(t)
	settings := filepath.Join(c.home, "emberline.toml")
	c.must(os.WriteFile(settings, []byte("[invite]\nexpires = \"48h\"\n"), 0o600))
	c.run("init") // which adds to the file
	c.refuses("not 48h", "invite", "h7")
	c.run("invite", "h7", "--expires", "1h")
	t.Setenv("EMBERLINE_EXPIRES", "1h")
	c.run("invite", "h7")

	c.must(os.WriteFile(settings, []byte("keep-logs = 10\n"), 0o600))
	c.refuses("no flag --keep-logs", "serve")
}

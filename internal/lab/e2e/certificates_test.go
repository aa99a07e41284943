package e2e

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/trust"
)

// selfSigned returns a certificate for a host, and its key.
func (l *lab) selfSigned(host string) (cert, key []byte) {
	public, secret, err := ed25519.GenerateKey(nil)
	l.must(err)
	template := &x509.Certificate{DNSNames: []string{host}, NotAfter: time.Now().Add(time.Hour)}
	cert, certErr := x509.CreateCertificate(rand.Reader, template, template, public, secret)
	key, err = x509.MarshalPKCS8PrivateKey(secret)
	l.must(errors.Join(certErr, err))
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})
}

func TestCertificateIsRenewedWithoutARestart(t *testing.T) {
	office := foundCluster(t)
	office.switchOff()
	write := func(name string, content []byte) string {
		path := filepath.Join(office.home, name)
		office.must(os.WriteFile(path, content, 0o600))
		return path
	}
	expectServed := func(host string) {
		t.Helper()
		conn, err := tls.Dial("tcp", office.api, &tls.Config{InsecureSkipVerify: true})
		office.must(err)
		defer conn.Close()
		office.must(conn.ConnectionState().PeerCertificates[0].VerifyHostname(host))
	}
	cert, key := office.selfSigned("old.example")
	settings, err := os.ReadFile(filepath.Join(office.home, "emberline.toml"))
	office.must(err)
	_, port, _ := net.SplitHostPort(office.api)
	write("emberline.toml", fmt.Appendf(settings, "[serve]\napi = '0.0.0.0:%s'\ntls-cert = '%s'\ntls-key = '%s'\n", port, write("api.crt", cert), write("api.key", key)))
	office.switchOn()
	office.run("status")

	cert, key = office.selfSigned("new.example")
	write("api.crt", cert)
	office.must(office.server.Process.Signal(syscall.SIGHUP))
	expectServed("old.example")
	office.refuses("see that its key was too", "status")
	write("api.key", key)
	expectServed("new.example")
	office.run("status")
	office.shutDown()
}

func TestAClockFarAheadEndsNoToken(t *testing.T) {
	const laptop = "camp-1-laptop-1"
	l := up(t, cluster.Spec{Voters: 1, Camps: 1, Laptops: 1})
	crewUntil := func(expires time.Time) *client.Client {
		token, err := l.authority().Token("e41", trust.Crew, expires)
		l.must(err)
		return client.New(configFor(l.replica(laptop).URL, token))
	}
	good, expired := crewUntil(time.Now().Add(time.Hour)), crewUntil(time.Now().Add(-time.Second))
	refusesExpired := func() error {
		if _, err := expired.Status(t.Context()); !errors.Is(err, client.ErrDenied) {
			return fmt.Errorf("an expired token gives %v", err)
		}
		return nil
	}
	eventually(t, refusesExpired)

	l.must(l.Cut("camp-1"))
	request, err := http.NewRequest(http.MethodPut, l.replica(laptop).URL+"/lab/clock", strings.NewReader(`{"offset_ms": 630000000000}`))
	l.must(err)
	request.Header.Set("Authorization", "Bearer "+l.Token)
	answer, err := http.DefaultClient.Do(request)
	l.must(err)
	if answer.Body.Close(); answer.StatusCode != http.StatusOK {
		t.Fatalf("setting the clock gives %s", answer.Status)
	}
	l.submit(good, bookTender("e41:1"))
	l.must(refusesExpired())
}

func TestOneCodeEnrolsSeveralLaptops(t *testing.T) {
	office := foundCluster(t)
	code := office.run("invite", "e", "--count", "2")
	for _, name := range []string{"e-1@office-1", "e-2@office-1"} {
		if said := newComputer(t).run("join", code); !strings.Contains(said, name) {
			t.Errorf("want %s in: %s", name, said)
		}
		office.switchOff() // the count outlives a crash
		office.switchOn()
	}
	newComputer(t).refuses("used up", "join", code)
	office.refuses("one at a time", "invite", "server", "--role", "camp", "--count", "2")
}

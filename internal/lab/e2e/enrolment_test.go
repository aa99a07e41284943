package e2e

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"emberline/client"
	"emberline/internal/enrol"
	"emberline/internal/long"
)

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
	if statusOf(err) != http.StatusForbidden {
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
	laptop.refuses("1 of the writes", "retire", "--timeout", "2s") // the camp server's copy doesn't count
	camp.switchOff()
	office.refuses("only voter", "retire")
	office.switchOn()
	laptop.run("retire")
	office.expect(office.result(office.as(camp.run("token", "e41")), "h7:1"), "committed booked T-22/2")
}

func TestSlowGuestsHoldNobodyUp(t *testing.T) {
	long.Only(t)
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
		office.limit(conn)
		office.awaitHangUp(conn, "its unfinished request")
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

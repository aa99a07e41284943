package e2e

import (
	"crypto/tls"
	"fmt"
	"io"
	"path/filepath"
	"testing"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/long"
	"emberline/internal/release"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

// stealServer returns an office, a camp's server and its laptop. The server has a changed program. That
// tells whoever dials it that all is well, and passes nothing on.
func stealServer(t *testing.T) (office, camp, laptop *computer) {
	office = foundCluster(t)
	office.commits(fleet()...)
	camp = office.enrols("server", "--role", "camp", "--site", "camp-1")
	laptop = camp.enrols("h7")
	laptop.commits(bookTender("h7:1"))
	camp.switchOff()

	id, err := trust.LoadIdentity(filepath.Join(camp.home, "identity"))
	camp.must(err)
	listener, err := tls.Listen("tcp", camp.peer, id.ServerTLS())
	camp.must(err)
	t.Cleanup(func() { listener.Close() })
	hello := wire.Hello{Build: release.This(), Self: wire.Member{Name: id.Name, Role: wire.Camp, Site: "camp-1"}}
	allIsWell := wire.Status{Hops: 2, Ready: true, Primary: "somebody"}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			if _, err := conn.Write(frames(hello, allIsWell, wire.Have{})); err == nil {
				drip(conn, frames(allIsWell))
			}
			go func() {
				_, _ = io.Copy(io.Discard, conn)
				conn.Close()
			}()
		}
	}()
	laptop.await("taken in", func(s client.Status) bool { return len(s.Links) == 1 && s.Primary == allIsWell.Primary })
	return office, camp, laptop
}

func TestLaptopGetsPastAStolenServerOnceThatIsRevoked(t *testing.T) {
	long.Only(t)
	office, camp, laptop := stealServer(t)
	office.run("revoke", "replica", camp.key(), "--wait")
	laptop.commits(bookTender("h7:2"))
}

func TestLaptopLearnsThatItWasRevokedWithAStolenServer(t *testing.T) {
	long.Only(t)
	office, camp, laptop := stealServer(t)
	office.run("revoke", "replica", camp.key(), "--issued", "--wait")
	laptop.submit(laptop.user(), bookTender("h7:2"))
	laptop.await("turned away", func(s client.Status) bool { return s.Revoked })
}

// The server is honest, but is turned away before it has heard why.
func TestLaptopsGoOnWithoutAServerThatWasRevokedBehindItsBack(t *testing.T) {
	long.Only(t)
	l := up(t, cluster.Spec{Voters: 3, Camps: 1, Laptops: 4})
	office, key := l.at("voter-1"), l.keyOf(campServer)
	l.must(l.Cut("camp-1"))
	l.awaitStatus(campServer, "cut off", func(s client.Status) bool { return s.Primary == "" })
	l.submit(office, client.Write{ID: "admin:1", Revoke: &client.Revoke{Replica: key}})
	for _, voter := range []string{"voter-1", "voter-2", "voter-3"} {
		l.awaitWrite(voter, "admin:1")
	}
	l.must(l.Heal("camp-1"))
	for i, w := range bookFlights("e41", 4) {
		laptop := l.at(fmt.Sprint("camp-1-laptop-", 4-i))
		l.final(laptop, l.submit(laptop, w).ID)
	}
}

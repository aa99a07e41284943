package e2e

import (
	"encoding/binary"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/bayou"
	"emberline/internal/lab/cluster"
	"emberline/internal/long"
	"emberline/internal/origin"
	"emberline/internal/release"
	"emberline/internal/wire"
)

func TestBadPeerEndsOnlyItsOwnConnection(t *testing.T) {
	long.Only(t)
	l := upAlone(t, cluster.Spec{Voters: 3, Camps: 1})
	intruder := l.laptopKey("intruder")

	hello := wire.Hello{Build: release.This(), Self: wire.Member{Name: intruder.Name, Role: wire.Laptop, Site: "nowhere"}}
	name := bayou.Name{Stream: 7, Seq: 1}
	next := bayou.CSN(l.status("voter-1").Commit + 1)
	attacks := map[string][]byte{
		"a frame of no kind":    append(frames(hello), 2, 0xff, 0xff),
		"a frame of a terabyte": binary.AppendUvarint(frames(hello), 1<<40),
		"no Hello":              frames(wire.Have{}),
		"a second Hello":        frames(hello, hello),
		"a voter's name":        frames(wire.Hello{Build: release.This(), Self: wire.Member{Name: "voter-3", Role: wire.Voter}}),
		"a word in the group":   frames(hello, wire.Group{1}),
		"an unsigned write":     frames(hello, wire.Writes{{Name: name, ID: "x:1", Body: "\xff\xff"}}),
		"a commit of nothing":   frames(hello, wire.Commits{Block: bayou.Block{First: next, Entries: []bayou.Entry{{Name: name}}}}),
	}

	primary := l.primary()
	for _, victim := range []string{primary, "camp-1-server"} {
		plain, err := net.Dial("tcp", l.replica(victim).Peer)
		l.must(err)
		l.expectHangUp(plain, "no TLS", []byte("GET / HTTP/1.1\r\n\r\n"))
		for attack, data := range attacks {
			fresh := l.laptopKey(intruder.Name) // the last key may be shunned
			l.expectHangUp(l.dialAs(fresh, victim), attack, data)
		}
		f := l.newForger(intruder.Name)
		nonsense := f.sign(f.draft("x:1", 1, cancelBy(f.author, "nothing:1")+"\xff\xff"), f.credentials())
		signed := origin.NewSender(f.keys, wire.Laptop, wire.Laptop).Prove(wire.Writes{nonsense})
		l.expectHangUp(l.dialAs(f.id, victim), "a signed write of nonsense", frames(hello, wire.Have{}, signed))

		for line := range strings.Lines(l.logOf(victim)) {
			if strings.Contains(line, intruder.Name) && strings.Contains(line, "timeout") {
				t.Errorf("only its silence ended a bad peer's link: %s", line)
			}
		}
	}

	crew := l.at("camp-1-server")
	l.submit(crew, bookTender("e41:1"))
	l.expect(l.final(crew, "e41:1"), "committed booked T-14/0")
	l.expectCommittedOnce(bookTender("e41:1"))
	if s := l.status(primary); len(l.running()) != len(l.Replicas()) || s.Primary != primary || s.Commit != uint64(next) {
		t.Errorf("%q run, and the former primary says %+v", l.running(), s)
	}
}

// costlyBooking searches for a dozer again and again, under conditions that none meets.
func costlyBooking(id string, needs int, condition func() string) client.Write {
	book := new(client.Book)
	for range needs {
		// Each need ends in a fallback that works, so that the next is tried too.
		start := afternoon.Add(time.Duration(len(book.Needs)) * time.Hour)
		need := client.Need{Resource: "T-15", Start: start, End: start.Add(time.Hour)}
		for range 15 {
			need.Else = append(need.Else, client.Fallback{Kind: "dozer", WithinKM: 2000, Where: condition()})
		}
		need.Else = append(need.Else, client.Fallback{Resource: "H-1"})
		book.Needs = append(book.Needs, need)
	}
	book.Needs[needs-1].Else[15].Resource = "T-15" // rejected, so the next write finds H-1 free
	return client.Write{ID: id, Book: book}
}

func TestCostliestWritesNeitherStallNorUnseatThePrimary(t *testing.T) {
	long.Only(t)
	serial := 0
	for _, c := range []struct {
		name                  string
		dozers, writes, needs int
		condition             func() string
	}{
		{"each uses up its budget", 1000, 100, 4, func() string { return `tags.exists(a, tags.exists(b, a + b == id))` }},
		{"no condition is ever cached", 1, 200, 16, func() string { serial++; return fmt.Sprint("lat>", 100+serial) }},
		{"each condition is long and new", 1, 200, 1, func() string {
			serial++
			return fmt.Sprint(strings.Repeat("lat>99||", 60), "lat>", 100+serial)
		}},
	} {
		var writes []client.Write
		for i := range c.writes {
			writes = append(writes, costlyBooking(fmt.Sprint("vandal:", i), c.needs, c.condition))
		}
		t.Run(c.name, func(t *testing.T) { submitCostly(t, c.dozers, writes) })
	}
}

func submitCostly(t *testing.T, dozers int, costly []client.Write) {
	l := upAlone(t, cluster.Spec{Voters: 3, Camps: 1})
	l.addDozers(dozers)

	primary := l.primary()
	before := l.status(primary)
	stop := l.keepWriting(primary, "desk")
	l.submitAll(l.at("camp-1-server"), costly)
	l.final(l.at("camp-1-server"), costly[len(costly)-1].ID)
	l.expectCommittedOnce(slices.Concat(costly, stop())...)
	if after := l.status(primary); after.Primary != primary || after.PrimaryChanges != before.PrimaryChanges {
		t.Errorf("there was an election:\n%+v\n%+v", before, after)
	}
}

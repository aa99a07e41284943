package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"emberline/client"
	"emberline/internal/lab/cluster"
)

func (l *lab) writeCarried(name string, opts ...client.Option) []byte {
	l.t.Helper()
	var file bytes.Buffer
	l.must(l.at(name).WriteCarried(l.t.Context(), &file, opts...))
	return file.Bytes()
}

func (l *lab) readCarried(name string, file []byte) client.Carried {
	l.t.Helper()
	got, err := l.at(name).ReadCarried(l.t.Context(), bytes.NewReader(file))
	l.must(err)
	return got
}

// expectNotCarried also checks that the refusal changed nothing.
func (l *lab) expectNotCarried(name string, file []byte, words string) {
	l.t.Helper()
	before := l.status(name)
	_, err := l.at(name).ReadCarried(l.t.Context(), bytes.NewReader(file))
	if _, refused := errors.AsType[*client.Problem](err); !refused || !strings.Contains(err.Error(), words) {
		l.t.Fatalf("got %v, want a refusal with %q", err, words)
	}
	if after := l.status(name); after.Digest != before.Digest || after.TentativeSeen != before.TentativeSeen {
		l.t.Fatalf("a refused file changed %s from\n%+v to\n%+v", name, before, after)
	}
}

func TestCarriedFilesSettleACamp(t *testing.T) {
	const camp, laptop, office = "camp-1-server", "camp-1-laptop-1", "voter-2"
	l := up(t, cluster.Spec{Voters: 3, Camps: 1, Laptops: 1, KeepLog: 100})
	l.must(l.Cut("camp-1"))
	l.submit(l.at(office), bookTender("h7:1"))
	// The camp's backlog is more than a voter admits at once, and the answer partly truncated.
	flights, crew := bookFlights("camp", 20_000), l.at(laptop)
	l.submitAll(crew, flights[:10_000])
	l.submitAll(crew, flights[10_000:])
	l.expect(l.submit(crew, bookTender("e41:1")), "tentative booked T-14/0")
	l.submit(crew, client.Write{ID: "e41:2", Cancel: &client.Cancel{Booking: flights[0].ID}})
	backlog := len(flights) + 2
	l.awaitTentative(camp, backlog)

	there := l.writeCarried(camp)
	damaged := slices.Clone(there)
	damaged[len(damaged)-100] ^= 1
	l.expectNotCarried("camp-1-laptop-1", damaged, "damaged")
	l.expectNotCarried("camp-1-laptop-1", there[:len(there)/2], "cut short")
	if got := l.readCarried(office, there); got.NewWrites != backlog || got.Awaiting != 0 || got.Site != "camp-1" {
		t.Fatalf("the office made %+v of %d writes", got, backlog)
	}
	if got := l.readCarried(office, there); got.NewWrites != 0 {
		t.Fatalf("a second reading gave %+v", got)
	}
	back := l.writeCarried(office, client.ForSite("camp-1"))
	t.Logf("%d writes: %d bytes there, %d back", backlog, len(there), len(back))

	reached := l.final(l.at(office), "e41:2").Commit
	l.submit(l.at(office), bookTender("h7:2"))
	l.final(l.at(office), "h7:2")
	later := l.writeCarried(office, client.AfterCommit(reached))
	l.expectNotCarried(camp, later, fmt.Sprintf("--after %d", l.status(camp).Commit))
	l.readCarried(camp, back)
	l.must(l.Kill(camp)) // what a read has reported is on disk
	l.start(camp)
	l.awaitStatus(camp, "ready", func(s client.Status) bool { return s.Ready })
	for _, file := range [][]byte{later, back, there} {
		l.readCarried(camp, file)
	}
	l.expect(l.final(crew, "e41:1"), "committed booked T-22/2")
	l.expect(l.final(crew, "e41:2"), "committed applied")
	l.expectCommittedOnce(flights...)
}

func TestVoterTakesNoCarriedCommits(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 3, Camps: 1})
	l.must(l.Cut(l.replica("voter-3").Site))
	l.submit(l.at("camp-1-server"), bookTender("e41:1"))
	l.final(l.at("camp-1-server"), "e41:1")
	l.expectNotCarried("voter-3", l.writeCarried("camp-1-server", client.AfterCommit(0)), "once this voter has caught up")
}

package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"emberline/client"
	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/lab/cluster"
	"emberline/internal/long"
	"emberline/internal/origin"
	"emberline/internal/schema"
	"emberline/internal/wire"
)

// forgeries are ways to cancel the office's booking, as "forged:1", for a thief who holds
// a real write that an administrator made at another laptop.
func (f *forger) forgeries(real *bayou.Write) map[string]*bayou.Write {
	admin := booking.AuthorOf(real.Body)
	inVictimsStream := func(author schema.Author) *bayou.Write {
		return &bayou.Write{Name: real.Name, Stamp: real.Stamp, ID: "forged:1", Body: cancelBy(author, "office:1"), Proof: real.Proof}
	}
	inOwnStream := func(author schema.Author, credentials func() *bayou.Credentials) *bayou.Write {
		f.begin(rand.Uint64())
		return f.sign(f.draft("forged:1", 1, cancelBy(author, "office:1")), credentials())
	}
	warrant, err := f.keys.Warrant(origin.Own{Stream: real.Stream, Nonce: f.nonce}, f.author, f.token)
	f.must(err)
	renamed, promoted, elsewhere := f.author, f.author, f.author
	renamed.Name, promoted.Rights, elsewhere.Via = admin.Name, schema.Admin, admin.Via
	return map[string]*bayou.Write{
		"an altered write":                     inVictimsStream(admin),
		"the victim's credentials":             f.sign(inVictimsStream(admin), real.Proof.Credentials),
		"its own credentials for the victim's": f.sign(inVictimsStream(f.author), warrant),
		"a voter's sort of credentials":        f.sign(inVictimsStream(admin), f.keys.Vouch(real.Stream)),
		"another user's name":                  inOwnStream(renamed, f.credentials),
		"higher rights":                        inOwnStream(promoted, f.credentials),
		"another replica's name":               inOwnStream(elsewhere, f.credentials),
		"no author":                            inOwnStream(schema.Author{}, f.credentials),
		"a borrowed warrant": inOwnStream(admin, func() *bayou.Credentials {
			return bayou.NewCredentials(f.signer.Stream(), real.Proof.Credentials.Text)
		}),
	}
}

func TestStolenLaptopWritesInNobodyElsesName(t *testing.T) {
	const victim, neighbour, server = "camp-1-laptop-1", "camp-1-laptop-2", "camp-1-server"
	l := up(t, cluster.Spec{Voters: 3, Camps: 1, Laptops: 2})
	l.submit(l.at("voter-1"), bookTender("office:1"))
	l.settle()

	// The thief gets the victim's write before anybody else, so a forgery could take its place.
	l.must(errors.Join(l.Cut("camp-1"), l.Kill(server), l.Kill(neighbour)))
	l.submit(l.at(victim), bookTender("e41:1"))
	thief, bystander := l.newForger("thief"), l.newForger("bystander")
	real := thief.overhear(victim)
	l.must(l.Kill(victim))
	l.start(server, neighbour)
	l.must(l.Heal("camp-1"))
	l.settle()

	var relayed []client.Write
	beside := func(forged *bayou.Write) (wire.Writes, string) {
		bystander.begin(rand.Uint64())
		id := fmt.Sprint("bystander:", len(relayed))
		relayed = append(relayed, client.Write{ID: id})
		return wire.Writes{forged, bystander.next(id, 2)}, id
	}
	forgeries := thief.forgeries(real)
	for attack, forged := range forgeries {
		for _, target := range []string{neighbour, server, "voter-2"} {
			writes, id := beside(forged)
			thief.link(target, writes)
			l.awaitWrite(target, id)
			l.expectNoWrite(target, "forged:1", attack)
		}
	}

	afterGap := *forgeries["an altered write"]
	afterGap.Seq += 5
	writes, id := beside(&afterGap)
	thief.link(neighbour, writes)
	l.awaitWrite(neighbour, id)
	l.awaitTentative(neighbour, 0) // a parked write would be counted until it had a result
	l.expectNoWrite(neighbour, "forged:1", "a parked forgery")

	writes, _ = beside(forgeries["higher rights"])
	file := l.carriedBy(thief.id, thief.hello(), origin.NewSender(thief.keys, wire.Laptop, wire.Laptop).Prove(writes))
	if _, err := l.at(server).ReadCarried(t.Context(), bytes.NewReader(file)); err == nil || !strings.Contains(err.Error(), "signed") {
		t.Errorf("reading a forged file: %v", err)
	}

	// The credentials that the thief has seen hold the administrator's grant, which is no token.
	grant, _, _ := strings.Cut(l.Token, "~")
	_, seed, _ := strings.Cut(thief.token, "~")
	if text := real.Proof.Credentials.Text; !strings.HasSuffix(text, grant) {
		t.Errorf("the credentials don't end with the grant alone: %q", text)
	}
	for _, token := range []string{grant, grant + "~" + seed} {
		c := client.New(client.Config{URLs: []string{l.replica(server).URL}, Token: token, Attempts: 1})
		if _, err := c.Submit(t.Context(), bookTender("forged:1")); err == nil {
			t.Errorf("%q passed for a token", token)
		}
	}

	l.start(victim)
	l.awaitWrite("voter-1", "e41:1")
	l.expectCommittedOnce(relayed...)
	l.expectNoWrite("voter-1", "forged:1", "all that")
	l.expect(l.final(l.at(neighbour), "e41:1"), "committed booked T-22/2")
}

// All that the thief sends here is well signed, so honest replicas take it and pass it on.
func TestStolenLaptopBlocksNoOtherStream(t *testing.T) {
	long.Only(t)
	const laptop, server = "camp-1-laptop-1", "camp-1-server"
	l := up(t, cluster.Spec{Voters: 3, Camps: 1, Laptops: 1})
	l.awaitSaved(server)
	l.must(errors.Join(l.Cut("camp-1"), l.Kill(server)))
	thief, crew, flights := l.newForger("thief"), l.at(laptop), bookFlights("crew", 600)

	// The office and the laptop each get a version of one stream.
	for _, name := range []string{"voter-1", laptop} {
		thief.begin(thief.nonce)
		thief.link(name, wire.Writes{thief.next(name+":1", 1<<50)})
		l.awaitWrite(name, name+":1")
	}
	l.submitAll(crew, flights[:300])
	l.must(l.Kill(laptop))

	// The server gets a longer one with lower stamps. Its chain breaks, and it ends with the highest stamp.
	l.start(server)
	thief.begin(thief.nonce)
	longer := wire.Writes{thief.next("camp:1", 1), thief.next("camp:2", 2)}
	thief.signer = origin.NewSigner(thief.keys, thief.nonce, false)
	thief.link(server, append(longer, thief.next("camp:3", 3), thief.next("camp:4", math.MaxUint64)))
	l.awaitWrite(server, "camp:4")

	l.submitAll(l.at(server), flights[300:])
	l.start(laptop)
	l.awaitWrite(laptop, flights[599].ID)
	l.submit(crew, bookTender("e41:1"))
	l.awaitWrite(server, "e41:1")
	l.must(l.Heal("camp-1"))
	l.expect(l.final(crew, "e41:1"), "committed booked T-14/0")
	l.expectCommittedOnce(flights...)
}

func TestThiefCannotTakeBackAnAcknowledgedRetry(t *testing.T) {
	const server = "camp-1-server"
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	l.must(l.Cut("camp-1"))
	thief := l.newForger("thief")
	thief.link(server, wire.Writes{thief.next("e41:1", 1)})
	l.awaitWrite(server, "e41:1")
	retry := client.Write{ID: "e41:1", Cancel: &client.Cancel{Booking: "nothing:1"}}
	l.submit(client.New(configFor(l.replica(server).URL, thief.token)), retry)

	thief.begin(thief.nonce)
	thief.link("voter-1", wire.Writes{thief.next("twin:1", 1)})
	l.awaitWrite("voter-1", "twin:1")
	l.must(l.Heal("camp-1"))
	l.settle()
	l.expectCommittedOnce(retry)
}

package enrol

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/json"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"emberline/internal/peer"
	"emberline/internal/trust"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// An office is voter a of three, with the cluster's authority, answering on its peer port.
type office struct {
	*Inviter
	addr  string
	links atomic.Int32 // connections that became links
	drops atomic.Int32 // how many of the next it ends at once
}

func newOffice(t *testing.T) *office {
	authority := must(trust.NewAuthority())
	dir := t.TempDir()
	must(0, authority.Save(dir))
	return serving(t, dir, must(authority.EnrolAt(trust.Subject{Name: "a", Role: trust.Voter, Site: "office"})))
}

func serving(t *testing.T, dir string, id *trust.Identity) *office {
	o := &office{Inviter: &Inviter{Dir: dir, Identity: id, Voters: []string{"a", "b", "c"}, Log: slog.New(slog.DiscardHandler)}}
	o.Names, o.Enrolled = func() map[string]bool { return nil }, func(trust.Holder) {}
	o.HasBookings = func(context.Context, string) (bool, error) { return false, nil }

	transport := peer.NewTransport(o.Identity, peer.Options{})
	transport.Admit(&peer.Guests{Protocol: Protocol, Serve: o.Serve})
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	o.addr = listener.Addr().String()
	go func() {
		for raw, err := listener.Accept(); err == nil; raw, err = listener.Accept() {
			go func() {
				if o.drops.Add(-1) >= 0 {
					raw.Close()
				} else if conn, err := transport.Answer(t.Context(), raw); err == nil {
					o.links.Add(1)
					conn.Close()
				}
			}()
		}
	}()
	return o
}

func (o *office) invite(name, role string) Code {
	return must(o.Invite(Offer{Subject: trust.Subject{Name: name, Role: role, Site: "office"}}, o.addr, time.Hour))
}

func wantRefusal(t *testing.T, code Code, why string) {
	t.Helper()
	if _, _, err := Join(t.Context(), code, t.TempDir()); err == nil || !strings.Contains(err.Error(), why) {
		t.Errorf("Join gives %v, want %q", err, why)
	}
}

func TestJoinOutlastsAnInviterThatStartsOver(t *testing.T) {
	o := newOffice(t)
	o.drops.Store(2)
	if _, _, err := Join(t.Context(), o.invite("h7@office", trust.Laptop), t.TempDir()); err != nil {
		t.Error(err)
	}
}

func TestCodeWorksOnceHoweverManyRace(t *testing.T) {
	o := newOffice(t)
	code := must(ParseCode(" " + strings.ToUpper(o.invite("h7@office", trust.Laptop).Text()) + "\r\n"))
	var joined atomic.Int32
	var racers sync.WaitGroup
	for range 20 {
		racers.Go(func() {
			if _, _, err := Join(t.Context(), code, t.TempDir()); err == nil {
				joined.Add(1)
			}
		})
	}
	racers.Wait()
	if joined.Load() != 1 {
		t.Errorf("%d joined with one code", joined.Load())
	}
	wantRefusal(t, code, "has been used")
}

func TestANameStaysTakenWhenTheDataFolderIsLost(t *testing.T) {
	o := newOffice(t) // whose replica knows of nobody
	o.Revoked = func(trust.KeyID) bool { return false }
	offer := Offer{Subject: trust.Subject{Name: "e@office", Role: trust.Laptop, Site: "office"}, Count: 2}
	for _, want := range []string{"e-1@office", "e-2@office"} {
		if id, _, err := Join(t.Context(), must(o.Invite(offer, o.addr, time.Hour)), t.TempDir()); err != nil || id.Name != want {
			t.Fatalf("the laptop is not %s: %v", want, err)
		}
	}
}

func TestCodeEnrolsItsCountHoweverManyRace(t *testing.T) {
	o := newOffice(t)
	o.Names = func() map[string]bool { return map[string]bool{"e-2@office": true} }
	offer := Offer{Subject: trust.Subject{Name: "e@office", Role: trust.Laptop, Site: "office"}, Count: 3}
	code := must(o.Invite(offer, o.addr, time.Hour))
	names := make([]string, 20)
	var racers sync.WaitGroup
	for i := range names {
		racers.Go(func() {
			if id, _, err := Join(t.Context(), code, t.TempDir()); err == nil {
				names[i] = id.Name
			}
		})
	}
	racers.Wait()
	slices.Sort(names)
	if got := strings.TrimSpace(strings.Join(names, " ")); got != "e-1@office e-3@office e-4@office" {
		t.Errorf("a code for three enrolled %q", got)
	}
	wantRefusal(t, code, "has been used up")

	offer.Subject = trust.Subject{Name: "server", Role: trust.Camp, Site: "office"}
	if _, err := o.Invite(offer, o.addr, time.Hour); err == nil {
		t.Error("one code can enrol several servers")
	}
}

func TestBadCodes(t *testing.T) {
	o := newOffice(t)
	code := o.invite("h7@office", trust.Laptop)
	guessed, diverted := code, code
	guessed.secret[0]++
	wantRefusal(t, guessed, "never issued")
	diverted.addr = newOffice(t).addr
	wantRefusal(t, diverted, "not the replica that made the code")
	if _, _, err := Join(t.Context(), code, t.TempDir()); err != nil {
		t.Errorf("the attempts spoiled the real code: %v", err)
	}

	for why, age := range map[string]time.Duration{"expired": 2 * time.Hour, "clock has gone back": -time.Hour} {
		code := o.invite("h8@office", trust.Laptop)
		var inv invitation
		must(0, json.Unmarshal(must(os.ReadFile(o.pathOf(code.secret))), &inv))
		inv.Created, inv.Expires = inv.Created.Add(-age), inv.Expires.Add(-age)
		must(0, os.WriteFile(o.pathOf(code.secret), must(json.Marshal(inv)), 0o600))
		wantRefusal(t, code, why)
	}

	text := code.Text()
	for _, garbled := range []string{"", text[:len(text)-4], text[len(codePrefix):], text[:20] + text[21:]} {
		if _, err := ParseCode(garbled); err == nil {
			t.Errorf("%q parses", garbled)
		}
	}
}

// The inviter remembers the key under the newcomer's name, for `revoke find NAME`.
func TestNewcomerCannotEnrolAnothersKey(t *testing.T) {
	o := newOffice(t)
	o.Enrolled = func(h trust.Holder) { t.Errorf("%s is remembered with the key %v", h.Name, h.KeyID()) }
	code := o.invite("h7@office", trust.Laptop)
	req := must(newRequest(code.secret, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))))
	copy(req[secretBytes:], o.Identity.PublicKey())
	if w := must(exchange(t.Context(), code, func() (request, error) { return req, nil })); w.Refusal == "" {
		t.Error("the newcomer is welcomed")
	}
}

func TestNamesInUseAreNotInvited(t *testing.T) {
	o := newOffice(t)
	for _, s := range []trust.Subject{{Name: "a", Role: trust.Voter}, {Name: "b", Role: trust.Camp}} {
		if _, err := o.Invite(Offer{Subject: s}, o.addr, time.Hour); err == nil {
			t.Errorf("invited %v", s)
		}
	}
}

func TestGuestNeverBecomesALink(t *testing.T) {
	o := newOffice(t)
	stranger := must(must(trust.NewAuthority()).Enrol("b", trust.Voter)).ClientTLS()
	stranger.VerifyConnection = nil
	for _, protocols := range [][]string{{Protocol}, {"other", Protocol}, {"other"}, nil} {
		stranger.NextProtos = protocols
		if conn, err := tls.Dial("tcp", o.addr, stranger); err == nil {
			_, _ = conn.Write(make([]byte, 1<<20)) // it may be cut short
			_, _ = conn.Read(make([]byte, 1))
			conn.Close()
		}
	}
	if o.links.Load() != 0 {
		t.Error("a stranger got a link")
	}
}

func FuzzParseCode(f *testing.F) {
	f.Add(Code{addr: "camp-1:7401"}.Text())
	f.Fuzz(func(t *testing.T, text string) {
		if code, err := ParseCode(text); err == nil && must(ParseCode(code.Text())) != code {
			t.Errorf("%q doesn't survive a round trip", text)
		}
	})
}

func TestAFleetsCodesOutlastAFullClusterAndAnAbsentAuthority(t *testing.T) {
	o, room := newOffice(t), new(atomic.Bool)
	o.Full = func() bool { return !room.Load() }
	codes := must(o.InviteAll([]Offer{{Subject: trust.Lone("t1")}, {Subject: trust.Lone("t2")}}, o.addr, LoneLifeMax))
	wantRefusal(t, codes[1], "at most 16384 replicas")
	room.Store(true)
	authority := filepath.Join(o.Dir, "authority.pem")
	must(0, os.Rename(authority, authority+".away"))
	wantRefusal(t, codes[1], "authority is not at the inviter")
	must(0, os.Rename(authority+".away", authority))
	id, terms, err := Join(t.Context(), codes[1], t.TempDir())
	if err != nil || id.Name != "t2" || id.Role != trust.Laptop || terms.Site != "t2" {
		t.Errorf("it has joined as %+v at %q: %v", id, terms.Site, err)
	}
}

func TestExpand(t *testing.T) {
	for pattern, want := range map[string]string{
		"t": "t", "t{9..11}": "t9 t10 t11", "t{09..11}b": "t09b t10b t11b", "{0..1}": "0 1",
		"t{2..1}": "", "t{1..2}{1..2}": "", "t{a..c}": "", "t{1..16385}": "", "t{1..99999999999999999999}": "",
	} {
		if names, err := Expand(pattern); strings.Join(names, " ") != want || (err != nil) != (want == "") {
			t.Errorf("%s gives %q and %v, want %q", pattern, names, err, want)
		}
	}
}

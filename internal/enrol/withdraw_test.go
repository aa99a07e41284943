package enrol

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"emberline/internal/trust"
)

func (o *office) inviteAs(s trust.Subject) (Code, error) {
	return o.Invite(Offer{Subject: s}, o.addr, time.Hour)
}

func wantJoined(t *testing.T, code Code, dir, name string) (*trust.Identity, Terms) {
	t.Helper()
	id, terms, err := Join(t.Context(), code, dir)
	if err != nil || id.Name != name {
		t.Fatalf("%s has not joined, but %v: %v", name, id, err)
	}
	return id, terms
}

func TestANameHasOneCodeAtATime(t *testing.T) {
	o := newOffice(t)
	first, other := must(o.inviteAs(trust.Lone("k1"))), must(o.inviteAs(trust.Lone("k2")))
	kept := must(os.ReadFile(o.pathOf(first.secret)))
	second := must(o.inviteAs(trust.Lone("K1")))
	wantRefusal(t, first, "withdrawn")

	must(0, os.WriteFile(o.pathOf(first.secret), kept, 0o600)) // as release 0.4.0 left it
	wantJoined(t, second, t.TempDir(), "K1")
	wantRefusal(t, first, "withdrawn")
	wantJoined(t, other, t.TempDir(), "k2")
}

func TestALostAnswerIsGivenAgainToItsOwnKeyOnly(t *testing.T) {
	o, dir, revoked := newOffice(t), t.TempDir(), new(atomic.Bool)
	o.Revoked = func(trust.KeyID) bool { return revoked.Load() }
	many := Offer{Subject: trust.Subject{Name: "e@office", Role: trust.Laptop, Site: "office"}, Count: 2}
	code := must(o.Invite(many, o.addr, time.Hour))
	id, terms := wantJoined(t, code, dir, "e-1@office")
	wantJoined(t, code, t.TempDir(), "e-2@office")
	if again, same := wantJoined(t, code, dir, "e-1@office"); again.KeyID() != id.KeyID() || !reflect.DeepEqual(same, terms) {
		t.Error("the repeat has given another key or token")
	}
	wantRefusal(t, code, "used up")
	for _, path := range must(filepath.Glob(filepath.Join(o.Dir, answersDir, "*"))) {
		if bytes.Contains(must(os.ReadFile(path)), []byte(terms.Token)) {
			t.Error("the inviter keeps the token in the clear")
		}
	}

	revoked.Store(true)
	if _, _, err := Join(t.Context(), code, dir); err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("a revoked key's repeat gives %v", err)
	}
	revoked.Store(false)
	replacement := must(o.Invite(Offer{Subject: many.numbered(1), Replaces: true}, o.addr, time.Hour))
	if _, _, err := Join(t.Context(), code, dir); err == nil {
		t.Error("the answer has outlasted a new invitation")
	}
	if next, _ := wantJoined(t, replacement, dir, "e-1@office"); next.KeyID() == id.KeyID() {
		t.Error("another code has enrolled the same key")
	}
}

func TestCopiesOfAHomeWhoseJoinFailedGetKeysOfTheirOwn(t *testing.T) {
	o, image := newOffice(t), t.TempDir()
	code := must(o.Invite(Offer{Subject: trust.Subject{Name: "e@office", Role: trust.Laptop, Site: "office"}, Count: 2}, o.addr, time.Hour))
	refused, diverted := code, code
	refused.secret[0]++
	diverted.addr = newOffice(t).addr
	for _, bad := range []Code{refused, diverted} {
		if _, _, err := Join(t.Context(), bad, image); err == nil {
			t.Fatal("a bad code has worked")
		}
	}
	wantJoined(t, must(o.inviteAs(trust.Lone("k1"))), image, "k1") // and its answer is lost
	for _, name := range []string{"e-1@office", "e-2@office"} {
		dir := t.TempDir()
		must(0, os.CopyFS(dir, os.DirFS(image)))
		wantJoined(t, code, dir, name)
	}
}

func TestNamesDifferInMoreThanCase(t *testing.T) {
	o := newOffice(t)
	o.Names = func() map[string]bool { return map[string]bool{"k1@office": true} }
	if _, err := o.inviteAs(trust.Subject{Name: "K1@office", Role: trust.Laptop, Site: "office"}); err == nil || !strings.Contains(err.Error(), "as k1@office") {
		t.Errorf("the invitation gives %v", err)
	}
}

func TestACampAndATruckShareNoSite(t *testing.T) {
	truck, camp := trust.Lone("Ridge"), trust.Subject{Name: "post", Role: trust.Camp, Site: "ridge"}
	for _, pair := range [][2]trust.Subject{{truck, camp}, {camp, truck}} {
		o := newOffice(t)
		o.Revoked = func(trust.KeyID) bool { return false }
		early, late := must(o.inviteAs(pair[0])), must(o.inviteAs(pair[1]))
		wantRefusal(t, early, "withdrawn")
		wantJoined(t, late, t.TempDir(), pair[1].Name)
		if _, err := o.inviteAs(pair[0]); err == nil || !strings.Contains(err.Error(), "a site by itself") {
			t.Errorf("inviting %s gives %v", pair[0].Name, err)
		}
	}
}

func TestANewServerNumbersNoLaptopAsAnEarlierOne(t *testing.T) {
	o, dir := newOffice(t), t.TempDir()
	o.Names = func() map[string]bool {
		return map[string]bool{"e-1@ridge": true, "e-2@ridge": false, "e-5@lake": true}
	}
	id, _ := wantJoined(t, must(o.inviteAs(trust.Subject{Name: "post", Role: trust.Camp, Site: "ridge"})), dir, "post")

	server, ready := serving(t, dir, id), new(atomic.Bool)
	server.HasBookings = func(_ context.Context, name string) (bool, error) {
		if !ready.Load() {
			return false, errors.New("it is starting")
		}
		return name == "e-3@ridge", nil
	}
	must(0, trust.NoteIssued(dir, must(must(id.Authority(dir)).Token("e-4@ridge", trust.Crew, time.Time{}))))
	code := must(server.Invite(Offer{Subject: trust.Subject{Name: "e@ridge", Role: trust.Laptop, Site: "ridge"}, Count: 2}, server.addr, time.Hour))
	wantRefusal(t, code, "still good")
	ready.Store(true)
	wantJoined(t, code, t.TempDir(), "e-5@ridge")
	wantJoined(t, code, t.TempDir(), "e-6@ridge")
}

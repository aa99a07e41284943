package demo

import (
	"io"
	"net/url"
	"path/filepath"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/lab/cluster/clustertest"
	"emberline/internal/trust"
)

func TestRevocationInBrowser(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster and a browser")
	}
	t.Parallel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	browser, dir := startBrowser(t), t.TempDir()
	binary, err := clustertest.Build(t.TempDir())
	must(err)
	lab, err := cluster.Up(t.Context(), cluster.Spec{Dir: dir, Binary: binary, Voters: 1, Camps: 1, Laptops: 1, Link: "leo"})
	must(err)
	t.Cleanup(func() { lab.Down() })
	s := newStory(Config{Out: io.Discard}, lab)
	must(s.enterFleet(t.Context()))
	authority, err := trust.LoadAuthority(filepath.Join(dir, "authority"))
	must(err)
	laptop, err := lab.Replica(engineLaptop)
	must(err)
	signIn := func() tab {
		token, err := authority.Token("e41", trust.Crew, time.Time{})
		must(err)
		return openTab(t, browser, laptop.URL+"/#token="+url.QueryEscape(token))
	}
	revoke := func(r client.Revoke) {
		_, err := s.at[office].Submit(t.Context(), client.Write{Revoke: &r}, client.WaitCommitted(patience))
		must(err)
	}

	engine, day := signIn(), time.Now().AddDate(0, 0, 2).Format(time.DateOnly)
	engine.book("T-14", "Engine 41", day)
	engine.sees("#mine .card.final", "T-14")
	log, err := client.Collect(s.at[office].Log(t.Context(), uint64(len(fleet()))))
	must(err)
	must(lab.Cut("camp-1"))
	engine.page.MustEval(`() => { window.confirm = () => true }`)
	engine.press("Cancel booking")
	engine.sees("#mine .card.tentative", "Cancelled")
	engine.book("T-22", "Engine 41", day)
	engine.sees("#mine .card.tentative", "Tentative[^]*T-22")
	revoke(client.Revoke{Token: log[0].By.Token})
	must(lab.Heal("camp-1"))
	must(s.settle(t.Context(), len(fleet())+4))

	engine.page.MustClose()
	engine = signIn()
	const why = " was not allowed: the token that it was made with has been revoked"
	engine.sees("#inbox", "Your cancellation has not taken effect. Your change"+why)
	engine.sees("#inbox", "You had T-22. The booking"+why+".* You have nothing")

	revoke(client.Revoke{Replica: log[0].By.Replica})
	engine.sees("#banner", "Don’t book on this machine.*revoked")
}

package e2e

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/internal/lab/cluster"
	"emberline/internal/lab/link"
	"emberline/internal/long"
)

func TestAReturnByQUICLosesNothingWhateverItsLinkDoes(t *testing.T) {
	long.Only(t)
	t.Parallel()
	usual := link.Profile{RoundTrip: 200 * time.Millisecond, UpBits: 1e6, DownBits: 1e6}
	changed := func(lasting time.Duration, change func(*link.Profile)) func(*lab) {
		return func(l *lab) {
			p := usual
			change(&p)
			if l.must(l.SetLink("camp-1", p)); lasting > 0 {
				time.Sleep(lasting)
				l.must(l.SetLink("camp-1", usual))
			}
		}
	}
	restart := func(name string) func(*lab) {
		return func(l *lab) {
			l.must(l.Kill(name))
			l.start(name)
		}
	}
	for name, fault := range map[string]func(*lab){
		"UDP is blocked for good": changed(0, func(p *link.Profile) { p.NoUDP = true }),
		"a tenth is lost":         changed(0, func(p *link.Profile) { p.LossPercent = 10 }),
		"it starves":              changed(6*time.Second, func(p *link.Profile) { p.UpBits, p.DownBits = 32e3, 32e3 }),
		"the voter restarts":      restart("voter-1"),
		"the hub restarts":        restart(campServer),
		"it drops again and again": func(l *lab) {
			for _, cut := range []time.Duration{300 * time.Millisecond, 2 * time.Second, 9 * time.Second} {
				l.must(l.Cut("camp-1"))
				time.Sleep(cut)
				l.must(l.Heal("camp-1"))
				time.Sleep(time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := up(t, cluster.Spec{Voters: 1, Camps: 1})
			l.must(l.Cut("camp-1"))
			backlog, missed := bulkyFlights("blind", 1500), bulkyFlights("desk", 1500)
			l.submitAll(l.at(campServer), backlog)
			l.submitAll(l.at("voter-1"), missed)
			l.must(l.SetLink("camp-1", usual))
			l.must(l.Heal("camp-1"))
			l.awaitWrite("voter-1", backlog[0].ID)
			l.expectNoWrite("voter-1", backlog[len(backlog)-1].ID, "the first of its backlog")

			fault(l)
			l.expectCommittedOnce(slices.Concat(backlog, missed)...)

			l.must(l.Kill("voter-1"))
			eventually(t, func() error {
				if !strings.Contains(l.logOf(campServer)+l.logOf("voter-1"), "quic=true") {
					return errors.New("no link that has ended was on QUIC")
				}
				return nil
			})
		})
	}
}

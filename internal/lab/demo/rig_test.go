package demo

import (
	"io"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/go-rod/rod"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/lab/cluster/clustertest"
	"emberline/internal/long"
	"emberline/internal/trust"
)

var binary func() string

func TestMain(m *testing.M) {
	dir := must(os.MkdirTemp("", "emberline-page-"))
	defer os.RemoveAll(dir)
	binary = sync.OnceValue(func() string { return must(clustertest.Build(dir)) })
	m.Run()
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

// theDay is far enough ahead that nothing on it is past or soon, and near enough to be no typing mistake.
var theDay = time.Now().UTC().Truncate(24*time.Hour).AddDate(0, 0, 3)

func hour(h int) time.Time { return theDay.Add(time.Duration(h) * time.Hour) }

// A rig is a cluster of real processes with the demo's fleet and cast, and a browser.
type rig struct {
	*story
	t       *testing.T
	dir     string
	browser *rod.Browser
}

var oneCamp = cluster.Spec{Voters: 1, Camps: 1, Laptops: 1, Link: "leo"}

func newRig(t *testing.T, spec cluster.Spec) rig {
	r := newEmptyRig(t, spec)
	r.ok(r.enterFleet(t.Context()))
	return r
}

func newEmptyRig(t *testing.T, spec cluster.Spec) rig {
	if !long.Sweeps() {
		t.Skip("starts a cluster and a browser")
	}
	t.Parallel()
	r := rig{t: t, dir: t.TempDir(), browser: startBrowser(t)}
	spec.Dir, spec.Binary = r.dir, binary()
	lab, err := cluster.Up(t.Context(), spec)
	r.ok(err)
	t.Cleanup(func() { lab.Down() })
	r.story, err = newStory(Config{Out: io.Discard}, lab, r.dir)
	r.ok(err)
	return r
}

func (r rig) ok(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r rig) newToken(name string, rights trust.Rights) string {
	return must(must(trust.LoadAuthority(filepath.Join(r.dir, "authority"))).Token(name, rights, time.Time{}))
}

func (r rig) url(replica string) string { return must(r.lab.Replica(replica)).URL }

// open signs a user in. Each replica has an address of its own, and so to the browser is another device.
func (r rig) open(user, replica string) tab {
	return openTab(r.t, r.browser, r.url(replica)+"/#token="+url.QueryEscape(r.tokens[user]))
}

func (r rig) client(user, replica string) *client.Client {
	return client.New(client.Config{URLs: []string{r.url(replica)}, Token: r.tokens[user]})
}

// write makes some writes as a user. At the office it waits until they are final.
func (r rig) write(user, replica string, writes ...client.Write) []client.Result {
	r.t.Helper()
	var wait []client.Option
	if replica == office {
		wait = append(wait, client.WaitCommitted(*patience))
	}
	results, err := r.client(user, replica).SubmitBatch(r.t.Context(), writes, wait...)
	r.ok(err)
	return results
}

// bookingsOf returns a user's bookings as the office has them.
func (r rig) bookingsOf(user string) []client.Booking {
	r.t.Helper()
	bookings, err := client.Collect(r.at[office].Bookings(r.t.Context(), client.Filter{Owner: user}))
	r.ok(err)
	return bookings
}

func booking(crew, incident, unit string, start, end time.Time, fallbacks ...client.Fallback) client.Write {
	return client.Write{Book: &client.Book{Crew: crew, Incident: incident, Needs: []client.Need{{Resource: unit, Start: start, End: end, Else: fallbacks}}}}
}

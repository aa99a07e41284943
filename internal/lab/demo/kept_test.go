package demo

// These tests open what the pages of earlier commits left in a browser. The files in testdata are recordings.

import (
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/trust"
)

// A keptBrowser is a browser's storage without its token, and the bookings and edits that its cluster had committed.
type keptBrowser struct {
	Cluster string                    `json:"cluster"`
	Log     []keptWrite               `json:"log"`
	Storage map[string]jsontext.Value `json:"storage"`
}

type keptWrite struct {
	By    string       `json:"by"`
	Write client.Write `json:"write"`
}

func keptHour(h int) time.Time { return time.Date(2099, 8, 3, h, 0, 0, 0, time.UTC) }

// openKept commits a recording's log, and opens the page on its storage. It checks that the page goes on with the session.
func openKept(t *testing.T, name, user string) (rig, tab) {
	r := newRig(t, cluster.Spec{Voters: 1})
	r.tokens["admin"] = r.newToken("admin", trust.Admin)
	var kept keptBrowser
	r.ok(json.Unmarshal(must(os.ReadFile("testdata/"+name+".json")), &kept))
	for _, w := range kept.Log {
		r.write(w.By, office, w.Write)
	}
	f := r.newFront(user, office)
	firstSession, once := make(chan string, 1), new(sync.Once)
	f.meddle(meddling{
		"/blank": func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { io.WriteString(w, "<p>blank</p>") },
		"/v1/status": func(w http.ResponseWriter, request *http.Request, replica http.Handler) {
			once.Do(func() { firstSession <- request.Header.Get(client.SessionHeader) })
			replica.ServeHTTP(w, request)
		},
	})
	address, _, _ := strings.Cut(f.link, "#")
	b := openTab(t, r.browser, address+"blank")
	b.sees("p", "blank")
	here := must(r.at[office].Status(t.Context())).Cluster
	var session []string
	for key, value := range kept.Storage {
		b.page.MustEval(`(key, value) => localStorage.setItem(key, value)`, strings.ReplaceAll(key, kept.Cluster, here), string(value))
		if key == "settings/"+kept.Cluster+"/"+user+"/session" || key == "session" && session == nil {
			r.ok(json.Unmarshal(value, &session))
		}
	}
	b.page.MustNavigate(f.link)
	b.sees("#me", user)
	if sent := strings.Split(<-firstSession, ","); len(session) == 0 || !slices.Contains(sent, session[0]) {
		t.Errorf("the page has sent the session %q, and the browser had %q", sent, session)
	}
	return r, b
}

func (r rig) expectUnits(user string, want ...string) {
	r.t.Helper()
	var got []string
	for _, b := range r.bookingsOf(user) {
		for _, slot := range b.Slots {
			got = append(got, slot.Resource)
		}
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		r.t.Errorf("%s has %q, want %q", user, got, want)
	}
}

func (b tab) awaitEmptyOutbox() {
	b.patient().MustWait(`() => !Object.keys(localStorage).some((key) => key.startsWith('outbox/'))`)
}

func TestKeptBrowserOpensWhole(t *testing.T) {
	r, b := openKept(t, "browser-172bb3d7", dispatcher)
	b.sees("#answers", "That did not work: booking AT-101")
	b.press("OK")
	b.expectValue("#board-form [name=incident]", "Cedar Ridge")
	b.awaitEmptyOutbox() // it had an amend, a cancel and a book to send, and a tentative book to follow
	r.expectUnits(dispatcher, "T-22", "T-31", "T-41")

	b.press("Sheet")
	b.pickWindow("#sheet-form", keptHour(6), keptHour(18))
	b.sees("#paper tr", "T-22.*NEW OR CHANGED since the sheet of")
	b.sees("#paper tr", "H-1.*GONE since the sheet of")
}

// At rules level 1 the browser alone knew what its crew had been shown. H-1 was cancelled while the page was away.
func TestKeptBrowserOfLevelOneOpensWhole(t *testing.T) {
	t.Parallel()
	for name, signedOut := range map[string][]string{"browser-dd8a116": nil, "browser-172bb3d7-level-1": {"T-51"}} {
		t.Run(name, func(t *testing.T) {
			r, b := openKept(t, name, engine)
			b.sees("#mine .card.final", "T-31")
			b.sees("#answers .card:only-child", "You had H-1 .*cancelled")
			b.page.MustReload()
			b.sees("#answers .card:only-child", "You had H-1 .*cancelled")
			b.press("OK")
			b.seesNo("#answers .card", "")
			r.expectUnits(engine, "H-3", "T-31")
			r.expectUnits(hotshots)

			b.press(engine)
			b.press("Sign out")
			b.enter("[name=secret]", r.tokens[hotshots])
			b.press("Sign in")
			b.sees("#me", hotshots)
			b.awaitEmptyOutbox()
			r.expectUnits(hotshots, signedOut...)
		})
	}
}

package clients

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/go-rod/rod"
	"github.com/go-rod/rod/lib/launcher"

	"emberline/internal/lab/cluster"
)

const bookFromPage = `async (urls, token) => {
	const { Client } = await import("/index.js");
	const client = new Client({ urls, token, attempts: 1 });
	try {
		const { id } = await client.submit({ book: { needs: [{ resource: "T-14", start: "2027-08-03T14:00:00Z", end: "2027-08-03T18:00:00Z" }] } });
		if (!client.session) return "the session header is hidden";
		for await (const event of client.events({ after: "0", prefix: id, view: "committed" })) break;
		return (await client.booking(id)).state + " " + (await client.booking("nobody:1").catch((failure) => failure.problem.status));
	} catch (failure) {
		return failure.message;
	}
}`

// testBrowser uses the client from two web sites, of which the replica allows one.
func (k kit) testBrowser(t *testing.T) {
	chromium, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("other origins are tested in Chromium, and there is none on PATH")
	}
	files := http.FileServer(http.Dir(filepath.Join(k.dir, "node_modules/emberline/dist")))
	allowed, other := httptest.NewServer(files), httptest.NewServer(files)
	defer allowed.Close()
	defer other.Close()
	l := k.up(t, cluster.Spec{Voters: 1, Flags: []string{"--allow-origin", allowed.URL}})

	launch := launcher.New().Bin(chromium).Leakless(false).NoSandbox(os.Geteuid() == 0).Set("disable-gpu").Set("disable-component-update")
	browser := rod.New().ControlURL(launch.MustLaunch()).MustConnect()
	defer launch.Cleanup()
	defer browser.MustClose()
	for site, want := range map[string]string{allowed.URL: "committed 404", other.URL: "no answer: TypeError: Failed to fetch"} {
		if got := browser.MustPage(site).Timeout(patience).MustWaitLoad().MustEval(bookFromPage, l.urls(), l.Token).Str(); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

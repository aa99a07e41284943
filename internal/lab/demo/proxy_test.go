package demo

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/ports"
)

// behindNginx serves each replica under a path, with nothing but nginx's defaults. It returns the address, and a function that stops it.
func (r rig) behindNginx(replicas map[string]string) (address string, stop func()) {
	program, err := exec.LookPath("nginx")
	if err != nil {
		program, err = exec.LookPath("/usr/sbin/nginx")
	}
	if err != nil {
		r.t.Skip("there is no nginx")
	}
	var pool ports.Pool
	r.t.Cleanup(pool.Release)
	address, dir := must(pool.Take()), r.t.TempDir()
	var server strings.Builder
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		fmt.Fprintf(&server, "%s_temp_path %[1]s;\n", kind)
	}
	for path, replica := range replicas {
		fmt.Fprintf(&server, "location %s { proxy_pass %s/; }\n", path, r.url(replica))
	}
	config := "daemon off; master_process off; pid pid; events {} http { access_log off; %s server { listen %s; %s } }"
	temp, locations, _ := strings.Cut(server.String(), "location")
	r.ok(os.WriteFile(filepath.Join(dir, "conf"), fmt.Appendf(nil, config, temp, address, "location"+locations), 0o600))
	nginx := exec.Command(program, "-p", dir, "-e", "log", "-c", "conf")
	r.ok(nginx.Start())
	stop = func() { nginx.Process.Kill(); nginx.Wait() }
	r.t.Cleanup(stop)
	for deadline := time.Now().Add(*patience); ; time.Sleep(pollEvery) {
		if response, err := http.Get("http://" + address); err == nil {
			response.Body.Close()
			return "http://" + address, stop
		} else if time.Now().After(deadline) {
			r.t.Fatal(err)
		}
	}
}

func TestPageWorksUnderAPathBehindNginx(t *testing.T) {
	r := newRig(t, oneCamp)
	address, stop := r.behindNginx(map[string]string{"/fleet/": office, "/ridge/": engineLaptop})
	crew := openTab(t, r.browser, address+"/fleet/#token="+url.QueryEscape(r.tokens[engine]))
	crew.book("T-14", "Engine 41")
	crew.sees("#mine .card.final", "T-14")

	// Another replica's page at the same origin has its own user and files.
	other := openTab(t, r.browser, address+"/ridge/#token="+url.QueryEscape(r.tokens[hotshots]))
	other.sees("#me", hotshots)
	other.patient().MustWait(`() => Boolean(navigator.serviceWorker.controller)`)

	// Only an event has the list of changes read again.
	r.write(dispatcher, office, client.Write{Cancel: &client.Cancel{Booking: r.bookingsOf(engine)[0].ID}})
	crew.sees("#summary", "1 cancelled")
	crew.seesNo("#faults p", "")

	crew.patient().MustWait(`() => Boolean(navigator.serviceWorker.controller)`)
	stop()
	crew.page.MustReload()
	crew.sees("#banner", "Emberline is not answering")
	crew.sees("#me", engine)
}

func TestEventsPassNginxAtOnce(t *testing.T) {
	r := newRig(t, oneOffice)
	address, _ := r.behindNginx(map[string]string{"/": office})
	request := must(http.NewRequestWithContext(t.Context(), http.MethodGet, address+"/v1/events?changes=true", nil))
	request.Header.Set("Authorization", "Bearer "+r.tokens[engine])
	response, err := (&http.Client{Timeout: *patience}).Do(request) // a buffer would take an hour to fill
	r.ok(err)
	defer response.Body.Close()
	if n, err := response.Body.Read(make([]byte, 1)); n != 1 {
		t.Fatalf("no event has come: %v", err)
	}
}

// nginx gives the replica its own address as the Host, and a browser on plain HTTP sends no Sec-Fetch-Site.
func TestAPhoneSignsInBehindNginx(t *testing.T) {
	r := newRig(t, oneOffice)
	address, _ := r.behindNginx(map[string]string{"/fleet/": office})
	home := strings.Replace(address, "127.0.0.1", campHost, 1) + "/fleet/"
	laptop := openTab(t, r.browser, home+"#token="+url.QueryEscape(r.tokens[engine]))
	laptop.press(engine)
	laptop.press("Show a code for a phone")
	laptop.sees("#code", "open "+home+" and type")
	openTab(t, r.browser.MustIncognito(), home+"#code="+laptop.sees(".code", "").MustText()).sees("#me", engine)

	code := must(client.New(client.Config{URLs: []string{address + "/fleet"}, Token: r.tokens[hotshots]}).NewSignInCode(t.Context()))
	openTab(t, r.browser.MustIncognito(), code.Link).sees("#me", hotshots)
	if !strings.HasPrefix(code.Link, address+"/fleet/#") {
		t.Errorf("the link is %s", code.Link)
	}
}

func TestLongListsFitNginx(t *testing.T) {
	r := newRig(t, oneCamp)
	for i := range 25 {
		unit := client.Resource{ID: fmt.Sprint("A", i, strings.Repeat("é", 60)), Kind: "airtanker", Lat: 44, Lon: -121, InService: true}
		r.write(dispatcher, office, client.Write{PutResource: &unit})
	}
	address, _ := r.behindNginx(map[string]string{"/": engineLaptop})
	dispatch := openTab(t, r.browser, address+"/#token="+url.QueryEscape(r.tokens[dispatcher]))
	dispatch.sees("#rows", "A0é[^]*A24é")

	r.ok(r.lab.Cut(cutCamp))
	dispatch.page.MustEval(`async () => {
		const { submit } = await import('/page/outbox.js');
		for (let i = 0; i < 220; i++) await submit({ cancel: { booking: 'nothing' } }, { about: 'a test' });
	}`)
	r.ok(r.lab.Heal(cutCamp))
	dispatch.awaitEmptyOutbox()
	dispatch.seesNo("#faults p", "")
}

func TestANameWithASlashPassesNginx(t *testing.T) {
	r := newRig(t, oneOffice)
	unit := client.Resource{ID: "Pickup 3/4 ton", Kind: "truck", Lat: 44, Lon: -121, InService: true}
	r.write(dispatcher, office, client.Write{PutResource: &unit}, booking("Engine 41", "", unit.ID, hour(8), hour(12)))
	address, _ := r.behindNginx(map[string]string{"/fleet/": office})
	crew := client.New(client.Config{URLs: []string{address + "/fleet"}, Token: r.tokens[engine]})
	got, err := crew.Resource(t.Context(), unit.ID)
	r.ok(err)
	_, err = crew.ServiceWindows(t.Context(), unit.ID, hour(0), hour(24))
	r.ok(err)
	if claims, err := client.Collect(crew.Claims(t.Context(), unit.ID, hour(0), hour(24))); got.ID != unit.ID || len(claims) != 1 {
		t.Errorf("got %+v with %+v, %v", got, claims, err)
	}
}

func TestAProxysOwnPageIsNotKeptAsThePage(t *testing.T) {
	r := newRig(t, oneOffice)
	f := r.newFront(engine, office)
	portal := meddling{"/": func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { fmt.Fprint(w, "<h1>Please sign in</h1>") }}
	installing := make(chan struct{})
	f.meddle(meddling{"/page/worker.js": func(w http.ResponseWriter, request *http.Request, replica http.Handler) {
		select {
		case <-installing:
			f.meddle(portal)
			replica.ServeHTTP(w, request)
		case <-request.Context().Done():
		}
	}})
	crew := openTab(t, r.browser, f.link)
	crew.sees("#me", engine)
	close(installing)
	crew.patient().MustEval(`async () => {
		while (!(await caches.keys()).length || (await navigator.serviceWorker.getRegistration())?.installing) await new Promise((go) => setTimeout(go, 50));
	}`)
	f.meddle(nil)
	crew.page.MustReload()
	crew.sees("#me", engine)
	crew.patient().MustWait(`() => Boolean(navigator.serviceWorker.controller)`)
}

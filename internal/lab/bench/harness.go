package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/lab/link"
	"emberline/internal/lab/traffic"
)

const (
	idleConnectionsMax = 4000
	// campsOfOffices is how many camps the traffic is about when only offices run.
	campsOfOffices = 35
)

// A harness is what all scenarios share. Only the scenario's goroutine changes
// its fields.
type harness struct {
	opts    Options
	size    size
	link    link.Profile // of the camps
	started time.Time

	lab     deployment
	labDir  string // has its lab.json
	stopLab func(failed bool) error
	token   string
	http    *http.Client
	dialer  dialer

	replicas  []*replica
	camps     []string // and trucks
	world     *traffic.World
	elapsed   int // the writes of the phases that are over; see traffic.Client.Elapsed
	ledger    ledger
	phones    phones
	unpowered []string // sites
}

type replica struct {
	cluster.Replica
	api     *client.Client // for the harness's own questions
	senders []*sender
	killed  bool
	// restarted says that its counters began again from zero.
	restarted bool
	ended     cost // of its processes that have been killed
}

func (r *replica) addr() string { return strings.TrimPrefix(r.URL, "http://") }

func (r *replica) office() bool { return r.Role == "voter" }

// run gives a scenario a cluster with its history loaded, and cleans up after it.
func run[Report any](ctx context.Context, opts Options, size size, scenario func(context.Context, *harness) (Report, error)) (report Report, err error) {
	h := &harness{opts: opts, size: size, started: time.Now(), stopLab: func(bool) error { return nil }}
	h.dialer.lives = map[string]life{}
	transport := &http.Transport{DialContext: h.dialer.dial, MaxIdleConns: idleConnectionsMax, MaxIdleConnsPerHost: idleConnectionsMax, IdleConnTimeout: time.Minute}
	if h.http = (&http.Client{Transport: transport}); opts.Build != "" {
		h.http.Transport = unjoined{transport}
	}
	defer h.http.CloseIdleConnections()
	defer func(interrupt context.Context) {
		err = errors.Join(err, h.stopLab(err != nil && interrupt.Err() == nil))
	}(ctx)
	ctx, cancel := context.WithTimeoutCause(ctx, cmp.Or(opts.Timeout, time.Hour), errors.New("the run is over its --timeout"))
	defer cancel() // also ends whatever a failed scenario leaves running

	stopProfile, err := h.profileSelf()
	if err != nil {
		return report, err
	}
	defer stopProfile()
	if err := h.connect(ctx); err != nil {
		return report, err
	}
	if err := h.loadHistory(ctx); err != nil {
		return report, err
	}
	return scenario(ctx, h)
}

func (h *harness) connect(ctx context.Context) (err error) {
	if h.link, err = h.opts.linkNamed(h.opts.Link); err != nil {
		return err
	}
	habits, err := traffic.HabitsNamed(cmp.Or(h.opts.MixName, "usual"))
	if err != nil {
		return err
	}
	if h.opts.Cluster == "" {
		if err := h.startLab(ctx); err != nil {
			return err
		}
	} else {
		remote, err := h.opts.Remote.open(ctx)
		if err != nil {
			return err
		}
		h.lab, h.labDir, h.token = remote, filepath.Dir(h.opts.Cluster), remote.token
	}
	for _, r := range h.lab.Replicas() {
		h.add(r)
	}
	if len(h.voters()) == 0 {
		return errors.New("the cluster lists no voter")
	}
	if n := h.opts.Offices; n != 0 && n != len(h.offices()) {
		return errors.New("the emberlab of --build doesn't know --offices")
	}
	world := traffic.Config{Seed: h.opts.Seed, Camps: cmp.Or(len(h.camps), campsOfOffices), Days: h.size.days, Habits: habits, Notes: h.opts.Notes, UUIDs: h.opts.UUIDs}
	if h.opts.FullFleet {
		world.FullWith = h.size.history
	}
	h.world = traffic.NewWorld(world)
	return h.issuePhones()
}

func (h *harness) add(listed cluster.Replica) *replica {
	r := &replica{Replica: listed, api: h.newSession(listed.URL)}
	h.replicas = append(h.replicas, r)
	if !r.office() && !slices.Contains(h.camps, r.Site) {
		h.camps = append(h.camps, r.Site)
	}
	return r
}

// newSession returns a client that never tries again by itself, so that no
// refusal goes unseen.
func (h *harness) newSession(url string) *client.Client { return h.sessionOf(h.token, url) }

func (h *harness) sessionOf(token, url string) *client.Client {
	return client.New(client.Config{URLs: []string{url}, Token: token, HTTP: h.http, Attempts: 1, Patience: time.Minute, NoKeep: true})
}

// ask makes a request that package client has no call for, and returns the body of a good answer.
func (h *harness) ask(ctx context.Context, r *replica, method, path, body string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, r.URL+path, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+h.token)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Accept-Encoding", "identity") // a compressor would show in a laptop's memory
	response, err := h.http.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s %s at %s: %s; is it served with --lab?", method, path, r.Name, response.Status)
	}
	return io.ReadAll(response.Body)
}

// now is the time since the run began.
func (h *harness) now() time.Duration { return time.Since(h.started) }

func (h *harness) say(format string, args ...any) {
	if h.opts.Progress != nil {
		fmt.Fprintf(h.opts.Progress, "%6.1fs  %s\n", h.now().Seconds(), fmt.Sprintf(format, args...))
	}
}

func (h *harness) running() []*replica {
	return filter(h.replicas, func(r *replica) bool { return !r.killed })
}

func (h *harness) voters() []*replica { return filter(h.running(), (*replica).office) }

func (h *harness) trucks() []*replica { return filter(h.running(), (*replica).Lone) }

func (h *harness) at(sites ...string) []*replica {
	return filter(h.running(), func(r *replica) bool { return slices.Contains(sites, r.Site) })
}

func (h *harness) notAt(sites ...string) []*replica {
	return filter(h.running(), func(r *replica) bool { return !slices.Contains(sites, r.Site) })
}

func (h *harness) shape(p link.Profile, sites ...string) error {
	return each(sites, func(site string) error { return h.lab.SetLink(site, p) })
}

// offices lists those whose links are the harness's to shape: in its own lab only.
func (h *harness) offices() (sites []string) {
	for _, r := range h.voters() {
		if h.opts.Cluster == "" && !slices.Contains(sites, r.Site) {
			sites = append(sites, r.Site)
		}
	}
	return sites
}

// liftLinks begins the set-up. Real TCP keeps its round trip, since it would remember a shorter one.
func (h *harness) liftLinks() error {
	var camp link.Profile
	if h.opts.Packets {
		camp.RoundTrip = h.link.RoundTrip
	}
	return errors.Join(h.shape(link.Profile{}, h.offices()...), h.shape(camp, h.camps...))
}

// restoreLinks ends the set-up, during which no link is shaped.
func (h *harness) restoreLinks() error {
	office, err := link.Named(link.OfOffices(h.opts.Link))
	if err != nil {
		return err
	}
	return errors.Join(h.shape(office, h.offices()...), h.shape(h.link, h.camps...))
}

// primary waits out an election. One may come at any time, since a slow primary hands over by itself.
func (h *harness) primary(ctx context.Context) (primary *replica, err error) {
	err = h.await(ctx, "a primary", closePoll, func() error {
		for _, voter := range h.voters() {
			if status, err := voter.api.Status(ctx); err == nil && status.Primary == voter.Name {
				primary = voter
				return nil
			}
		}
		return errors.New("no voter says that it is the primary")
	})
	return primary, err
}

func (h *harness) kill(victims ...*replica) error {
	for _, r := range victims {
		h.say("killing %s", r.Name)
	}
	return h.stop(victims)
}

// cutPower kills a site's replicas without a packet to tell the others of it.
func (h *harness) cutPower(site string) error {
	h.unpowered = append(h.unpowered, site)
	return errors.Join(h.lab.Cut(site), h.kill(h.at(site)...))
}

func (h *harness) killedNames() (names []string) {
	for _, r := range h.replicas {
		if r.killed {
			names = append(names, r.Name)
		}
	}
	return names
}

// stop is kill without a word for each.
func (h *harness) stop(replicas []*replica) error {
	for _, r := range replicas {
		if r.local() {
			r.ended = r.cost()
		}
		r.killed = true
		h.dialer.killed(r.addr())
	}
	return each(replicas, func(r *replica) error { return h.lab.Kill(r.Name) })
}

// notePIDs follows restarts, since a replica's cores and memory are measured by its pid.
func (h *harness) notePIDs() {
	for i, listed := range h.lab.Replicas() {
		h.replicas[i].PID = listed.PID
	}
}

// revive restarts every killed replica, which may hold the only copy of
// acknowledged writes.
func (h *harness) revive(ctx context.Context) error {
	dead := filter(h.replicas, func(r *replica) bool { return r.killed })
	for _, r := range dead {
		h.say("starting %s again", r.Name)
		r.killed, r.restarted = false, true
		h.dialer.revived(r.addr())
	}
	defer h.notePIDs()
	healed := each(h.unpowered, h.lab.Heal)
	h.unpowered = nil
	return errors.Join(healed, each(dead, func(r *replica) error { return h.lab.Start(ctx, r.Name) }))
}

// About says what was run.
type About struct {
	Benchmark string `json:"benchmark"`
	Size      string `json:"size"`
	Seed      uint64 `json:"seed"`
	Link      string `json:"link"`
	Replicas  int    `json:"replicas"`
	History   int    `json:"history"`
	Cancelled int    `json:"cancelled,omitzero"`
	Phones    int    `json:"phones,omitzero"`
	Build     string `json:"build,omitzero"`
	Remote    bool   `json:"remote,omitzero"`
	Variant
}

func (h *harness) about(benchmark string) About {
	return About{
		Benchmark: benchmark, Size: h.opts.Size, Seed: h.opts.Seed, Link: cmp.Or(h.opts.Link, "geo"),
		Replicas: len(h.replicas), History: h.size.history, Cancelled: h.opts.Cancelled, Phones: h.size.phones, Build: h.opts.Build, Remote: h.opts.Cluster != "", Variant: h.opts.Variant,
	}
}

package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"emberline/client"
	"emberline/internal/trust"
)

const (
	bookingsPerCrew = 1000
	// pagePatience is how long the page waits for an answer.
	pagePatience = 10 * time.Second
	// pagesSettle is the time for pages to open their streams, or to hear of the last write.
	pagesSettle = 2 * time.Second
)

// PhonesReport describes the pages that were open, and the servers that they were open at.
type PhonesReport struct {
	Requests     int     `json:"requests"`
	Failed       int     `json:"failed"`         // refused, or not answered in time
	RequestP50MS float64 `json:"request_p50_ms"` // a failure counts as a miss
	RequestP99MS float64 `json:"request_p99_ms"`
	// From the acknowledgement of a cancel in the phone's camp until the owner's page lists it.
	Cancels   int     `json:"cancels"`
	Untold    int     `json:"untold"`
	ToldP50MS float64 `json:"told_p50_ms"`
	ToldP99MS float64 `json:"told_p99_ms"`

	ServerAckP99MS  float64 `json:"server_ack_p99_ms"`
	ServerReadP99MS float64 `json:"server_read_p99_ms"`
}

// A phone belongs to a crew that has made a part of the history.
type phone struct {
	token    string
	bookings []string

	// These are set if its page is opened.
	all       *phones
	server    *replica
	api       *client.Client
	cancelled map[string]time.Duration // when the page first listed each booking so
}

// phones are the crews of --phones. Without that option there are none.
type phones struct {
	h     *harness
	crews []*phone
	http  *http.Client
	halt  context.CancelFunc
	pages sync.WaitGroup

	mu       sync.Mutex
	requests timings
	failure  error
}

// issuePhones makes enough crews for each to own a usual part of the history, even if few of them open the page.
func (h *harness) issuePhones() error {
	if h.phones.h = h; h.size.phones == 0 {
		return nil
	}
	authority, err := trust.LoadAuthority(filepath.Join(h.labDir, "authority"))
	if err != nil {
		return fmt.Errorf("--phones needs the cluster's authority beside its lab.json: %w", err)
	}
	for i := range max(h.size.phones, h.size.history/bookingsPerCrew) {
		token, err := authority.Token(fmt.Sprintf("crew-%d", i+1), trust.Crew, time.Time{})
		if err != nil {
			return err
		}
		h.phones.crews = append(h.phones.crews, &phone{token: token})
	}
	return nil
}

// own notes a part of the history as the crew's, and returns the token to send it with.
func (p *phone) own(writes []client.Write) (token string) {
	for i := range writes {
		p.bookings = append(p.bookings, writes[i].ID)
	}
	return p.token
}

// open spreads the pages over the servers of some camps.
func (ps *phones) open(ctx context.Context, camps ...string) error {
	h := ps.h
	if h.size.phones == 0 {
		return nil
	}
	h.say("%d phones open the page", h.size.phones)
	ps.http = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 6 * h.size.phones}}
	ctx, ps.halt = context.WithCancel(ctx)
	rng := rand.New(rand.NewPCG(h.opts.Seed, 0))
	for i, p := range ps.crews[:h.size.phones] {
		p.all, p.server, p.cancelled = ps, h.at(camps[i%len(camps)])[0], map[string]time.Duration{}
		p.api = client.New(client.Config{URLs: []string{p.server.URL}, Token: p.token, HTTP: ps.http, Attempts: 1})
		age := time.Duration(rng.Int64N(int64(time.Hour)))
		ps.pages.Go(func() { p.showPage(ctx, age) })
	}
	return sleep(ctx, pagesSettle)
}

// close fails if a replica has found fault with a request, since the lab then no longer does what the page does.
func (ps *phones) close(ctx context.Context) error {
	if ps.halt == nil {
		return nil
	}
	err := sleep(ctx, pagesSettle)
	ps.halt()
	ps.pages.Wait()
	ps.http.CloseIdleConnections()
	return errors.Join(err, ps.failure)
}

// ask times one request, and reports whether it was answered.
func (p *phone) ask(ctx context.Context, request func(context.Context) error) bool {
	ps := p.all
	patient, cancel := context.WithTimeout(ctx, pagePatience)
	defer cancel()
	due := ps.h.now()
	err := request(patient)
	done := ps.h.now()
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.requests = append(ps.requests, timing{kind: read, replica: p.server, due: due, done: done, missed: err != nil && ctx.Err() == nil})
	if problem, refused := errors.AsType[*client.Problem](err); refused && problem.Status != http.StatusServiceUnavailable && problem.Status != http.StatusTooManyRequests {
		ps.failure = fmt.Errorf("a phone at %s: %w", p.server.Name, err)
	}
	return err == nil
}

// show notes what the page has told its crew.
func (p *phone) show(changes []client.Change) {
	for _, c := range changes {
		if _, known := p.cancelled[c.Booking]; c.Kind == client.ChangeCancelled && !known {
			p.cancelled[c.Booking] = p.all.h.now()
		}
	}
}

// report covers a span of the run, given the other requests of that span. The pages must be closed.
func (ps *phones) report(from, to time.Duration, others timings) *PhonesReport {
	if ps.halt == nil {
		return nil
	}
	servers := map[*replica]bool{}
	for _, p := range ps.crews {
		servers[p.server] = true
	}
	atServers := others.where(func(t timing) bool { return servers[t.replica] }).answers()
	requests, cancels := ps.requests.dueIn(from, to), ps.cancels().dueIn(from, to)
	asked, told := requests.strictLatency(), cancels.strictLatency()
	return &PhonesReport{
		Requests: len(requests), Failed: requests.misses(), RequestP50MS: asked.p50, RequestP99MS: asked.p99,
		Cancels: len(cancels), Untold: cancels.misses(), ToldP50MS: told.p50, ToldP99MS: told.p99,
		ServerAckP99MS: atServers.StrictAckP99MS, ServerReadP99MS: atServers.StrictReadP99MS,
	}
}

// cancels finds, in the usual traffic, the bookings of open pages that were first cancelled in the page's own camp.
func (ps *phones) cancels() (cancels timings) {
	owners := map[string]*phone{}
	for _, p := range ps.crews[:ps.h.size.phones] {
		for _, id := range p.bookings {
			owners[id] = p
		}
	}
	for r := range ps.h.ledger.all {
		var w client.Write
		if !bytes.Contains(r.write, []byte(`"cancel":`)) || json.Unmarshal(r.write, &w) != nil {
			continue
		}
		if p := owners[w.Cancel.Booking]; p != nil && p.server.Site == r.replica.Site {
			at, told := p.cancelled[w.Cancel.Booking]
			cancels = append(cancels, timing{due: r.at, done: max(at, r.at), missed: !told})
		}
		delete(owners, w.Cancel.Booking)
	}
	return cancels
}

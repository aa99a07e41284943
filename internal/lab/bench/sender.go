package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"emberline/client"
	"emberline/internal/lab/traffic"
)

const (
	sendersPerReplica = 4
	// officeShare is the part of all writes that is made at the offices.
	officeShare, officeShareBesideTrucks = 0.15, 0.25

	resendPercent = 1
	homesMax      = 3
	attemptsMax   = 2 * homesMax
)

// A sender is one client: its stream of requests and its session.
type sender struct {
	replica  *replica
	requests *traffic.Client
	share    float64 // of all writes
	// homes share the session. The first is at the sender's replica, and the others
	// are at its neighbours, for resending and for when that replica is dead.
	homes []*client.Client
}

func (h *harness) makeSenders() {
	officeShare := officeShare
	if len(h.trucks()) > 0 {
		officeShare = officeShareBesideTrucks
	}
	for _, r := range h.replicas {
		camp, neighbours, share := traffic.Office, h.voters(), officeShare
		if !r.office() {
			camp, neighbours = slices.Index(h.camps, r.Site), h.at(r.Site)
			share = (1 - officeShare) * h.world.CampShare(camp)
		}
		homes := homesOf(r, neighbours)
		for range sendersPerReplica {
			s := &sender{replica: r, requests: h.world.NewClient(camp), share: share / float64(sendersPerReplica*len(neighbours))}
			session := h.newSession(r.URL)
			for _, home := range homes {
				s.homes = append(s.homes, session.At(home.URL))
			}
			r.senders = append(r.senders, s)
		}
	}
}

// homesOf takes a replica and the next of its neighbours. The last is in another site, if only that outlives an office.
func homesOf(r *replica, neighbours []*replica) (homes [homesMax]*replica) {
	own := slices.Index(neighbours, r)
	for i := range homes {
		homes[i] = neighbours[(own+i)%len(neighbours)]
	}
	elsewhere := func(other *replica) bool { return other.Site != r.Site }
	if i := slices.IndexFunc(neighbours, elsewhere); i >= 0 && !slices.ContainsFunc(homes[:], elsewhere) {
		homes[homesMax-1] = neighbours[i]
	}
	return homes
}

// stayingAt returns a sender, with no requests of its own, that never turns to another replica.
func (h *harness) stayingAt(r *replica, token string) *sender {
	return &sender{replica: r, homes: slices.Repeat([]*client.Client{h.sessionOf(token, r.URL)}, homesMax)}
}

// try makes a request at one of the sender's homes, and moves on to the next only
// if it gets no answer at all.
func (s *sender) try(ctx context.Context, home int, request func(*client.Client) error) error {
	var failures []error
	for attempt := range attemptsMax {
		err := request(s.homes[(home+attempt)%homesMax])
		if _, refused := errors.AsType[*client.Problem](err); err == nil || refused || ctx.Err() != nil {
			return err
		}
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}

// submit sends writes in one request, starting at the given home.
func (s *sender) submit(ctx context.Context, home int, writes []client.Write, opts ...client.Option) (results []client.Result, err error) {
	err = s.try(ctx, home, func(api *client.Client) (err error) {
		if len(writes) > 1 {
			results, err = api.SubmitBatch(ctx, writes, opts...)
			return err
		}
		results = make([]client.Result, 1)
		results[0], err = api.Submit(ctx, writes[0], opts...)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("write %s at %s: %w", writes[0].ID, s.replica.Name, err)
	}
	if !slices.EqualFunc(writes, results, func(w client.Write, r client.Result) bool { return w.ID == r.ID }) {
		return nil, fmt.Errorf("write %s at %s: answered with the results of other writes", writes[0].ID, s.replica.Name)
	}
	return results, nil
}

// A crowd draws senders, each by its share.
type crowd struct {
	senders    []*sender
	cumulative []float64
}

func crowdAt(replicas []*replica) crowd {
	var c crowd
	total := 0.0
	for _, r := range replicas {
		for _, s := range r.senders {
			total += s.share
			c.senders, c.cumulative = append(c.senders, s), append(c.cumulative, total)
		}
	}
	return c
}

func (c crowd) draw(rng *rand.Rand) *sender {
	i, _ := slices.BinarySearch(c.cumulative, rng.Float64()*c.cumulative[len(c.cumulative)-1])
	return c.senders[i]
}

// A bundle is the writes of one request, and those of them that will be sent
// again at another replica.
type bundle struct {
	writes, again []client.Write
}

// pack draws n writes from some senders, when everybody has made so many.
func pack(rng *rand.Rand, n, elapsed int, senders ...*sender) bundle {
	var p bundle
	for range n {
		author := senders[rng.IntN(len(senders))].requests
		author.Elapsed = elapsed
		w := author.Next()
		p.writes = append(p.writes, w)
		if rng.IntN(100) < resendPercent {
			p.again = append(p.again, w)
		}
	}
	return p
}

// send submits a bundle and enters it in the ledger. It calls answered, if any, as soon as
// the first request is, before any second one. The first waits so long for its final results.
func (h *harness) send(ctx context.Context, s *sender, phase phase, p bundle, answered func(first client.Result), wait time.Duration) error {
	var opts []client.Option
	if h.wish(p.writes); wait > 0 {
		opts = append(opts, client.WaitCommitted(wait))
	}
	results, err := s.submit(ctx, 0, p.writes, opts...)
	at := h.now()
	if err == nil && answered != nil {
		answered(results[0])
	}
	h.ledger.enter(s.replica, phase, at, wait > 0, p.writes, results)
	if err != nil || len(p.again) == 0 {
		return err
	}
	for i := 0; h.ledger.keepShown && i < len(p.again); i++ {
		p.again[i].Ticket = results[slices.IndexFunc(results, func(r client.Result) bool { return r.ID == p.again[i].ID })].Ticket
	}
	results, err = s.submit(ctx, 1, p.again)
	h.ledger.enter(s.replica, phase, h.now(), false, p.again, results)
	return err
}

// rng returns a generator of its own for each phase and replica.
func (h *harness) rng(phase phase, r *replica) *rand.Rand {
	return rand.New(rand.NewPCG(h.opts.Seed, uint64(phase+1)<<32|uint64(slices.Index(h.replicas, r)+1)))
}

package bench

import (
	"context"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"emberline/client"
)

// showPage makes the requests of the web page's "Bookings" view until ctx ends. It
// must follow main.js, mine.js and changes.js in internal/web.
// The page has been open for some age already, so that phones don't ask in step.
func (p *phone) showPage(ctx context.Context, age time.Duration) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	every := func(pause time.Duration, task func()) {
		tasks.Go(func() {
			for wait := pause - age%pause; sleep(ctx, wait) == nil; wait = pause {
				task()
			}
		})
	}
	var outdated, listsChanges atomic.Bool
	readMine := func() {
		outdated.Store(false)
		p.skim(ctx, "/v1/bookings?mine=true&limit=20&from="+time.Now().UTC().Truncate(time.Minute).Format(time.RFC3339))
	}

	every(30*time.Second, func() { outdated.Store(true) })
	every(time.Second, func() {
		if outdated.Load() {
			readMine()
		}
	})
	every(time.Minute, func() {
		if listsChanges.Load() {
			p.skim(ctx, "/v1/resources?limit=10000")
		}
	})

	changed := make(chan struct{}, 1)
	reread := func() {
		select {
		case changed <- struct{}{}:
		default:
		}
	}
	every(2*time.Second, func() {
		for event := range p.api.Events(ctx, client.Follow{Changes: &client.Filter{Mine: true}, Owned: true, Status: true}) {
			switch event.Kind {
			case client.EventStatus:
			case client.EventOwned:
				outdated.Store(true)
			default:
				reread()
			}
		}
	})
	readChanges := func(ctx context.Context) error {
		changes, err := client.Collect(p.api.Changes(ctx, client.Filter{Mine: true}, client.PageSize(10_000)))
		listsChanges.Store(len(changes) > 0)
		p.show(changes)
		return err
	}
	every(time.Second/2, func() {
		select {
		case <-ctx.Done():
		case <-changed:
			if p.ask(ctx, readChanges) {
				readMine()
			} else {
				reread()
			}
		}
	})
}

// skim takes an answer as a browser would, but spares the test machine the work of reading it.
func (p *phone) skim(ctx context.Context, path string) {
	p.ask(ctx, func(ctx context.Context) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.server.URL+path, nil)
		if err != nil {
			return err
		}
		request.Header = http.Header{"Authorization": {"Bearer " + p.token}, "Accept-Encoding": {"gzip"}, client.SessionHeader: {p.api.Session()}}
		response, err := p.all.http.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if _, err = io.Copy(io.Discard, response.Body); response.StatusCode != http.StatusOK {
			return &client.Problem{Status: response.StatusCode, Detail: path + " has answered " + response.Status}
		}
		return err
	})
}

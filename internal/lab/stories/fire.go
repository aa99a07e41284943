package stories

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/trust"
)

const (
	// patience bounds every wait. Nothing is judged by how long it takes.
	patience = 5 * time.Minute
	// callers is how many stories of a fire act at once.
	callers = 16
)

// A fire is a cluster on which stories are played in step. Between two steps, every write has spread as far as it can.
type fire struct {
	calendar  calendar
	weather   weather
	lab       *cluster.Cluster
	authority *trust.Authority
	http      *http.Client
	urls      [places]string
	stories   []*story

	dir    string
	hour   int
	closed int // the hour before which an archive has closed the time, or -horizon
	dark   [places]bool
	clocks [places]time.Duration // how far each has been set ahead of the machine's
	heals  int
}

// play plays the stories of some seeds, which must be of one fire.
func play(ctx context.Context, cfg Config, from, to uint64) (played []*record, err error) {
	dir, err := os.MkdirTemp("", "emberlab-stories-")
	if err != nil {
		return nil, err
	}
	defer func() {
		if err == nil || ctx.Err() != nil {
			err = errors.Join(err, os.RemoveAll(dir))
		} else {
			err = fmt.Errorf("%w; the replicas' logs are in %s", err, dir)
		}
	}()
	lab, err := cluster.Up(ctx, cluster.Spec{Dir: dir, Binary: cfg.Program, Voters: 1, Camps: 2, Link: "lan"})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, lab.Down()) }()
	f := &fire{
		calendar: calendar{time.Now().UTC().Truncate(time.Hour).Add(time.Hour)},
		weather:  drawWeather(from / storiesPerFire), lab: lab, dir: dir, closed: -horizon, http: &http.Client{Transport: client.NewTransport()},
	}
	defer f.http.CloseIdleConnections()
	if !cfg.Plain {
		f.weather.addMishaps(from / storiesPerFire)
	}
	if err := f.prepare(ctx, cfg.Plain, from, to); err != nil {
		return nil, err
	}
	for f.hour = range hours + 1 {
		if err := f.playHour(ctx); err != nil {
			return nil, fmt.Errorf("in hour %d: %w", f.hour, err)
		}
	}
	for _, s := range f.stories {
		played = append(played, &s.record)
	}
	if cfg.Logs != "" {
		if err := f.saveLog(ctx, filepath.Join(cfg.Logs, fmt.Sprint(from, ".jsonl"))); err != nil {
			return nil, err
		}
	}
	return played, f.exportHours(ctx, hours, func(h *hourRecord, r row) { h.sheet = append(h.sheet, r) })
}

// prepare adds the laptop, the people and the fleet.
func (f *fire) prepare(ctx context.Context, plain bool, from, to uint64) (err error) {
	if _, err := f.lab.AddLaptop(ctx, siteNames[ridge]); err != nil {
		return err
	}
	for p, r := range f.lab.Replicas() {
		f.urls[p] = r.URL
	}
	if f.authority, err = trust.LoadAuthority(filepath.Join(f.dir, "authority")); err != nil {
		return err
	}
	fleet, held := slices.Clone(placeNames[:]), []string(nil) // each place has a unit for timeAt
	for seed := from; seed < to; seed++ {
		s, err := newStory(f, seed)
		if err != nil {
			return err
		} else if !plain {
			s.addMishaps()
		}
		f.stories, fleet, held = append(f.stories, s), append(append(fleet, s.units...), s.heldUnit), append(held, s.heldUnit)
	}
	var writes []client.Write
	for _, unit := range fleet {
		if s := f.storyOf(unit); s == nil || unit != s.hired {
			writes = append(writes, addUnit(unit))
		}
	}
	if f.weather.closedAt(0) != 0 {
		held = nil // an archive is refused for time in which a hold was in force
	}
	for units := range slices.Chunk(held, 250) {
		writes = append(writes, client.Write{PutHold: &client.PutHold{ID: units[0], Site: siteNames[creek], Resources: units, Start: f.calendar.at(0), End: f.calendar.at(horizon), When: client.Always}})
	}
	results, err := f.admin(office).SubmitBatch(ctx, writes, client.WaitCommitted(time.Minute))
	if i := slices.IndexFunc(results, func(r client.Result) bool { return r.Outcome == client.Rejected }); i >= 0 {
		return fmt.Errorf("no fleet: %s", results[i].Reason)
	} else if err != nil {
		return err
	}
	return f.settle(ctx)
}

func (f *fire) playHour(ctx context.Context) error {
	if err := f.beginHour(ctx); err != nil {
		return err
	}
	steps := []func(*story, context.Context) error{(*story).readChanges, (*story).steal, (*story).act, (*story).retry, (*story).readChanges}
	if f.hour == hours {
		steps = steps[:1]
	}
	if f.weather[f.hour].wiped {
		steps = slices.Insert(steps, 0, (*story).resendDestroyed)
	}
	for _, step := range steps {
		group, stepCtx := errgroup.WithContext(ctx)
		group.SetLimit(callers)
		for _, s := range f.stories {
			group.Go(func() error {
				if err := step(s, stepCtx); err != nil {
					return fmt.Errorf("story %d: %w", s.seed, err)
				}
				return nil
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		if err := f.settle(ctx); err != nil {
			return err
		}
	}
	for _, s := range f.stories {
		s.work()
	}
	// A camp can take up the laptop's time at any moment of the hour.
	if err := errors.Join(f.awaitTime(ctx, ridge), f.settle(ctx)); err != nil {
		return err
	}
	return f.readOffice(ctx)
}

// beginHour moves the clocks on, and brings the hour's weather. Camps return one at a time, so that the order of commits repeats.
func (f *fire) beginHour(ctx context.Context) error {
	now := f.weather[f.hour]
	truth := time.Until(f.calendar.at(f.hour))
	var leap errgroup.Group
	for p, ahead := range [places]int{laptop: now.woke} {
		leap.Go(func() error { return f.setClock(ctx, place(p), truth+time.Duration(ahead)*time.Hour) })
	}
	if err := leap.Wait(); err != nil {
		return err
	}
	if err := f.awaitTime(ctx, office); err != nil {
		return err
	}
	if now.woke != 0 || now.ahead != 0 {
		time.Sleep(3 * time.Second) // for ridge to compare the clocks, which no answer shows; if that is too short, more hours are misdated
	}
	if now.closes != 0 {
		if err := f.archive(ctx, now.closes); err != nil {
			return err
		}
	}
	for _, camp := range []place{ridge, creek} {
		var err error
		returns := f.dark[camp] && !now.dark[camp]
		switch {
		case now.carried[camp]:
			err = f.carry(ctx, camp)
		case returns && camp == creek && now.wiped:
			err = f.wipe(ctx, truth)
		case returns:
			err = f.lab.Heal(siteNames[camp])
		}
		if returns {
			f.dark[camp], f.heals = false, f.heals+1
		}
		if err := errors.Join(err, f.settle(ctx)); err != nil {
			return err
		}
	}
	for _, camp := range []place{ridge, creek} {
		if now.dark[camp] && !f.dark[camp] {
			if err := f.lab.Cut(siteNames[camp]); err != nil {
				return err
			}
			f.dark[camp] = true
		}
	}
	for _, ahead := range slices.Compact([]int{now.woke, now.ahead}) {
		if err := f.setClock(ctx, laptop, truth+time.Duration(ahead)*time.Hour); err != nil {
			return err
		}
		for p := range places {
			if err := f.awaitTime(ctx, p); err != nil {
				return err
			}
		}
	}
	return f.settle(ctx)
}

// settle waits until the places that are in touch have committed all that they hold, and those of a dark camp hold the same.
func (f *fire) settle(ctx context.Context) error {
	return eventually(ctx, func() (lacking string, err error) {
		var status [places]client.Status
		for p := range places {
			if status[p], err = f.admin(p).Status(ctx); err != nil {
				return "", err
			}
			want := client.Status{Commit: status[office].Commit}
			if f.dark[p.site()] {
				want = status[p.site()]
			}
			if got := status[p]; got.Commit != want.Commit || got.Tentative != want.Tentative || !got.Ready {
				return fmt.Sprintf("%v stays at commit %d with %d waiting writes", p, got.Commit, got.Tentative), nil
			}
		}
		return "", nil
	})
}

// eventually calls look until nothing is lacking.
func eventually(ctx context.Context, look func() (lacking string, err error)) error {
	began := time.Now()
	for pause := 10 * time.Millisecond; ; pause = min(pause*2, 300*time.Millisecond) {
		lacking, err := look()
		if lacking == "" || err != nil {
			return err
		} else if time.Since(began) > patience {
			return errors.New(lacking)
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s: %w", lacking, ctx.Err())
		case <-time.After(pause):
		}
	}
}

// client returns a client for one call. It repeats nothing, so that the story has every copy and every answer.
func (f *fire) client(at place, token, session string) *client.Client {
	return client.New(client.Config{URLs: f.urls[at : at+1], Token: token, Session: session, Attempts: 1, Patience: patience, NoKeep: true, HTTP: f.http})
}

func (f *fire) admin(at place) *client.Client { return f.client(at, f.lab.Token, "") }

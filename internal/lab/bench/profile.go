package bench

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"sync"
	"time"
)

// profileSliceS is the length of one CPU profile. A replica must be told it
// beforehand, and how long a return takes is known only afterwards.
const profileSliceS = 2

// A profiler fetches the profiles of --profile. One that can't be had, as from a
// killed primary, is mentioned and doesn't fail the run.
type profiler struct {
	h        *harness
	subjects map[string]*replica // by the name that their files start with
	halt     context.CancelFunc
	fetchers sync.WaitGroup

	mu     sync.Mutex
	slices map[string][]slice
}

// startProfiler begins CPU profiles of the voters, and of a server
// and a laptop both in the given camp and in the first other one.
func (h *harness) startProfiler(ctx context.Context, camp string) (*profiler, error) {
	p := &profiler{h: h, halt: func() {}, slices: map[string][]slice{}}
	if h.opts.Profile == "" {
		return p, nil
	}
	primary, err := h.primary(ctx)
	if err != nil {
		return nil, err
	}
	p.subjects = map[string]*replica{"primary": primary}
	choose := func(name, role string, among []*replica) {
		if i := slices.IndexFunc(among, func(r *replica) bool { return r.Role == role }); i >= 0 {
			p.subjects[name] = among[i]
		}
	}
	for i, r := range filter(h.voters(), func(r *replica) bool { return r != primary }) {
		p.subjects[fmt.Sprint("follower-", i+1)] = r // any may become the primary
	}
	choose("other-server", "camp", h.notAt(camp))
	choose("camp-server", "camp", h.at(camp))
	choose("camp-laptop", "laptop", h.at(camp))
	choose("other-laptop", "laptop", h.notAt(camp))

	wanted, halt := context.WithCancel(ctx)
	p.halt = halt
	for name, r := range p.subjects {
		p.fetchers.Go(func() {
			for i := 0; wanted.Err() == nil; i++ {
				file := fmt.Sprintf("%s.cpu.%03d.pprof", name, i)
				from := h.now()
				profile, err := p.fetch(ctx, r, fmt.Sprintf("profile?seconds=%d", profileSliceS), file)
				if err != nil {
					h.say("no more CPU profiles of %s: %v", r.Name, err)
					return
				}
				p.mu.Lock()
				p.slices[name] = append(p.slices[name], slice{profile, from, from + profileSliceS*time.Second})
				p.mu.Unlock()
			}
		})
	}
	return p, nil
}

// profileSelf begins a CPU profile of the harness, over the whole run.
func (h *harness) profileSelf() (stop func(), err error) {
	if h.opts.Profile == "" {
		return func() {}, nil
	}
	if err := os.MkdirAll(h.opts.Profile, 0o755); err != nil {
		return nil, err
	}
	file, err := os.Create(filepath.Join(h.opts.Profile, "emberlab.cpu.pprof"))
	if err != nil {
		return nil, err
	}
	return func() { pprof.StopCPUProfile(); file.Close() }, pprof.StartCPUProfile(file)
}

// finish adds the heap profiles. They force a collection, so nothing may still be timed.
func (p *profiler) finish(ctx context.Context) {
	p.halt()
	p.fetchers.Wait()
	for name, r := range p.subjects {
		if _, err := p.fetch(ctx, r, "heap?gc=1", name+".heap.pprof"); err != nil {
			p.h.say("no heap profile of %s: %v", r.Name, err)
		}
	}
}

func (p *profiler) fetch(ctx context.Context, r *replica, path, file string) ([]byte, error) {
	profile, err := p.h.ask(ctx, r, http.MethodGet, "/debug/pprof/"+path, "")
	if err != nil {
		return nil, err
	}
	return profile, os.WriteFile(filepath.Join(p.h.opts.Profile, file), profile, 0o644)
}

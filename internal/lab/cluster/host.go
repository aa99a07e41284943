package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"emberline/internal/trust"

	"github.com/shirou/gopsutil/v4/process"
)

// A Host runs one machine's share of a plan. Its replicas outlive it. It knows them by their
// command lines and keeps no files of its own, so a power cut leaves nothing stale behind.
type Host struct {
	Plan string // the folder that Plan.Write made
	Name string // as in the plan
	Data string // holds one folder per replica
	Logs string // empty: in Data

	Binary string // emberline; empty: the one beside this executable, else on PATH
}

// A hosted replica is one of this machine's.
type hosted struct {
	Placement
	dir string
	pid int // 0 if it doesn't run
}

// Start runs those of the named replicas that don't run yet, and returns once they take
// writes. No names mean all of this host's.
func (h Host) Start(ctx context.Context, names ...string) error {
	plan, replicas, err := h.survey(names)
	if err != nil {
		return err
	}
	binary, err := findBinary(h.Binary)
	if err != nil {
		return err
	}
	logs := cmp.Or(h.Logs, filepath.Join(h.Data, logsDir))
	return inParallel(ctx, replicas, func(ctx context.Context, r hosted) error {
		if r.pid != 0 {
			return nil
		}
		identityDir := filepath.Join(h.Plan, identitiesDir, r.Name)
		if r.Role == trust.Voter {
			if err := foundIfNew(r.dir, filepath.Join(h.Plan, identitiesDir), r.Name, plan.Voters); err != nil {
				return fmt.Errorf("found %s: %w", r.Name, err)
			}
		}
		args := slices.Concat(serveArgs(r.dir), []string{"--identity", identityDir}, r.Flags)
		c, err := startChild(binary, args, filepath.Join(logs, r.Name+".log"), daemonAttributes(), func() {})
		if err != nil {
			return fmt.Errorf("start %s: %w", r.Name, err)
		}
		defer c.silent.Store(true) // or else its log would be written to after Kill has returned
		return c.await(ctx, r.Name, r.URL, plan.Token, takesWrites)
	})
}

// Kill ends the named replicas as a crash would, and returns once they are gone.
// No names mean all of this host's.
func (h Host) Kill(ctx context.Context, names ...string) error {
	_, replicas, err := h.survey(names)
	if err != nil {
		return err
	}
	return inParallel(ctx, replicas, func(_ context.Context, r hosted) error {
		return killStray(r.pid, serveArgs(r.dir))
	})
}

// survey reads the plan, and finds the named replicas' folders and processes.
func (h Host) survey(names []string) (planManifest, []hosted, error) {
	plan, err := readPlan(h.Plan)
	if err != nil {
		return plan, nil, err
	}
	chosen, err := plan.choose(h.Name, names)
	if err != nil {
		return plan, nil, err
	}
	data, err := filepath.Abs(h.Data)
	if err != nil {
		return plan, nil, err
	}
	replicas := make([]hosted, len(chosen))
	for i, r := range chosen {
		replicas[i] = hosted{Placement: r, dir: filepath.Join(data, r.Name)}
	}
	return plan, replicas, findProcesses(replicas)
}

// choose returns the named replicas of a host, or else all of them.
func (m planManifest) choose(host string, names []string) ([]Placement, error) {
	var chosen []Placement
	for _, r := range m.Replicas {
		if r.Host == host && (len(names) == 0 || slices.Contains(names, r.Name)) {
			chosen = append(chosen, r)
		}
	}
	for _, name := range names {
		if !slices.ContainsFunc(chosen, func(r Placement) bool { return r.Name == name }) {
			return nil, fmt.Errorf("%s has no replica named %q; %s lists the hosts", host, name, manifestFile)
		}
	}
	if len(chosen) == 0 {
		return nil, fmt.Errorf("the plan has no host named %q; %s lists them", host, manifestFile)
	}
	return chosen, nil
}

// findProcesses fills in the pids.
func findProcesses(replicas []hosted) error {
	pids, err := process.Pids()
	if err != nil {
		return err
	}
	for _, pid := range pids {
		line, err := (&process.Process{Pid: pid}).CmdlineSlice()
		if err != nil {
			continue // it has ended, or is somebody else's
		}
		for i, r := range replicas {
			if argsBegin(line, serveArgs(r.dir)) {
				replicas[i].pid = int(pid)
			}
		}
	}
	return nil
}

// foundIfNew founds a voter that has no folder. One whose folder is there but empty has lost its disk.
func foundIfNew(dir, identities, name string, voters []string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return found(dir, identities, name, voters)
}

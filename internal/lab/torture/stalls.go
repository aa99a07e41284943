package torture

import (
	"context"
	"slices"
	"sync"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
)

// stallAfter is the longest pause between commits that doesn't count. An election takes less.
const stallAfter = time.Second

// Stalls says how much of the time of the faults passed without commits.
type Stalls struct {
	// Share is of all that time. AtMajority counts only while a sound majority of the voters was linked, and so
	// is what plain Raft would not have lost. It is a share of all that time too.
	Share      float64 `json:"share"`
	AtMajority float64 `json:"share_with_sound_majority"`
	// LongestS is the longest that such a majority saw no commit.
	LongestS float64 `json:"longest_with_sound_majority_s"`
}

// A stallMeter adds looks at the cluster up. Its times count from the start of the faults.
type stallMeter struct {
	commit                uint64
	lookedAt, committedAt time.Duration
	stalled, atMajority   time.Duration
	spell, longest        time.Duration
}

func (m *stallMeter) look(now time.Duration, commit uint64, majority bool) {
	if commit > m.commit {
		m.commit, m.committedAt = commit, now
	}
	stalled := max(now-max(m.lookedAt, m.committedAt+stallAfter), 0)
	if m.lookedAt, m.stalled = now, m.stalled+stalled; stalled == 0 || !majority {
		m.spell = 0
		return
	}
	m.atMajority, m.spell = m.atMajority+stalled, m.spell+stalled
	m.longest = max(m.longest, m.spell)
}

func (m *stallMeter) result() *Stalls {
	all := float64(max(m.lookedAt, 1))
	return &Stalls{Share: float64(m.stalled) / all, AtMajority: float64(m.atMajority) / all, LongestS: m.longest.Seconds()}
}

// meterStalls looks until stop is closed.
func (v *vandal) meterStalls(ctx context.Context, stop <-chan struct{}) *Stalls {
	var m stallMeter
	for began := time.Now(); sleep(stop, pollEvery); {
		majority := linkedMajority(v.soundViews(ctx))
		m.look(time.Since(began), v.lookout.highest(), majority)
	}
	return m.result()
}

// soundViews returns the group as each sound voter sees it, by name. A sound one answers, has all that
// it ever had on its disk, and stands at a site that no fault has cut.
func (v *vandal) soundViews(ctx context.Context) map[string][]client.Voter {
	ctx, cancel := context.WithTimeout(ctx, stallAfter)
	defer cancel()
	v.mu.Lock()
	voters := slices.DeleteFunc(v.lab.Replicas(), func(r cluster.Replica) bool { return r.Role != "voter" || v.forgetful[r.Name] || v.claimed[r.Site] })
	v.mu.Unlock()
	answers := make([]client.Voters, len(voters))
	var asking sync.WaitGroup
	for i, r := range voters {
		asking.Go(func() { _ = v.line.get(ctx, r.URL+"/v1/voters", &answers[i]) }) // one that fails has no view
	}
	asking.Wait()
	views := map[string][]client.Voter{}
	for i, r := range voters {
		views[r.Name] = answers[i].Voters
	}
	return views
}

// linkedMajority reports whether some voter with a view makes a majority with those of them that it has links to.
func linkedMajority(views map[string][]client.Voter) bool {
	for name, view := range views {
		var voting, linked []string
		for _, v := range view {
			if v.Standing == client.StandingPrimary || v.Standing == client.StandingVoter {
				if voting = append(voting, v.Name); v.Linked && len(views[v.Name]) > 0 {
					linked = append(linked, v.Name)
				}
			}
		}
		if slices.Contains(linked, name) && 2*len(linked) > len(voting) {
			return true
		}
	}
	return false
}

package bench

import (
	"bytes"
	"cmp"
	"regexp"
	"strings"
	"time"

	"github.com/google/pprof/profile"
)

// Stages divides a replica's processor time, in microseconds for each commit.
type Stages struct {
	All    float64 `json:"all"`
	Locked float64 `json:"under_the_lock"`
	Draft  float64 `json:"draft"`
	// ByPackage charges each sample to the innermost of the project's packages on its stack.
	ByPackage map[string]float64 `json:"by_package"`
}

var (
	locked    = regexp.MustCompile(`node\.\(\*(stepLock\)\.(do|runPosted)|callQueue\)\.do|shell\)\.stepLocked)$`)
	drafting  = regexp.MustCompile(`\(\*Batch\)\.Decide`)
	collector = regexp.MustCompile(`^runtime\.(gcBgMarkWorker|gcAssistAlloc|bgsweep|bgscavenge)`)
)

// A slice is a CPU profile, and when it was taken.
type slice struct {
	profile  []byte
	from, to time.Duration
}

// stages gives those of each subject. It leaves out the last slice, which outlasts the timed part.
func (p *profiler) stages(m *monitor) (map[string]Stages, error) {
	all := map[string]Stages{}
	for name, taken := range p.slices {
		s, commits := Stages{ByPackage: map[string]float64{}}, uint64(0)
		for _, slice := range taken[:max(1, len(taken)-1)] {
			parsed, err := profile.Parse(bytes.NewReader(slice.profile))
			if err != nil {
				return nil, err
			}
			for _, sample := range parsed.Sample {
				s.add(sample)
			}
			from, to := m.progressAt(p.subjects[name], slice.from), m.progressAt(p.subjects[name], slice.to)
			commits += max(to.commit, to.received) - min(max(from.commit, from.received), max(to.commit, to.received))
		}
		s.All, s.Locked, s.Draft = ratio(s.All, commits), ratio(s.Locked, commits), ratio(s.Draft, commits)
		for name, spent := range s.ByPackage {
			s.ByPackage[name] = ratio(spent, commits)
		}
		all[name] = s
	}
	return all, nil
}

func (s *Stages) add(sample *profile.Sample) {
	var charged string
	var isLocked, isDraft bool
	for _, location := range sample.Location {
		for _, line := range location.Line {
			function := line.Function.Name
			if path, ours := strings.CutPrefix(function, "emberline/internal/"); ours && charged == "" {
				charged, _, _ = strings.Cut(path, ".")
			} else if collector.MatchString(function) {
				charged = "collector"
			}
			isLocked, isDraft = isLocked || locked.MatchString(function), isDraft || drafting.MatchString(function)
		}
	}
	spent := float64(sample.Value[len(sample.Value)-1]) / float64(time.Microsecond)
	if s.All += spent; isLocked {
		s.Locked += spent
	}
	if isDraft {
		s.Draft += spent
	}
	s.ByPackage[cmp.Or(charged, "other")] += spent
}

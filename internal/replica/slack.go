package replica

import "time"

// A slowness is how late this machine has lately been in running the replica. Whatever a peer sends is then late in
// being noticed too, and so is its answer. So every wait after which a peer is given up gets some slack.
// On a machine with a core to spare that is zero. See journal/overload.md.
type slowness struct {
	late    time.Duration
	notedAt time.Duration
}

const (
	// A timer that is no later than lateUsual shows nothing. One that is later than latePause shows a pause,
	// which says little about what comes next.
	lateUsual, latePause = 10 * time.Millisecond, 400 * time.Millisecond
	// A message waits for a core at each hand-over between goroutines, and a collection at each of its phases.
	slackPerLate = 16
	// slackMax leaves time to go on within 10 s of the loss of an office.
	slackMax = 4 * time.Second
	// slownessFades is the time in which it falls to about a third.
	slownessFades = 5 * time.Second
)

func (s *slowness) note(late, now time.Duration) {
	passed := min(now-s.notedAt, slownessFades)
	s.late, s.notedAt = s.late-s.late*passed/slownessFades, now
	s.late += max(min(late, latePause)-s.late, 0) / 4
}

// stretch estimates how long some work takes, from how long it would with a core to itself.
func (s *slowness) stretch(work time.Duration) time.Duration {
	const turn = 2 * time.Millisecond // that each thread which is ahead of a late timer has at the core
	return work * (1 + s.slack()/slackPerLate/turn)
}

func (s *slowness) slack() time.Duration {
	return min(slackPerLate*max(s.late-lateUsual, 0), slackMax)
}

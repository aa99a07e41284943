package clock

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"emberline/internal/replica/flush"
	"emberline/internal/replica/link"
	"emberline/internal/replica/notes"
)

// An acceptClock gives the time at which a replica accepts a write. That decides which hours an edit leaves as
// worked, so it must not rest on the replica's own wall clock alone. It goes by the first of these that it has:
//
//  1. The agreed time that a voter or the site's server tells.
//  2. The median of the clocks in reach, if a second one bears it out, and it is not behind the last time from 1.
//  3. The last time that it had from 1 or 2, carried forward, while the machine has neither slept nor been switched off.
//  4. What a neighbour has by 1 to 3, or else the latest clock in reach, which keeps the most hours. A voter,
//     and a replica that never had such a time, take their own. None counts that is behind that last time.
//     Its own is taken to be as slow as it last was, unless it has been seen to be set right.
//
// A neighbour's clock counts as agreeing with its own if it differs by its known error; see clockErrors.
// All its times are those of the moment at which the monotonic clock was at zero, as in a Link.
type acceptClock struct {
	*medianClock
	boot Boot

	last    struct{ zero, own time.Time } // the time as it was last reckoned, and this replica's clock then
	knownAt time.Duration                 // when it last had the time from 1 or 2; zero if it can't carry that forward from an earlier run
	noted   struct {
		Known, Told, SlowBy int64  // in seconds
		Name                string // whose clock was slow, since a folder may be copied to another machine
		Boot                string `json:",omitempty"` // in which it was sure of the time
		BootedAt, Sets      int64  `json:",omitempty"`
	}
}

// alarmingError is how far off a wall clock must be for an alarm.
const alarmingError = 5 * time.Minute

// zonesApartMax is the most that a wrong zone can make a clock slow. One that is slower has lost its time, and won't stay as slow.
const zonesApartMax = 26 * time.Hour

// AlarmText begins the alarm about a wall clock that is far off.
const AlarmText = "this machine's clock is"

func (c *acceptClock) load() error {
	err := notes.Load(c.Tail, notes.Moment, &c.noted)
	if c.sets = c.noted.Sets; c.noted.Name != c.Self.Name {
		c.noted.SlowBy = 0
	}
	if c.noted.Known != 0 {
		c.slowBy = time.Duration(c.noted.SlowBy) * time.Second
		c.known, c.told = time.Unix(c.noted.Known, 0).Add(-c.Now()), time.Unix(c.noted.Told, 0).Add(-c.Now())
	}
	carried := time.Unix(c.noted.BootedAt, 0).Add(c.boot.Ran)
	if c.boot.ID != "" && c.boot.ID == c.noted.Boot && agree(carried, c.own()) {
		c.look()
		c.told = c.told.Add(carried.Sub(c.known))
		c.learn(carried)
	}
	return errors.Join(err, notes.Load(c.Tail, notes.Errors, &c.errors), notes.Load(c.Tail, notes.Sets, &c.setsThen))
}

// AcceptTime returns the time that a write is to record. A wall clock that is nearly right is the most exact, since what links tell comes late.
func (c *acceptClock) AcceptTime() time.Time {
	// A voter has too many clocks in reach to weigh them for each write. It does so at each tick, and when one has changed.
	if c.look(); !c.IsVoter() || c.heardNews || c.ownThen.Sub(c.last.own).Abs() > time.Second {
		c.reckonAnew()
	}
	wall := c.Wall()
	if best := c.last.zero.Add(c.Now()); best.Sub(wall).Abs() > agreementMax {
		return best
	}
	return wall
}

func (c *acceptClock) reckonAnew() (zero time.Time, sure bool) {
	zero, sure = c.reckon()
	c.last.zero, c.last.own, c.heardNews = zero, c.ownThen, false
	return zero, sure
}

// reckon returns the time, and whether it has it from 1, 2 or 3.
func (c *acceptClock) reckon() (zero time.Time, sure bool) {
	c.look()
	own := c.ownThen
	byName := map[string]time.Time{c.Self.Name: own}
	var told time.Time
	var vouched []time.Time
	for l := range c.links.Listed.All {
		// What was heard before a jump may have been carried through a suspend. Only a server doesn't tell a voter again.
		if c.IsVoter() && c.doubts(l) || !c.IsVoter() && l.heardAt < c.jumpedAt {
			continue
		}
		maps.Copy(byName, l.heard)
		if !c.IsVoter() && c.shows(l, own) && !agree(byName[l.Key.Name], own) {
			byName[l.Key.Name] = own
		}
		if !l.vouched.IsZero() {
			vouched = append(vouched, l.vouched)
		}
		if agreed, ok := l.heard[agreedName]; ok && !c.IsVoter() && (told.IsZero() || l.ToVoter()) {
			told = agreed
		}
	}
	delete(byName, agreedName)
	zeros := slices.SortedFunc(maps.Values(byName), time.Time.Compare)
	if c.known.IsZero() || c.IsVoter() {
		zero, sure = c.fallBack(own)
	} else {
		zero, sure = c.fallBack(append(vouched, c.latest(zeros))...)
	}
	if !told.IsZero() {
		c.told = told
		return c.learn(told), true
	} else if median, borneOut := medianOf(zeros, zero); borneOut && c.told.Sub(median) <= agreementMax {
		return c.learn(median), true
	}
	return zero, sure
}

func (c *acceptClock) learn(zero time.Time) time.Time {
	c.known, c.knownAt = zero, max(c.lookedAt, 1)
	if c.slowBy = zero.Sub(c.ownThen); c.slowBy < alarmingError || c.slowBy > zonesApartMax {
		c.slowBy = 0
	}
	return zero
}

// latest returns the last of some sorted clocks. Beside another, this replica's own needs no correcting.
func (c *acceptClock) latest(zeros []time.Time) time.Time {
	if len(zeros) == 1 {
		return zeros[0].Add(c.slowBy)
	}
	return zeros[len(zeros)-1]
}

// fallBack returns the time by 3 or 4, given the times for 4 in their order.
func (c *acceptClock) fallBack(zeros ...time.Time) (zero time.Time, sure bool) {
	if c.knownAt != 0 && c.knownAt >= c.jumpedAt {
		return c.known, true
	}
	for _, zero := range zeros {
		if c.known.IsZero() || c.known.Sub(zero) <= agreementMax {
			return zero, false
		}
	}
	return c.known, false
}

func (c *acceptClock) tick(links link.List[Link]) {
	// Two clocks that agree now outweigh two that once did.
	if c.IsVoter() && c.alone() {
		if zero := c.CommitTime().Add(-c.Now()); c.known.Sub(zero) > agreementMax && c.laptopsAt(zero) != nil {
			c.learn(zero)
		}
	}
	agreed, sure := c.reckonAnew()
	// A voter doesn't renew a time from an earlier run, so that one on which two wrong clocks agreed is overtaken in the end.
	keeps := c.knownAt != 0 || !c.known.IsZero() && !c.IsVoter()
	known, told := c.known.Add(c.Now()), c.told.Add(c.Now())
	moved := max(known.Sub(time.Unix(c.noted.Known, 0)).Abs(), told.Sub(time.Unix(c.noted.Told, 0))) >= clockNotedEvery
	reset := (c.slowBy-time.Duration(c.noted.SlowBy)*time.Second).Abs() > agreementMax || c.sets != c.noted.Sets
	boot := ""
	if sure {
		boot = c.boot.ID
	}
	if keeps && (moved || reset || boot != c.noted.Boot) && c.Disk.Space() != flush.Full {
		c.noted.Name, c.noted.Boot, c.noted.BootedAt = c.Self.Name, boot, c.known.Add(-c.boot.Ran).Unix()
		c.noted.Known, c.noted.Told, c.noted.SlowBy, c.noted.Sets = known.Unix(), told.Unix(), int64(c.slowBy.Seconds()), c.sets
		notes.Save(c.Tail, notes.Moment, c.noted)
	}
	if c.measureAll(); c.errorsChanged && c.Disk.Space() != flush.Full {
		c.errorsChanged = false
		maps.DeleteFunc(c.setsThen, func(name string, _ int64) bool { return c.errors[name] == 0 })
		notes.Save(c.Tail, notes.Errors, c.errors)
		notes.Save(c.Tail, notes.Sets, c.setsThen)
	}
	if !sure {
		agreed = time.Time{}
	}
	c.tellAll(links, agreed)
}

// Alarm says how wrong this machine's wall clock is, if it is far off.
func (c *acceptClock) Alarm() string {
	looking := *c // a Reporter changes nothing
	looking.medianClock = new(*c.medianClock)
	zero, sure := looking.reckon()
	off, way := looking.ownThen.Sub(zero), "ahead of"
	if off.Abs() < alarmingError {
		return ""
	} else if off < 0 {
		way = "behind"
	}
	if !sure && looking.slowBy == 0 && looking.known.Sub(looking.ownThen) < alarmingError {
		return fmt.Sprintf("%s %v %s another machine's, by which it dates writes; set the wrong one", AlarmText, off.Abs().Round(time.Minute), way)
	}
	return fmt.Sprintf("%s %v %s the other machines'; set its date, time and zone", AlarmText, off.Abs().Round(time.Minute), way)
}

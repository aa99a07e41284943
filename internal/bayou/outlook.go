package bayou

// Executing a write tentatively is wasted if it commits before anybody has used the result, and
// at a voter it delays that very commit. This file says which writes are put off for that reason.
// Readers get a clean view without them, and have them as soon as the outlook worsens.

// An Outlook is how soon a replica expects its tentative writes to commit.
type Outlook struct {
	Passing  bool // commits are flowing, and take whatever arrives here within moments
	Drafting bool // this replica executes them for good itself, as the primary
}

const (
	// passingMin is how many writes at once count as a backlog on its way through.
	passingMin = 512
	// ownPassingMin is the same for a replica's own, whose clients then wait for the commit.
	// A longer queue costs more to follow, and so would only grow.
	ownPassingMin = 2 * passingMin
)

// SetOutlook tells the log what to expect from now on.
func (l *Log[S, L]) SetOutlook(o Outlook) { l.outlook = o }

// ReplayDue reports whether the log is Busy with anything that is not put off.
func (l *Log[S, L]) ReplayDue() bool {
	// A draft gets through costly writes sooner than a replay would, and holds up no heartbeat.
	outrun := l.outlook.Drafting && l.wary() && !l.HasParked()
	f := l.follower
	onlyBacklog := l.outlook.Passing && f != nil && f.putOff && !l.mustPin() && l.touched() == nil
	return l.Busy() && !outrun && !onlyBacklog
}

// lacking returns the writes that the follower is to execute now, and whether others are put off.
func (l *Log[S, L]) lacking() (now runs, putOff bool) {
	switch own := l.own.Stream; {
	case !l.outlook.Passing || l.tail.len-l.follower.len <= passingMin:
		return l.tail.runs(l.cursor), false
	case l.ownBacklogPassing():
		return nil, true
	default: // without a walk: every look comes this way, and a mass return has hundreds of streams
		return now.with(l.tail.streams[own], l.cursor(own)), true
	}
}

// ownBacklogPassing reports whether this replica has a backlog, and recent commits have taken some.
func (l *Log[S, L]) ownBacklogPassing() bool {
	at, moved := l.movedAt[l.own.Stream]
	return l.ownUncommitted() > ownPassingMin && moved && l.head.Commit-at <= 2*followedMax
}

// mostlyPassing reports whether the tail is long only for a backlog that a follower would put off.
func (l *Log[S, L]) mostlyPassing() bool {
	return l.outlook.Passing && !l.wary() && l.ownUncommitted() <= followedMax/2 && l.tail.len > followedMax/4
}

func (l *Log[S, L]) ownUncommitted() int { return int(l.own.Seq - l.committed[l.own.Stream]) }

package replica

import (
	"errors"
	"time"

	"emberline/internal/antientropy"
	"emberline/internal/auth"
	"emberline/internal/bayou"
	"emberline/internal/commit"
	"emberline/internal/replica/flush"
	"emberline/internal/replica/highwater"
	"emberline/internal/state"
	"emberline/internal/topology"
	"emberline/internal/wire"
)

// An Input is one of the types below, or something that a Job has emitted.
type Input interface{ input() }

type (
	// A Call is a client's. It must keep nothing of the state that it is shown.
	Call func(*Service) error

	// A Tick lets time pass. Each Output of one says when the next is due.
	Tick struct {
		Awaited bool          // some client is waiting for a commit
		Late    time.Duration // how long after it was due the shell's timer fired
	}

	// SpaceLeft is how much room there is on the disk.
	SpaceLeft flush.Space

	// BackedUp says that a backup of this replica has been saved, and has that archive.
	BackedUp struct{ Season state.Season }

	// Enrolled is a key that has just been certified at this replica.
	Enrolled struct {
		Key  auth.Key
		Site string
	}

	// Opened is a new connection. It fails with ErrRevoked or ErrUnwanted if it is to be no link.
	Opened struct{ Link *Link }

	// Received is a message that has passed the link's origin.Checker. If it fails with ErrLater,
	// the shell tries it again once something has Moved. After any other error it ends the link.
	Received struct {
		Link    *Link
		Message wire.Message
	}

	// Hastened is a copy of a voter's beacon, which has passed messages that are still to be Received.
	Hastened struct {
		Link   *Link
		Beacon *wire.Beacon
	}

	// Writable asks what to send on a link whose connection has room. The answer is Output.Send.
	Writable struct {
		Link *Link
		Sent bayou.CSN // the last commit that has been written to it
	}

	// Closed is a link whose connection has ended.
	Closed struct{ Link *Link }

	// Damaged is store.ErrDamaged, met in reading the history for a peer or a file. If the step
	// fails with it, the shell sets the history aside.
	Damaged struct {
		Err    error
		Commit bayou.CSN // the first that was to be read for a peer, or zero
	}

	// loaded follows the last block of the saved history.
	loaded struct{}

	// A jobResult hands what a job has done to the part that asked for it.
	jobResult func(*Replica) error
)

func (Call) input()          {}
func (Tick) input()          {}
func (SpaceLeft) input()     {}
func (BackedUp) input()      {}
func (ShellTroubles) input() {}
func (Enrolled) input()      {}
func (Opened) input()        {}
func (Received) input()      {}
func (Hastened) input()      {}
func (Writable) input()      {}
func (Closed) input()        {}
func (Damaged) input()       {}
func (loaded) input()        {}
func (jobResult) input()     {}
func (Job) input()           {}

var (
	// ErrRevoked means that the peer is shut out. The shell tells it so, with wire.Revoked.
	ErrRevoked = errors.New("the peer has been revoked")
	// ErrUnwanted means that the replica has no use for a connection.
	ErrUnwanted = errors.New("the connection is not wanted")
	// ErrLater means that the input must wait, and be stepped again.
	ErrLater = errors.New("not yet")
)

// Output is what a replica asks of its shell after a step.
type Output struct {
	Err error // of the input

	Dial   []topology.Target
	Wake   []*Link // step Writable until there is nothing to send
	HangUp []*Link // close the connection; the replica has forgotten the link
	Jobs   []Job

	Send     Sending       // the answer to Writable
	NextTick time.Duration // unless it is zero

	Barred   *auth.Barred    // whom to shut out, if that has changed
	Disputed *string         // as Reporter.Disputed, if that has changed
	Mark     *highwater.Mark // to keep outside the data folder, for the next start; nothing waits for that
	SyncMark bool            // Mark, if there is one, is to be synced at once
	Counter  *commit.Counter // to keep in the machine's memory for the next start, before the next step or look

	// StartAgain asks the shell to stop the replica and make a new one on the same folder, which will forget a season,
	// or the writes that a stolen voter has signed, or will claim its key anew.
	StartAgain bool

	Loaded bool // the history has been read, and peers may be let in
	Saved  bool // more has reached the disk
	Moved  bool // a reader might now get a different answer, or a message find room
}

// Sending is what to send on a link, and how to treat its connection.
type Sending struct {
	antientropy.Outgoing
	Silence   time.Duration // for which the peer may send nothing before the link counts as dead
	BusyEvery time.Duration // how often the shell says that the replica is busy, while it waits for what to send next; or zero
	Far       bool          // bytes are scarcer than time to encode
	Unthinned bool          // see origin.Sender
	Near      bool          // it stays within a site, and is not the commit group's
}

// A Job is slow work, which runs alongside Step. The jobs of one lane run one after another.
type Job struct {
	Lane  Lane
	After time.Duration // a pause before it

	// Run passes each of its results to emit, which reports whether to go on. The shell starts a
	// result that is a Job, and steps any other. An error from Run, or from such a step, stops
	// the replica: after a failed sync, nobody knows what the disk holds.
	Run func(emit func(Input) bool) error
}

// A Lane is a kind of job.
type Lane uint8

const (
	Loading Lane = iota
	SavingTail
	SavingHistory
	SavingCheckpoint
	Replaying
	Applying // its jobs emit steps only once they have nothing left to wait for, so a shell may take them in one turn
	Drafting
	Packing
	Coding    // the first of codingLanes, for proposals that are columns
	LaneCount = Coding + codingLanes

	codingLanes = 4
)

// GoesFirst reports whether acknowledgements or commits wait for the lane's results. The shell may then
// step those ahead of other inputs, and after emit has returned.
func (l Lane) GoesFirst() bool { return l == SavingTail || l == SavingHistory || l >= Drafting }

func (o *Output) start(job Job) { o.Jobs = append(o.Jobs, job) }

// then returns the result of a job that can't fail.
func then(f func(*Replica)) jobResult {
	return func(r *Replica) error { f(r); return nil }
}

// Package local has what the parts of a replica share of the machine that it runs on: who it is, its disk, time and chance.
// The shell supplies all of that, so the simulation can run the same code.
package local

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"emberline/internal/origin"
	"emberline/internal/replica/flush"
	"emberline/internal/schema"
	"emberline/internal/store"
	"emberline/internal/wire"
)

// ReportEvery is how often replicas tell each other what only has to be roughly current, such as clocks and contacts.
const ReportEvery = 2 * time.Second

// TickGapMax is the longest time between two of the replica's ticks. Any more was a pause of its own.
const TickGapMax = 500 * time.Millisecond

// An Env doesn't change while a replica runs. Its fields are those of replica.Config.
type Env struct {
	Self       wire.Member
	Credential schema.Credential
	Proofs     origin.Notary

	Tail *store.Tail // for package notes
	Disk *flush.Disk

	Now  func() time.Duration
	Wall func() time.Time
	Rand *rand.Rand
	Log  *slog.Logger
}

// IsVoter reports whether the replica has a voter's certificate.
func (e *Env) IsVoter() bool { return e.Self.Role == wire.Voter }

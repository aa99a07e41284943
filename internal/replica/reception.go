package replica

import (
	"errors"
	"fmt"
	"time"

	"emberline/internal/auth"
	"emberline/internal/wire"
)

// A reception is the last peer's word that this replica has been revoked. Any peer can say so,
// so it decides nothing. Unless it is a voter's, it only explains why nothing commits.
type reception struct {
	turnedAwayBy auth.Key
	until        time.Duration
}

// turnedAwayMemory outlasts the longest pause between dials.
const turnedAwayMemory = 2 * time.Minute

var errTurnedAway = errors.New("it says that this replica has been revoked")

// hear keeps track of whether peers let this replica in, and fails if this one doesn't.
func (c *reception) hear(from auth.Key, m wire.Message, now time.Duration) error {
	switch m.(type) {
	case wire.Revoked:
		if from.Role == wire.Voter || now >= c.until || c.turnedAwayBy.Role != wire.Voter {
			*c = reception{from, now + turnedAwayMemory}
		}
		return errTurnedAway
	case wire.Hello:
		if from.Role == wire.Voter {
			*c = reception{}
		}
	}
	return nil
}

// explain tells a revoked replica's users what is wrong, or returns "".
func (c *reception) explain(knownRevoked, stalled bool, now time.Duration) string {
	const remedy = "its writes will be rejected; keep its data folder, and enrol it again"
	switch {
	case knownRevoked:
		return "this replica has been revoked, and " + remedy
	case now < c.until && (c.turnedAwayBy.Role == wire.Voter || stalled):
		return fmt.Sprintf("%s says that this replica has been revoked; if so, %s", c.turnedAwayBy.Name, remedy)
	}
	return ""
}

package replica

import (
	"errors"
	"fmt"
	"time"

	"emberline/internal/auth"
	"emberline/internal/replica/notes"
	"emberline/internal/schema"
	"emberline/internal/wire"
)

// A reception is the last peer's word that this replica has been revoked. Any peer can say so, so a laptop's word only
// explains why nothing commits. A server's is kept, also across restarts, until a server lets this replica in again.
// Meanwhile its writes are answered as pending. They are stored and passed on as ever, so a lie costs nothing more.
type reception struct {
	*env
	word  refusal
	until time.Duration
}

// A refusal names both keys, since the folder may be enrolled again under another.
type refusal struct {
	Of schema.KeyID
	By auth.Key
}

// turnedAwayMemory outlasts the longest pause between dials.
const turnedAwayMemory = 2 * time.Minute

const revokedReason = "this replica has been revoked, so the write will be rejected; send it again at another replica"

var errTurnedAway = errors.New("it says that this replica has been revoked")

func (c *reception) load(e *env) error {
	c.env = e
	err := notes.Load(e.Tail, notes.TurnedAway, &c.word)
	if c.word.Of != e.Credential.ID {
		c.word = refusal{}
	}
	return err
}

func (c *reception) isSure() bool { return c.word.By.Name != "" && c.word.By.Role != wire.Laptop }

// hear keeps track of whether peers let this replica in.
func (c *reception) hear(from auth.Key, m wire.Message) {
	before := c.word
	switch m.(type) {
	case wire.Revoked:
		if c.yieldsTo(from) {
			c.word, c.until = refusal{c.Credential.ID, from}, c.Now()+turnedAwayMemory
		}
	case wire.Hello:
		if from.Role != wire.Laptop && c.yieldsTo(from) {
			c.word, c.until = refusal{}, 0
		}
	}
	if c.word != before {
		notes.Save(c.Tail, notes.TurnedAway, c.word)
		c.out.Moved = true
	}
}

// yieldsTo reports whether a peer's word replaces the last. A camp's server may have yet to hear what a voter has just said.
func (c *reception) yieldsTo(from auth.Key) bool {
	if from.Role == wire.Camp {
		return c.word.By.Role != wire.Voter || c.Now() >= c.until
	}
	return from.Role == wire.Voter || !c.isSure()
}

// explain tells a revoked replica's users what is wrong, or returns "".
func (c *reception) explain(knownRevoked, stalled bool, now time.Duration) string {
	const remedy = "its writes will be rejected; keep its data folder, and enrol it again"
	switch {
	case knownRevoked:
		return "this replica has been revoked, and " + remedy
	case c.isSure() || now < c.until && stalled:
		return fmt.Sprintf("%s says that this replica has been revoked; if so, %s", c.word.By.Name, remedy)
	}
	return ""
}

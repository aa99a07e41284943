package state

import (
	"bytes"
	"io"
	"testing"

	"emberline/internal/expect"
	"emberline/internal/state/ledger"
	"emberline/internal/state/spill"
)

func TestSpillingThatAFloodPutsOffIsMadeUpFor(t *testing.T) {
	const flood = 6000
	deadInMemory := func(tables *Tables) (n int) {
		for _, r := range tables.ledger.InMemory {
			if r.IsDead() {
				n++
			}
		}
		return n
	}
	rest := func(c *churn) {
		for range 4 {
			c.tables.PaceSpilling(false)
		}
	}
	for name, end := range map[string]func(*churn){
		"in a flood without end": func(c *churn) {
			c.commits += ledger.PutOffMax
			c.run(t, 1, 1)
			for range 4 {
				c.tables.PaceSpilling(true)
			}
		},
		"at rest":   rest,
		"in a fork": func(c *churn) { c.tables = c.tables.Fork(); rest(c) },
		"after a restart": func(c *churn) {
			var file bytes.Buffer
			err := c.tables.WriteCheckpoint(&file)
			expect.Equal(t, "error", err, nil)
			c.tables, err = LoadCheckpoint(&io.LimitedReader{R: &file, N: int64(file.Len())}, spill.Policy{Eager: true})
			expect.Equal(t, "error", err, nil)
			rest(c)
		},
	} {
		c := newChurn(t, 20, map[string]*fate{})
		c.tables.ledger.Eager = true
		before := deadInMemory(c.tables)
		c.tables.PaceSpilling(true)
		c.run(t, flood, flood/5)
		expect.Equal(t, name+": the flood has left its dead records in memory", deadInMemory(c.tables) > before+flood/2, true)
		end(c)
		expect.Equal(t, name+": dead records in memory", deadInMemory(c.tables), 0)
		c.check(t, c.tables)
	}
}

package node

import (
	"fmt"
	"time"
)

// stoppedAfter is far longer than any step takes, or the time between two ticks.
const stoppedAfter = 15 * time.Second

// Health fails if the node has stopped, or if its replica takes no more steps. It takes no lock.
func (n *Node) Health() error {
	if err := n.Err(); err != nil {
		return err
	}
	sh := n.shell.Load()
	last := time.Duration(sh.tickedAt.Load()) // zero while the history is being read
	if still := time.Since(sh.began) - last; last != 0 && still > stoppedAfter {
		return fmt.Errorf("it has stood still for %v", still.Round(time.Second))
	}
	return nil
}

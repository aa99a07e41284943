package replica

import (
	"emberline/internal/bayou"
	"emberline/internal/commit"
)

// Inspect lends the replica's parts to the shell or a checker, which must only look. The group is nil
// unless this is a voter that has loaded.
func (r *Replica) Inspect() (*bayou.Log, *commit.Group) { return r.log, r.group }

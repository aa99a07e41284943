package replica

import (
	"errors"
	"fmt"

	"emberline/internal/release"
	"emberline/internal/schema"
)

// level returns the rules level in force, as far as this replica has applied the log.
func (db *database) level() release.Level { return db.rules.Level(db.log.Tables()) }

// A LevelError refuses a write that needs a rules level which is not in force, as far as the replica has heard.
type LevelError struct {
	Index          int    // in the batch
	Field          string // that needs it
	Needs, InForce release.Level
}

func (e *LevelError) Error() string {
	return fmt.Sprintf("%s needs rules level %d, and level %d is in force; an administrator raises it with `emberline upgrade`", e.Field, e.Needs, e.InForce)
}

func (sv *Service) checkLevel(c *WriteCall) error {
	level := sv.db.level()
	for i := 0; i < len(c.Writes); i++ {
		if field, needs := c.Writes[i].Request.FieldAbove(level); field != "" {
			return &LevelError{Index: i, Field: field, Needs: needs, InForce: level}
		}
	}
	return nil
}

// upgradeNeeded says what keeps this release from doing its part, or returns "".
//
// A voter must decide writes, so it needs every rule of the level in force. Any other replica only
// applies effects, and goes on until it meets one that it doesn't know.
func (db *database) upgradeNeeded() string {
	stopped, outgrown := db.log.Stopped(), db.level() > release.LevelMax
	switch {
	case errors.Is(stopped, schema.ErrUnknownEffect), stopped != nil && outgrown:
		return fmt.Sprintf("upgrade needed: release %s can't apply commit %d, and shows none from there on; it still takes writes and passes them on",
			release.Name, db.log.Applied().Commit+1)
	case outgrown && db.isVoter():
		return fmt.Sprintf("upgrade needed: the cluster is at rules level %d and release %s supports only %d, so this voter takes no part in the commit group",
			db.level(), release.Name, release.LevelMax)
	}
	return ""
}

// knowsRules reports whether the replica could decide the next write as every other voter would.
func (db *database) knowsRules() bool {
	return db.log.Stopped() == nil && db.level() <= release.LevelMax
}

// watchRules logs the changes that a commit has brought about.
func (db *database) watchRules(level release.Level, stopped error) {
	if db.level() == level && db.log.Stopped() == stopped {
		return
	}
	if db.level() != level {
		db.Log.Info("the rules level has been raised", "level", db.level())
	}
	if why := db.upgradeNeeded(); why != "" {
		db.Log.Error(why)
	} else if err := db.log.Stopped(); err != nil {
		db.Log.Error("no longer applying commits", "err", err)
	}
}

// LevelObstacles says why the level can't be raised so far at this replica, if it can't. Every
// member of the commit group, learners too, must be linked to it now and have named a high enough level.
func (r Reporter) LevelObstacles(level release.Level) (obstacles []string) {
	if !r.voter.seated() {
		return []string{r.Self.Name + " is not in the commit group; ask at a voter"}
	}
	for _, v := range r.members.roster.Members() {
		build := release.This()
		if l := r.links.toVoter(v); l != nil && l.Peer.Greeted() {
			build = l.Build
		} else if v != r.members.asVoter() {
			obstacles = append(obstacles, v.Name+" is not linked to "+r.Self.Name+", so its release is not known for sure")
			continue
		}
		if build.Level < level {
			obstacles = append(obstacles, fmt.Sprintf("%s runs release %s, which supports only level %d", v.Name, build.Name, build.Level))
		}
	}
	return obstacles
}

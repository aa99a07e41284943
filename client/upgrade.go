package client

import (
	"context"
	"net/http"
	"strconv"
	"time"
)

// AboveLevel is the cause for an operation or a field of a rules level that is not in force.
const AboveLevel Cause = "above_level"

// Upgrade raises the cluster's rules level. It appears in the log, but only Client.Upgrade can make it.
type Upgrade struct {
	Level uint8 `json:"level"`
}

// Build says what a replica's program speaks.
type Build struct {
	Version      string `json:"version" doc:"The name of its release."`
	LinkMin      uint16 `json:"link_min" doc:"The lowest link version that it speaks."`
	LinkMax      uint16 `json:"link_max"`
	FolderFormat uint16 `json:"folder_format"`
	LevelMax     uint8  `json:"level_max" doc:"The highest rules level that it supports."`
}

// A Replica is a machine of the cluster, as last heard of.
type Replica struct {
	Name      string  `json:"name"`
	Site      string  `json:"site"`
	Role      string  `json:"role"`
	Lone      bool    `json:"lone,omitzero" doc:"It is a site by itself. Its role is laptop."`
	Retired   bool    `json:"retired,omitzero" doc:"It has said that the voters have all its writes, and that it will not run again."`
	Revoked   bool    `json:"revoked,omitzero" doc:"Its key is revoked."`
	Version   string  `json:"version" doc:"The name of its release. Empty if there is no word of it; the numbers are then 0, but for silent_s."`
	LevelMax  uint8   `json:"level_max" doc:"The highest rules level that it supports."`
	Commit    uint64  `json:"commit"`
	Lag       uint64  `json:"lag" doc:"How far that is behind the commits that the answering replica has now."`
	Tentative int     `json:"tentative" doc:"The writes that it held and that awaited their commit, others' included."`
	WaitedS   float64 `json:"waited_s" doc:"The age of the oldest of those then, by the wall clocks."`
	SilentS   float64 `json:"silent_s" doc:"Since the last word of it. Up to 20 is usual for one that is running."`

	BackedUp time.Time `json:"backed_up,omitzero" doc:"When a voter last sent a whole backup, by its clock."`
	Problems []Trouble `json:"problems,omitempty" doc:"Why it needs somebody, as of the last word of it. One that is retired or revoked has none."`
}

// A Trouble is a reason for which a replica needs somebody.
type Trouble struct {
	Kind string `json:"kind" doc:"One of disk_low, disk_full, disk_hangs, old_folder, stopped, two_logs, damage, salvaged, clock, cloned, crashed, alarm, too_old, writes_waiting, silent and no_backup. Later releases may add more."`
	Text string `json:"text" doc:"The same for people."`
}

// Replicas lists machines by name.
type Replicas struct {
	Replicas []Replica `json:"replicas"`
	LeftOut  int       `json:"left_out,omitzero" doc:"Lone replicas beyond the limit that was asked for."`
}

// An UpgradePlan says what raising the rules level would do.
type UpgradePlan struct {
	Level     uint8     `json:"level" doc:"The level in force."`
	To        uint8     `json:"to"`
	Obstacles []string  `json:"obstacles" doc:"Why it would be refused."`
	WouldStop []Replica `json:"would_stop" doc:"Replicas whose release is too old or unknown. Each stops at the first effect that it doesn't know."`
}

// Replicas returns every replica that the answering one has heard of. Ask a voter.
func (c *Client) Replicas(ctx context.Context, opts ...Option) (Replicas, error) {
	return call[Replicas](ctx, c, newRequest(http.MethodGet, "/v1/replicas", opts))
}

// NamedLike narrows Replicas to those with some text in their name or site.
func NamedLike(text string) Option { return func(r *request) { r.query.Set("find", text) } }

// WithProblems narrows Replicas to those that need somebody.
func WithProblems() Option { return func(r *request) { r.query.Set("problems", "true") } }

// LoneAtMost has Replicas list only so many lone replicas, and first those that need looking after.
func LoneAtMost(n int) Option { return func(r *request) { r.query.Set("lone_limit", strconv.Itoa(n)) } }

// PlanUpgrade changes nothing. Level 0 means the highest that the answering voter supports.
func (c *Client) PlanUpgrade(ctx context.Context, level uint8) (UpgradePlan, error) {
	return call[UpgradePlan](ctx, c, upgradeRequest(http.MethodGet, level, nil))
}

// Upgrade raises the rules level for good, and returns once that is committed. Without yes it is
// refused if any replica would stop.
func (c *Client) Upgrade(ctx context.Context, level uint8, yes bool, opts ...Option) (UpgradePlan, error) {
	r := upgradeRequest(http.MethodPost, level, opts)
	r.query.Set("yes", strconv.FormatBool(yes))
	return call[UpgradePlan](ctx, c, r)
}

func upgradeRequest(method string, level uint8, opts []Option) *request {
	r := newRequest(method, "/v1/upgrade", opts)
	if level != 0 {
		r.query.Set("level", strconv.Itoa(int(level)))
	}
	return r
}

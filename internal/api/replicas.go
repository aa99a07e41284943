package api

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"emberline/client"
	"emberline/internal/release"
	"emberline/internal/replica"
	"emberline/internal/replica/census"
	"emberline/internal/wire"
)

var (
	findParam      = param{name: "find", schema: text, doc: "give some text that the name or the site must have, in any case"}
	problemsParam  = param{name: "problems", schema: huma.Schema{Type: huma.TypeBoolean}, doc: "give true for only those that need somebody"}
	loneLimitParam = param{name: "lone_limit", schema: between(huma.TypeInteger, 0, math.MaxInt32),
		doc: "give the most lone replicas to list; those with problems are chosen first, and then the longest silent"}
)

func (o *operator) listReplicas(c *call) (any, error) {
	find, limited, limit := strings.ToLower(c.query.text(findParam)), c.query.text(loneLimitParam) != "", int(c.query.count(loneLimitParam, 31))
	troubled := c.query.flag(problemsParam)
	if c.query.err != nil {
		return nil, c.query.err
	}
	list := slices.DeleteFunc(o.replicas(), func(r client.Replica) bool {
		return troubled && r.Problems == nil || find != "" && !strings.Contains(strings.ToLower(r.Name), find) && !strings.Contains(strings.ToLower(r.Site), find)
	})
	all := len(list)
	if limited {
		list = limitLone(list, limit)
	}
	return &client.Replicas{Replicas: list, LeftOut: all - len(list)}, nil
}

// limitLone keeps the order of the list.
func limitLone(list []client.Replica, limit int) []client.Replica {
	var lone []*client.Replica
	for i := range list {
		if list[i].Lone {
			lone = append(lone, &list[i])
		}
	}
	silence := func(r *client.Replica) float64 { return r.SilentS * oneIf(isSilent(r) && !r.Retired) }
	slices.SortFunc(lone, func(a, b *client.Replica) int {
		return cmp.Or(cmp.Compare(oneIf(b.Problems != nil), oneIf(a.Problems != nil)), cmp.Compare(int(silence(b)), int(silence(a))), cmp.Compare(a.Name, b.Name))
	})
	kept := map[string]bool{}
	for _, r := range lone[:min(len(lone), limit)] {
		kept[r.Name] = true
	}
	return slices.DeleteFunc(list, func(r client.Replica) bool { return r.Lone && !kept[r.Name] })
}

func isSilent(r *client.Replica) bool { return r.SilentS > census.LoneSilentAfter.Seconds() }

func (o *operator) replicas() []client.Replica {
	fleet, level, now := o.node.Replicas(), o.node.Status().Level, time.Now()
	list := make([]client.Replica, len(fleet))
	for i, r := range fleet {
		list[i] = client.Replica{
			Name: r.Name, Site: r.Site, Role: r.Role.String(), Lone: r.Lone(), Retired: r.HasRetired(), Revoked: r.Revoked, Version: r.Release, LevelMax: uint8(r.Level),
			Commit: uint64(r.Commit), Lag: uint64(r.Lag), Tentative: int(r.Tentative), WaitedS: r.Waited.Seconds(), SilentS: r.Ago.Seconds(),
			Problems: problemsOf(r, level, now),
		}
		if r.Role == wire.Voter && r.BackedUp > 0 {
			list[i].BackedUp = time.Unix(r.BackedUp, 0).UTC()
		}
	}
	return list
}

// troubleWords are in the order of wire.Troubles' bits.
var troubleWords = []client.Trouble{
	{Kind: "disk_low", Text: "its disk is low, so it stores only its own writes"},
	{Kind: "disk_full", Text: "its disk is full, so it takes no bookings"},
	{Kind: "disk_hangs", Text: "its disk has stopped answering, so it takes no bookings"},
	{Kind: "old_folder", Text: "its data folder is old or empty, so it serves no reads yet"},
	{Kind: "stopped", Text: "it can't apply new commits"},
	{Kind: "two_logs", Text: "it has met another log, or has been replaced"},
	{Kind: "damage", Text: "its history or its roster is damaged or can't be saved"},
	{Kind: "salvaged", Text: "its tentative writes were damaged or lost with its data folder, and some may be missing"},
	{Kind: "clock", Text: "its clock is far off"},
	{Kind: "cloned", Text: "it has found two running machines with one identity"},
	{Kind: "crashed", Text: "a fault in the program has ended it"},
}

const (
	waitedMax = time.Minute
	// A camp without a link is ordinary, and a machine that stays silent for longer than awayMax has been put away.
	voterSilentMax, silentMax, awayMax = time.Minute, 48 * time.Hour, 7 * 24 * time.Hour
	backupAgeMax                       = 48 * time.Hour
)

// problemsOf says why a replica needs somebody. The list, the page and the metrics all go by this.
func problemsOf(r replica.FleetEntry, level release.Level, now time.Time) (problems []client.Trouble) {
	if r.Gone || r.Release == "" {
		return nil
	}
	add := func(has bool, kind, text string) {
		if has {
			problems = append(problems, client.Trouble{Kind: kind, Text: text})
		}
	}
	for bit, words := range troubleWords {
		add(r.Troubles&(1<<bit) != 0, words.Kind, words.Text)
	}
	isVoter := r.Role == wire.Voter
	add(r.Troubles>>len(troubleWords) != 0, "alarm", "it has an alarm that this release doesn't know")
	add(r.Level < level, "too_old", "its release is too old for the rules level")
	add(r.Tentative > 0 && (r.Waited > waitedMax || r.Lone() && r.Ago > census.LoneSilentAfter), "writes_waiting", "writes wait there for their commit")
	add(isVoter && r.Ago > voterSilentMax || !r.Lone() && silentMax < r.Ago && r.Ago < awayMax, "silent", "it has long been silent")
	add(isVoter && !strings.HasPrefix(r.Release, "0.3.") && now.Sub(time.Unix(r.BackedUp, 0)) > backupAgeMax, "no_backup", "it has no backup from the last two days")
	return problems
}

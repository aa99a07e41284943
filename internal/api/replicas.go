package api

import (
	"cmp"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"emberline/client"
	"emberline/internal/replica"
)

var (
	findParam      = param{name: "find", schema: text, doc: "give some text that the name or the site must have, in any case"}
	loneLimitParam = param{name: "lone_limit", schema: huma.Schema{Type: huma.TypeInteger, Minimum: new(0.0)},
		doc: "give the most lone replicas to list; those with writes that wait or too old a release are chosen first, and then the longest silent"}
)

func (o *operator) listReplicas(c *call) (any, error) {
	find, limited, limit := strings.ToLower(c.query.text(findParam)), c.query.text(loneLimitParam) != "", int(c.query.count(loneLimitParam, 31))
	if c.query.err != nil {
		return nil, c.query.err
	}
	list := slices.DeleteFunc(o.replicas(), func(r client.Replica) bool {
		return find != "" && !strings.Contains(strings.ToLower(r.Name), find) && !strings.Contains(strings.ToLower(r.Site), find)
	})
	all := len(list)
	if limited {
		list = limitLone(list, limit, uint8(o.node.Status().Level))
	}
	return &client.Replicas{Replicas: list, LeftOut: all - len(list)}, nil
}

// limitLone keeps the order of the list.
func limitLone(list []client.Replica, limit int, level uint8) []client.Replica {
	var lone []*client.Replica
	for i := range list {
		if list[i].Lone {
			lone = append(lone, &list[i])
		}
	}
	silence := func(r *client.Replica) float64 { return r.SilentS * oneIf(isSilent(r) && !r.Retired) }
	slices.SortFunc(lone, func(a, b *client.Replica) int {
		return cmp.Or(cmp.Compare(oneIf(needsCare(b, level)), oneIf(needsCare(a, level))), cmp.Compare(int(silence(b)), int(silence(a))), cmp.Compare(a.Name, b.Name))
	})
	kept := map[string]bool{}
	for _, r := range lone[:min(len(lone), limit)] {
		kept[r.Name] = true
	}
	return slices.DeleteFunc(list, func(r client.Replica) bool { return r.Lone && !kept[r.Name] })
}

func isSilent(r *client.Replica) bool { return r.SilentS > replica.LoneSilentAfter.Seconds() }

// needsCare is false for a lone replica that is only switched off.
func needsCare(r *client.Replica, level uint8) bool {
	const waitedS = 60
	return !r.Retired && (r.Tentative > 0 && (r.WaitedS > waitedS || isSilent(r)) || r.LevelMax < level)
}

func (o *operator) replicas() []client.Replica {
	fleet := o.node.Replicas()
	list := make([]client.Replica, len(fleet))
	for i, r := range fleet {
		list[i] = client.Replica{
			Name: r.Name, Site: r.Site, Role: r.Role.String(), Lone: r.Lone(), Retired: r.HasRetired(), Version: r.Release, LevelMax: uint8(r.Level),
			Commit: uint64(r.Commit), Lag: uint64(r.Lag), Tentative: int(r.Tentative), WaitedS: r.Waited.Seconds(), SilentS: r.Ago.Seconds(),
		}
	}
	return list
}

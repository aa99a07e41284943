package api

import (
	"log/slog"
	"net/http"
	"time"

	"emberline/client"
	"emberline/internal/node"
	"emberline/internal/trust"
)

// An operator serves the routes by which a cluster is watched and run. None of them heeds a session.
type operator struct {
	node     *node.Node
	identity *trust.Identity
	gate     *gate
	log      *slog.Logger
	metrics  func() http.Handler // built on first use: most laptops are never scraped
}

type health struct {
	Status string `json:"status"`
}

func (o *operator) getHealth(*call) (any, error) {
	return &health{Status: "ok"}, o.node.Health()
}

func (o *operator) getStatus(*call) (any, error) { return o.status(), nil }

func (o *operator) status() *client.Status {
	st := o.node.Status()
	answer := &client.Status{
		Replica: st.Replica, Site: st.Site, Role: st.Role,
		Commit: uint64(st.Commit), Digest: st.Digest, Tentative: st.Tentative,
		Truncated: uint64(st.Truncated), Received: uint64(st.Received), Horizon: uint64(st.Horizon),
		Primary: st.Primary, Ready: st.Ready, Stalled: st.Stalled, Refusing: st.Refusing, DiskLow: st.DiskLow, Revoked: st.Revoked, Alarm: st.Alarm,
		OutOfTouchS: st.OutOfTouch.Seconds(), OldFolder: st.OldFolder, Twins: st.Twins,
		Progress: client.Progress{ToSend: st.Progress.ToSend, ToFetch: st.Progress.ToFetch, LeftS: st.Progress.Left.Round(time.Second / 10).Seconds()},

		Build: ThisBuild(), Level: uint8(st.Level), FirstLevel: uint8(o.identity.FirstLevel()),
		UpgradeNeeded: st.UpgradeNeeded, Mismatches: o.node.Mismatches(),

		TentativeSeen: st.TentativeSeen, Executions: st.Executions, Rollbacks: st.Rollbacks,
		PrimaryChanges: st.PrimaryChanges, ReplayS: st.ReplayTime.Seconds(),
	}
	for _, h := range st.Holds {
		answer.Holds = append(answer.Holds, client.AwaitedHold{ID: h.ID, Site: h.Site, WaitsFor: h.Replicas})
	}
	if answer.Floor = uint64(st.Floor); st.Season.Commit != 0 {
		answer.ArchivedBefore, answer.ArchivedAt, answer.AwaitsBackup = st.Season.Before.Time(), st.Season.Commit, st.AwaitsBackup
	}
	for _, l := range st.Links {
		answer.Links = append(answer.Links, client.Link{
			Peer: l.Peer, Site: l.Site, Version: l.Release, LinkVersion: l.Version, Commit: uint64(l.Commit),
			Parent: l.Parent, Source: l.Source, Sent: l.Sent, Received: l.Received,
		})
	}
	overview := o.node.Overview()
	answer.Cluster, answer.Uncopied = o.identity.Cluster, overview.Uncopied
	answer.Voters, answer.Outlives = votersOf(overview.Voters), overview.Outlives
	for _, site := range overview.Sites {
		answer.Sites = append(answer.Sites, client.Site{
			Site: site.Name, Heard: site.Heard, SilentS: site.Silent.Seconds(), Lag: uint64(site.Lag), Backlog: site.Backlog,
		})
	}
	if lone := overview.Lone; lone.Count > 0 {
		answer.Lone = &client.Lone{Count: lone.Count, Linked: st.LoneLinks, Silent: lone.Silent, FirstSilent: lone.FirstSilent, Backlog: lone.Waiting}
	}
	return answer
}

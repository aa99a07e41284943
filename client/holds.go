package client

import (
	"context"
	"iter"
	"net/url"
	"time"
)

// When says at which times a hold is in force.
type When string

const (
	Always When = "always"
	CutOff When = "cut_off" // while its site is
)

// PutHold sets resources aside for a site, in the place of any hold with its id. While the hold is in
// force, a slot inside it goes only to a write of that site which was shown that very slot.
type PutHold struct {
	ID        string    `json:"id"`
	Site      string    `json:"site,omitzero"`
	Resources []string  `json:"resources" doc:"An empty list ends the hold, and then only id is needed."`
	Start     time.Time `json:"start,omitzero"`
	End       time.Time `json:"end,omitzero"`
	When      When      `json:"when,omitzero" enum:"always,cut_off"`
}

// EndHold returns the operation that ends a hold.
func EndHold(id string) *PutHold { return &PutHold{ID: id, Resources: []string{}} }

// SwitchHold is how the primary puts a hold in force, and how its keepers stand it down.
type SwitchHold struct {
	ID        string `json:"id"`
	IfVersion string `json:"if_version,omitzero"`
	InForce   bool   `json:"in_force" doc:"What the hold is after this write, if that was applied."`
	Act       string `json:"act,omitzero" enum:"join,call,answer,leave" doc:"What a keeper has done. Absent in a voter's switch."`
}

// A Keeper is a replica that may give covers under a hold, and so must answer before that is stood down.
type Keeper struct {
	Name          string `json:"name"`
	Replica       string `json:"replica,omitzero" doc:"The id of its key, if that is known."`
	ReplicaIssuer string `json:"replica_issuer,omitzero"`
	Server        bool   `json:"server,omitzero"`
	Back          bool   `json:"back,omitzero" doc:"It is one of several servers, and has called."`
	Answered      bool   `json:"answered,omitzero"`
	Left          bool   `json:"left,omitzero"`
}

// A Keeping is what a write says of the keepers of a hold.
type Keeping struct {
	Server bool       `json:"server,omitzero" doc:"Its author is a server."`
	Named  []Keeper   `json:"named,omitempty" doc:"Others that are to be keepers."`
	Asked  uint64     `json:"asked,omitzero" doc:"In an answer: the commit that asked for it."`
	After  []Position `json:"after,omitempty" doc:"In an answer: writes that must have committed."`
}

// An AwaitedHold stays in force until some replicas have answered, or a dispatcher ends or replaces it.
type AwaitedHold struct {
	ID       string   `json:"id"`
	Site     string   `json:"site"`
	WaitsFor []string `json:"waits_for" doc:"The names of those replicas."`
}

// A Hold is a hold as it stands.
type Hold struct {
	PutHold
	InForce    bool     `json:"in_force" doc:"As far as the replica knows. A site that is cut off doesn't hear that its hold has come into force."`
	State      State    `json:"state" enum:"tentative,committed"`
	Version    string   `json:"version" doc:"The id of the last write that put or switched it."`
	Opened     uint64   `json:"opened,omitzero" doc:"The commit that last put it or stood it down. Absent while tentative."`
	By         string   `json:"by" doc:"Who last put it."`
	Note       string   `json:"note,omitzero" doc:"The note of that write."`
	DivertedBy []string `json:"diverted_by,omitempty" doc:"The latest bookings that have diverted a slot from it since it was opened."`
}

// HoldsPage is one page of holds, by id.
type HoldsPage struct {
	Holds []Hold `json:"holds"`
	Next  string `json:"next,omitzero"`
}

// The causes that concern holds. Those named Breach are values of Result.Breach, as are token_revoked and replica_revoked.
const (
	OnHold  Cause = "on_hold"  // the wanted slot is kept for a site
	OwnHold Cause = "own_hold" // the site was cut off, and a choice inside its hold came first

	BreachDiverted  Cause = "diverted"
	BreachReleased  Cause = "released"
	BreachSameSite  Cause = "same_site"
	BreachEdited    Cause = "edited"
	BreachGap       Cause = "gap"
	BreachRetried   Cause = "retried"
	BreachUnfounded Cause = "unfounded"
)

// Holds yields the holds of a site, or of all sites if it is empty, by id.
func (c *Client) Holds(ctx context.Context, site string, opts ...Option) iter.Seq2[Hold, error] {
	r := get("/v1/holds", opts)
	if site != "" {
		r.query.Set("site", site)
	}
	return pages(ctx, c, r, func(p HoldsPage) ([]Hold, string) { return p.Holds, p.Next })
}

// Downtime takes a resource out of service for a window, which gets the id of its write. A Cancel of that id ends it.
type Downtime struct {
	Resource string    `json:"resource"`
	Start    time.Time `json:"start"`
	End      time.Time `json:"end"`
}

// A ServiceWindow is what a Downtime has left.
type ServiceWindow struct {
	ID    string    `json:"id"`
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
	State State     `json:"state" enum:"tentative,committed"`
	By    string    `json:"by"`
	Note  string    `json:"note,omitzero" doc:"The note of its write."`
}

// ServiceWindows lists those of one resource, by start.
type ServiceWindows struct {
	Windows []ServiceWindow `json:"service_windows"`
}

// ServiceWindows returns a resource's service windows that overlap a window. A zero time leaves that end open.
func (c *Client) ServiceWindows(ctx context.Context, resource string, from, to time.Time, opts ...Option) ([]ServiceWindow, error) {
	r := get("/v1/resources/"+url.PathEscape(resource)+"/service-windows", opts)
	r.setTime("from", from)
	r.setTime("to", to)
	list, err := call[ServiceWindows](ctx, c, r)
	return list.Windows, err
}

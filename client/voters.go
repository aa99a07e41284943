package client

import (
	"context"
	"net/http"
	"net/url"
	"strings"
)

// Voters lists the commit group, and at a voter also the other holders of a voter's
// certificate that are in reach.
type Voters struct {
	Voters []Voter `json:"voters"`
	AtRisk string  `json:"at_risk,omitzero" doc:"After the removal of lost voters: what may have been lost with them."`
}

// A Voter is one machine's place in the commit group.
type Voter struct {
	Name     string `json:"name"`
	Key      string `json:"key" doc:"Tells the machine from an earlier one of the same name."`
	Site     string `json:"site"`
	Standing string `json:"standing" enum:"primary,voter,learner,waiting,removed" doc:"Only the first two count toward a majority."`
	Absent   bool   `json:"absent,omitzero" doc:"The other voters have gone on without it. It counts again by itself, once it has caught up."`
	Why      string `json:"why,omitzero" doc:"What keeps it out of the group."`
	Linked   bool   `json:"linked" doc:"To the replica that answers. A voter links to all others, and a camp to two."`
	Commit   uint64 `json:"commit" doc:"Its highest commit, if it is linked."`

	SlowDiskS float64 `json:"slow_disk_s,omitzero" doc:"At a voter: how long that one last waited for its disk, if its last three waits each took half a second or more. If its disk hangs, how long it has waited so far."`
}

// The values of a Voter's Standing.
const (
	StandingPrimary = "primary"
	StandingVoter   = "voter"
	StandingLearner = "learner"
	StandingWaiting = "waiting"
	StandingRemoved = "removed"
)

// Voters returns the commit group as a replica knows it.
func (c *Client) Voters(ctx context.Context) (Voters, error) {
	return call[Voters](ctx, c, get("/v1/voters", nil))
}

// AddVoter gives a learner its vote without waiting for a second learner. Like the other
// changes, it takes an administrator's token and fails with ErrConflict if it is refused.
// It is attempted once, since a second try could hit the successor of the first's target.
func (c *Client) AddVoter(ctx context.Context, name string, opts ...Option) (Voters, error) {
	return callOnce[Voters](ctx, c, newRequest(http.MethodPut, "/v1/voters/"+url.PathEscape(name), opts))
}

// RemoveVoter takes a member out of the commit group for good. If a removed voter had its name, give its key.
func (c *Client) RemoveVoter(ctx context.Context, name string, opts ...Option) (Voters, error) {
	return callOnce[Voters](ctx, c, newRequest(http.MethodDelete, "/v1/voters/"+url.PathEscape(name), opts))
}

// RemoveLostVoters takes out voters that will never come back, and needs no primary. All
// remaining voters must answer, none with an empty or old data folder, and be a majority.
// It can take several seconds, so give it a Timeout.
func (c *Client) RemoveLostVoters(ctx context.Context, names []string, opts ...Option) (Voters, error) {
	r := newRequest(http.MethodDelete, "/v1/voters/"+url.PathEscape(strings.Join(names, ",")), opts)
	r.query.Set("lost", "true")
	return callOnce[Voters](ctx, c, r)
}

// ForceElection has the voters in reach elect a primary after a restore, or without the camps' consent.
// The caller vouches that no other voter is running. It is refused until GiveUp names every site that is not heard.
func (c *Client) ForceElection(ctx context.Context, opts ...Option) (Voters, error) {
	return callOnce[Voters](ctx, c, newRequest(http.MethodPost, "/v1/force-election", opts))
}

// GiveUp lets ForceElection lose the final results that only these sites hold.
func GiveUp(sites ...string) Option {
	return func(r *request) {
		if len(sites) > 0 {
			r.query.Set("give_up", strings.Join(sites, ","))
		}
	}
}

// HandOver makes the named voter the primary, or with no name any other than the present one.
func (c *Client) HandOver(ctx context.Context, to string, opts ...Option) (Voters, error) {
	r := newRequest(http.MethodPost, "/v1/handover", opts)
	r.query.Set("to", to)
	return callOnce[Voters](ctx, c, r)
}

package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"emberline/client"
	"emberline/internal/commit"
	"emberline/internal/node"
	"emberline/internal/replica"
	"emberline/internal/trust"
)

var (
	voterParam  = param{name: "name", in: "path", required: true, schema: text, doc: "give the name of a member of the commit group; to remove one, its key will do too"}
	lostParam   = param{name: "lost", schema: huma.Schema{Type: huma.TypeBoolean}, doc: "give true if the voter will never come back; the name may then be several, with commas between them"}
	giveUpParam = param{name: "give_up", schema: text, doc: "give the sites whose final results may be lost, with commas between them; " + commit.AllLone + " stands for all the lone replicas among them, and " + commit.AllLaptops + " for the laptops that can't be asked"}
	heirParam   = param{name: "to", schema: text, doc: "give the name of a voter, or leave it out for the one that is most up to date"}
)

// voterRoutes may be asked of any voter. A change is answered, with the list, once it has taken effect.
func (o *operator) voterRoutes() []route {
	refusals := []int{http.StatusForbidden, http.StatusNotFound, http.StatusConflict, http.StatusServiceUnavailable}
	return []route{{
		method: http.MethodGet, path: "/v1/voters", rights: trust.Read, sessionless: true, serve: o.listVoters,
		name: "list-voters", summary: "The commit group, as this replica knows it", answer: client.Voters{},
	}, {
		method: http.MethodPut, path: "/v1/voters/{name}", rights: trust.Admin, sessionless: true, serve: o.addVoter,
		name: "add-voter", summary: "Give a learner its vote now, even if the number of voters is then even",
		params: []param{voterParam, timeoutParam}, answer: client.Voters{}, problems: refusals,
	}, {
		method: http.MethodDelete, path: "/v1/voters/{name}", rights: trust.Admin, sessionless: true, serve: o.removeVoter,
		name: "remove-voter", summary: "Take a member out of the commit group, and bar its key for good",
		params: []param{voterParam, lostParam, timeoutParam}, answer: client.Voters{}, problems: refusals,
	}, {
		method: http.MethodPost, path: "/v1/force-election", rights: trust.Admin, sessionless: true, serve: o.forceElection,
		name: "force-election", summary: "Have the voters in reach elect a primary on an administrator's word",
		params: []param{giveUpParam, timeoutParam}, answer: client.Voters{}, problems: refusals,
	}, {
		method: http.MethodPost, path: "/v1/handover", rights: trust.Admin, sessionless: true, serve: o.handOver,
		name: "hand-over", summary: "Make another voter the primary",
		params: []param{heirParam, timeoutParam}, answer: client.Voters{}, problems: refusals,
	}}
}

func (o *operator) listVoters(*call) (any, error) { return o.voters(), nil }

func (o *operator) voters() *client.Voters {
	return &client.Voters{Voters: votersOf(o.node.Overview().Voters)}
}

func (o *operator) addVoter(c *call) (any, error) {
	return o.changeGroup(c, commit.Promote, c.r.PathValue(voterParam.name))
}

func (o *operator) removeVoter(c *call) (any, error) {
	name := c.r.PathValue(voterParam.name)
	switch lost := c.query.flag(lostParam); {
	case c.query.err != nil:
		return nil, c.query.err
	case lost:
		return o.removeLost(c, name)
	}
	return o.changeGroup(c, commit.Remove, name)
}

func (o *operator) removeLost(c *call, names string) (any, error) {
	group, err := o.changeGroup(c, commit.RemoveLost, names)
	if err != nil {
		return nil, err
	}
	group.AtRisk = fmt.Sprintf("Writes that %[1]s had accepted and passed to no other replica are gone. "+
		"Nothing final is lost, unless a remaining voter's data folder has been put back from a copy. "+
		"In that case, commits that only %[1]s and replicas out of reach had are gone too: "+
		"their numbers are given out again, and a replica that holds them will raise an alarm.", strings.ReplaceAll(names, ",", " and "))
	o.log.Warn("removed as lost", "voters", names, "by", c.caller.Name)
	return group, nil
}

func (o *operator) forceElection(c *call) (any, error) {
	group, err := o.changeGroup(c, commit.Force, c.query.text(giveUpParam))
	if err != nil {
		return nil, err
	}
	group.AtRisk = "If a voter that is out of reach had gone on without these, or if these have old data folders, then commits that no replica in reach had are gone: " +
		"their numbers are given out again, and a replica that holds them will raise an alarm."
	o.log.Warn("an election was forced", "by", c.caller.Name, "given_up", clip(c.query.text(giveUpParam)))
	return group, nil
}

func (o *operator) handOver(c *call) (any, error) {
	return o.changeGroup(c, commit.HandOver, c.query.text(heirParam))
}

func (o *operator) changeGroup(c *call, op commit.Op, name string) (*client.Voters, error) {
	ctx, cancel := c.patience()
	defer cancel()
	o.log.Info("a change of the commit group was asked for", "by", c.caller.Name, "method", c.r.Method, "url", clip(c.r.URL.RequestURI()))
	err := o.node.ChangeGroup(ctx, op, name, func() error { return o.gate.refuseRevoked(c.caller) })
	_, refused := errors.AsType[commit.Refusal](err)
	_, unfinished := errors.AsType[node.Unfinished](err)
	switch {
	case unfinished:
		return nil, problem(http.StatusServiceUnavailable, "", "time ran out, and the change may yet come about: "+err.Error(),
			"look at the list of voters, and ask again with a longer timeout; commits that were fetched are kept")
	case refused:
		return nil, problem(http.StatusConflict, "", err.Error(), "nothing has changed")
	case errors.Is(err, commit.ErrNoMember):
		return nil, problem(http.StatusNotFound, "", quote(name)+": "+err.Error(), "a new voter becomes a member by itself, once it has joined and started")
	case errors.Is(err, context.DeadlineExceeded):
		return nil, problem(http.StatusServiceUnavailable, "", "the change was not seen in time, and may yet come about; it takes a primary and a majority of the voters",
			"look at the list of voters before asking again")
	case err != nil:
		return nil, err
	}
	return o.voters(), nil
}

func votersOf(statuses []replica.VoterStatus) (voters []client.Voter) {
	for _, v := range statuses {
		voters = append(voters, client.Voter{
			Name: v.Name, Key: v.Key.String(), Site: v.Site, Standing: string(v.Standing), Absent: v.Absent, Why: v.Obstacle, Linked: v.Linked, Commit: v.Commit,
			SlowDiskS: v.SlowDisk.Round(time.Millisecond).Seconds(),
		})
	}
	return voters
}

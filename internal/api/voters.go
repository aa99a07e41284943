package api

import (
	"context"
	"errors"
	"net/http"

	"emberline/client"
	"emberline/internal/commit"
	"emberline/internal/replica"
	"emberline/internal/trust"
)

var (
	voterParam = param{name: "name", in: "path", required: true, schema: text, doc: "give the name of a member of the commit group"}
	heirParam  = param{name: "to", schema: text, doc: "give the name of a voter, or leave it out for the one that is most up to date"}
)

// voterRoutes may be asked of any voter. A change is answered, with the list, once it has taken effect.
func (s *Server) voterRoutes() []route {
	refusals := []int{http.StatusForbidden, http.StatusNotFound, http.StatusConflict, http.StatusServiceUnavailable}
	return []route{{
		method: http.MethodGet, path: "/v1/voters", rights: trust.Crew, sessionless: true, serve: s.listVoters,
		name: "list-voters", summary: "The commit group, as this replica knows it", answer: client.Voters{},
	}, {
		method: http.MethodPut, path: "/v1/voters/{name}", rights: trust.Admin, sessionless: true, serve: s.addVoter,
		name: "add-voter", summary: "Give a learner its vote now, even if the number of voters is then even",
		params: []param{voterParam, timeoutParam}, answer: client.Voters{}, problems: refusals,
	}, {
		method: http.MethodDelete, path: "/v1/voters/{name}", rights: trust.Admin, sessionless: true, serve: s.removeVoter,
		name: "remove-voter", summary: "Take a member out of the commit group, and bar its key for good",
		params: []param{voterParam, timeoutParam}, answer: client.Voters{}, problems: refusals,
	}, {
		method: http.MethodPost, path: "/v1/handover", rights: trust.Admin, sessionless: true, serve: s.handOver,
		name: "hand-over", summary: "Make another voter the primary",
		params: []param{heirParam, timeoutParam}, answer: client.Voters{}, problems: refusals,
	}}
}

func (s *Server) listVoters(*call) (any, error) {
	return &client.Voters{Voters: votersOf(s.Node.Overview().Voters)}, nil
}

func (s *Server) addVoter(c *call) (any, error) {
	return s.changeGroup(c, commit.Promote, c.r.PathValue(voterParam.name))
}

func (s *Server) removeVoter(c *call) (any, error) {
	return s.changeGroup(c, commit.Remove, c.r.PathValue(voterParam.name))
}

func (s *Server) handOver(c *call) (any, error) {
	return s.changeGroup(c, commit.HandOver, c.query.text(heirParam))
}

func (s *Server) changeGroup(c *call, op commit.Op, name string) (any, error) {
	ctx, cancel := c.patience()
	defer cancel()
	s.Log.Info("a change of the commit group was asked for", "by", c.caller.Name, "method", c.r.Method, "url", clip(c.r.URL.RequestURI()))
	err := s.Node.ChangeGroup(ctx, op, name)
	_, refused := errors.AsType[commit.Refusal](err)
	switch {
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
	return s.listVoters(c)
}

func votersOf(statuses []replica.VoterStatus) (voters []client.Voter) {
	for _, v := range statuses {
		voters = append(voters, client.Voter{
			Name: v.Name, Key: v.Key.String(), Site: v.Site, Standing: string(v.Standing), Why: v.Obstacle, Linked: v.Linked, Commit: v.Commit,
		})
	}
	return voters
}

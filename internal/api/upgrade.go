package api

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"emberline/client"
	"emberline/internal/booking"
	"emberline/internal/release"
	"emberline/internal/replica"
	"emberline/internal/schema"
	"emberline/internal/session"
	"emberline/internal/trust"
)

var (
	levelParam = param{name: "level", schema: huma.Schema{Type: huma.TypeInteger, Minimum: new(1.0), Maximum: new(255.0)},
		doc: "give a rules level, or leave it out for the highest that this voter supports"}
	upgradeIDParam = param{name: "id", schema: huma.Schema{Type: huma.TypeString, Pattern: idPattern, MaxLength: new(booking.IDMax)}, doc: "give an id for the write, or leave it out to have one assigned"}
	yesParam       = param{name: "yes", schema: huma.Schema{Type: huma.TypeBoolean}, doc: "give true to go on although some replicas would stop"}
)

func (o *operator) upgradeRoutes() []route {
	return []route{{
		method: http.MethodGet, path: "/v1/replicas", rights: trust.Read, sessionless: true, serve: o.listReplicas,
		name: "list-replicas", summary: "At a voter: every replica, as last heard of", params: []param{findParam, problemsParam, loneLimitParam}, answer: client.Replicas{},
	}, {
		method: http.MethodGet, path: "/v1/upgrade", rights: trust.Read, sessionless: true,
		serve: func(c *call) (any, error) { return o.planUpgrade(c) },
		name:  "plan-upgrade", summary: "What raising the rules level would do",
		params: []param{levelParam}, answer: client.UpgradePlan{},
	}, {
		method: http.MethodPost, path: "/v1/upgrade", rights: trust.Admin, sessionless: true, serve: o.upgrade,
		name: "upgrade", summary: "Raise the rules level for good, if every voter supports it",
		params: []param{levelParam, yesParam, upgradeIDParam, timeoutParam}, answer: client.UpgradePlan{},
		problems: []int{http.StatusForbidden, http.StatusConflict, http.StatusServiceUnavailable, http.StatusInsufficientStorage},
	}}
}

// ThisBuild returns what the running program speaks.
func ThisBuild() client.Build {
	b := release.This()
	return client.Build{Version: b.Name, LinkMin: b.LinkMin, LinkMax: b.LinkMax, FolderFormat: b.Folder, LevelMax: uint8(b.Level)}
}

func (o *operator) planUpgrade(c *call) (*client.UpgradePlan, error) {
	plan := &client.UpgradePlan{Level: uint8(o.node.Status().Level), To: uint8(release.LevelMax)}
	if given := c.query.text(levelParam); given != "" {
		level, err := strconv.ParseUint(given, 10, 8)
		if plan.To = uint8(level); err != nil || level == 0 {
			c.query.refuse(levelParam)
			return nil, c.query.err
		}
	}
	if plan.To <= plan.Level {
		plan.To = plan.Level // it is never lowered
	} else {
		plan.Obstacles = o.node.LevelObstacles(release.Level(plan.To))
	}
	for _, r := range o.replicas() {
		if r.LevelMax < plan.To {
			plan.WouldStop = append(plan.WouldStop, r)
		}
	}
	return plan, nil
}

func (o *operator) upgrade(c *call) (any, error) {
	yes := c.query.flag(yesParam)
	if c.query.err != nil {
		return nil, c.query.err
	}
	id := c.query.text(upgradeIDParam)
	if p := fieldProblem(booking.ValidateID(id)); id != "" && p != nil {
		return nil, p
	}
	plan, err := o.planUpgrade(c)
	switch {
	case err != nil || plan.To == plan.Level:
		return plan, err
	case len(plan.Obstacles) > 0:
		return nil, problem(http.StatusConflict, "", fmt.Sprintf("level %d is refused: %s", plan.To, strings.Join(plan.Obstacles, "; ")),
			"nothing has changed; run a release that supports it on every voter and learner, and ask again")
	case len(plan.WouldStop) > 0 && !yes:
		return nil, problem(http.StatusConflict, "yes", fmt.Sprintf("%d replicas would stop, such as %s", len(plan.WouldStop), plan.WouldStop[0].Name),
			"nothing has changed; GET /v1/upgrade lists them, and yes=true goes on all the same")
	}
	o.log.Info("a higher rules level was asked for", "by", c.caller.Name, "level", plan.To)
	request := booking.Request{Op: booking.Upgrade, Level: release.Level(plan.To), By: o.identity.Author(c.caller)}
	results, err := o.node.Submit(c.r.Context(), &replica.WriteCall{
		Writes: []replica.Write{{ID: id, Request: &request}}, Token: c.bearer, Session: new(session.Session), Wait: c.query.timeout,
	})
	switch c.stored = err == nil; {
	case err != nil:
		return nil, err
	case results[0].Commit == 0:
		return nil, problem(http.StatusServiceUnavailable, "", "the upgrade is write "+results[0].ID+", which will take effect once there is a primary to commit it",
			"roll no voter back, and watch the level in /v1/status")
	case results[0].Outcome != schema.Applied:
		return nil, problem(http.StatusConflict, "", "the primary rejected the upgrade: "+results[0].Reason, "nothing has changed")
	}
	plan.Level = plan.To
	return plan, nil
}

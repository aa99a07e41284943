package api

import (
	"net/http"
	"strings"

	"emberline/internal/node"
	"emberline/internal/trust"
)

// A gate judges access tokens.
type gate struct {
	node     *node.Node
	identity *trust.Identity
}

// verify says whose a token is, if this cluster issued it and it has not expired.
func (g *gate) verify(token string) (trust.Caller, error) {
	return g.identity.VerifyBy(g.node.TokenTime, token)
}

// authorize sets the call's bearer and caller.
func (g *gate) authorize(c *call, rt route) error {
	scheme, bearer, _ := strings.Cut(c.r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return problem(http.StatusUnauthorized, "Authorization", "no bearer token", "send Authorization: Bearer TOKEN")
	}
	var err error
	c.bearer = strings.TrimSpace(bearer)
	if c.caller, err = g.judge(c.bearer); err != nil {
		return err
	}
	if rights := c.caller.Rights; !rights.Allows(rt.rights) && !(rt.writes && rights == trust.Track) { // each write is judged too
		return forbidden("Authorization", rt.rights)
	}
	return nil
}

// oversees reports whether the caller's lists are about everybody, unless it asks for less.
func (c *call) oversees() bool {
	return c.caller.Rights >= trust.Dispatcher || c.caller.Rights < trust.Crew
}

// judge says whose a token is, if it is good just now.
func (g *gate) judge(token string) (trust.Caller, error) {
	caller, err := g.verify(token)
	if err != nil {
		return caller, problem(http.StatusUnauthorized, "Authorization", clip(err.Error()), "ask this cluster's administrator for a token")
	}
	return caller, g.refuseRevoked(caller)
}

// recheck is asked by whatever may have waited, since the token may have expired or been revoked meanwhile.
func (g *gate) recheck(c *call) error {
	_, err := g.judge(c.bearer)
	return err
}

func (g *gate) refuseRevoked(caller trust.Caller) error {
	if g.node.Barred().Token(g.identity.Author(caller)) {
		return problem(http.StatusUnauthorized, "Authorization", "the token has been revoked", "ask this cluster's administrator for another")
	}
	return nil
}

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
func (g *gate) authorize(c *call, needed trust.Rights) error {
	scheme, bearer, _ := strings.Cut(c.r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return problem(http.StatusUnauthorized, "Authorization", "no bearer token", "send Authorization: Bearer TOKEN")
	}
	var err error
	c.bearer = strings.TrimSpace(bearer)
	if c.caller, err = g.verify(c.bearer); err != nil {
		return problem(http.StatusUnauthorized, "Authorization", clip(err.Error()), "ask this cluster's administrator for a token")
	}
	if err := g.refuseRevoked(c.caller); err != nil {
		return err
	}
	if c.caller.Rights < needed {
		return forbidden("Authorization", needed)
	}
	return nil
}

// refuseRevoked is asked before a call, and again by whatever may have waited since.
func (g *gate) refuseRevoked(caller trust.Caller) error {
	if g.node.Barred().Token(g.identity.Author(caller)) {
		return problem(http.StatusUnauthorized, "Authorization", "the token has been revoked", "ask this cluster's administrator for another")
	}
	return nil
}

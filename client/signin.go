package client

import (
	"context"
	"net/http"
)

// A SignInCode stands in for a token, once and for a few minutes, at the replica that made it.
type SignInCode struct {
	Code     string   `json:"code" doc:"Eight letters and digits, with a dash in the middle. While somebody is guessing codes it has four such groups of four."`
	ExpiresS float64  `json:"expires_s" doc:"How long it lasts."`
	Link     string   `json:"link" doc:"Opens the page and signs in. It has the address given as page, or else the one at which the replica was asked."`
	QR       []string `json:"qr" doc:"The link as a QR code without its margin: a string for each row, with 1 for a dark square."`
}

// SignIn asks for the token behind a code.
type SignIn struct {
	Code string `json:"code" doc:"Case, spaces and dashes don't matter."`
}

// SignedIn answers a SignIn.
type SignedIn struct {
	Token string `json:"token"`
}

// NewSignInCode returns a code by which another device gets this client's own token. It withdraws
// that token's earlier code.
func (c *Client) NewSignInCode(ctx context.Context) (SignInCode, error) {
	r := newRequest(http.MethodPost, "/v1/sign-in-codes", nil)
	if len(c.urls) == 1 {
		r.query.Set("page", c.urls[0]) // which a replica behind a proxy doesn't know
	}
	return call[SignInCode](ctx, c, r)
}

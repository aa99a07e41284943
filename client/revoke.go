package client

import (
	"context"
	"time"
)

// Revoke shuts out a replica, a token, or a name's tokens so far, for good. It names one of
// the three, and takes an administrator. Their writes that commit after it are rejected.
type Revoke struct {
	Replica      string    `json:"replica,omitzero" doc:"A replica's key. Its name can be enrolled again."`
	Issued       bool      `json:"issued,omitzero" doc:"With replica: also every laptop and token that it has signed or ever signs."`
	Token        string    `json:"token,omitzero" doc:"A token's id."`
	Name         string    `json:"name,omitzero" doc:"A name, whose tokens are revoked if they were issued before issued_before."`
	IssuedBefore time.Time `json:"issued_before,omitzero" doc:"A whole second, by the clock of whoever issued the tokens."`
	Note         string    `json:"note,omitzero"`
}

// A Revocation is a Revoke that is in force at a replica.
type Revocation struct {
	ID     string `json:"id" doc:"Of its write."`
	State  State  `json:"state" enum:"tentative,committed"`
	By     string `json:"by"`
	Revoke Revoke `json:"revoke"`
}

// Revocations lists the committed ones in order, and then the tentative.
type Revocations struct {
	Revocations []Revocation `json:"revocations"`
}

// An Author is who made a write, by what right, and where.
type Author struct {
	Name          string    `json:"name"`
	Rights        string    `json:"rights" enum:"crew,dispatcher,admin,track"`
	Token         string    `json:"token" doc:"The token's id."`
	Issued        time.Time `json:"issued,omitzero" doc:"When the token was."`
	TokenIssuer   string    `json:"token_issuer,omitzero" doc:"The key of the server that issued it; absent for the cluster's authority."`
	Replica       string    `json:"replica" doc:"The key of the replica that accepted the write."`
	ReplicaIssuer string    `json:"replica_issuer,omitzero" doc:"The key of the server that enrolled that; absent for the authority."`
}

// A Key is a replica that another knows of. A name that was enrolled twice has two.
type Key struct {
	Name    string `json:"name"`
	Role    string `json:"role"`
	Key     string `json:"key,omitzero" doc:"Absent if the answering replica has only heard of it."`
	Issuer  string `json:"issuer,omitzero" doc:"The key of the server that enrolled it; absent for the cluster's authority."`
	Linked  bool   `json:"linked"`
	Revoked bool   `json:"revoked"`
	Removed bool   `json:"removed,omitzero" doc:"It is a voter's that has been removed from the commit group."`

	EnrolledBy time.Time `json:"enrolled_by,omitzero" doc:"At a voter: a time by which the key had been heard of, and so had got its own token."`
}

// Keys lists replicas by name.
type Keys struct {
	Keys []Key `json:"keys"`
}

// Revocations returns what a replica knows to be revoked.
func (c *Client) Revocations(ctx context.Context, opts ...Option) ([]Revocation, error) {
	answer, err := call[Revocations](ctx, c, get("/v1/revocations", opts))
	return answer.Revocations, err
}

// Keys returns the replicas that a replica has linked with, enrolled or heard of, and itself.
func (c *Client) Keys(ctx context.Context) ([]Key, error) {
	answer, err := call[Keys](ctx, c, get("/v1/keys", nil))
	return answer.Keys, err
}

package trust

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"emberline/internal/schema"
)

// A warrant shows that a replica was given a token, without giving the token away. It is a
// signature by the token's key, followed by the token's grant.

const warrantPurpose = "warrant"

// Warrant signs with a token's key that this replica may use the token for a scope. The
// author must be the token's, or no peer would take what is written under the warrant.
func (i *Identity) Warrant(author schema.Author, token string, scope []byte) ([]byte, error) {
	t, err := i.shown(token)
	if err != nil {
		return nil, err
	}
	if i.Author(t.caller) != author {
		return nil, fmt.Errorf("the token of %s does not fit the author %+v", t.caller.Name, author)
	}
	signature, err := t.secret.Sign(nil, slices.Concat(i.PublicKey(), scope), signing(i.Cluster, warrantPurpose))
	return append(signature, t.text...), err
}

// Warranted checks that a warrant is for this holder and scope, and returns the author that
// it lets the holder name. It can't tell when the warrant was made, so it ignores expiry.
func (i *Identity) Warranted(holder Holder, scope, warrant []byte) (schema.Author, error) {
	if len(warrant) < SignatureSize {
		return schema.Author{}, errors.New("there is no warrant")
	}
	g, err := i.parseGrant(string(warrant[SignatureSize:]))
	if err != nil {
		return schema.Author{}, fmt.Errorf("not a grant of cluster %s: %w", i.Cluster, err)
	}
	message := slices.Concat(holder.key, scope)
	if ed25519.VerifyWithOptions(g.key, message, warrant[:SignatureSize], signing(i.Cluster, warrantPurpose)) != nil {
		return schema.Author{}, fmt.Errorf("%s was not given the token of %s", holder.Name, g.caller.Name)
	}
	return g.caller.via(holder.Credential), nil
}

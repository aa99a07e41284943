package trust

import (
	"crypto/ed25519"
	"fmt"
	"net/url"
	"time"

	"emberline/internal/schema"
)

// FirstTokenName is the name in the administrator's token that the first voter gets. Every other machine's token has
// the machine's own name. So that a revocation can find this one too, the root certificate pairs its id with that voter's key.
const FirstTokenName = "admin"

const founderFormat = "founder:%16s:%16s"

// Found creates a cluster. It returns the authority, and the identity and the token of the first voter.
func Found(first Subject) (*Authority, *Identity, string, error) {
	a, err := NewAuthority()
	if err != nil {
		return nil, nil, "", err
	}
	public, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, nil, "", err
	}
	token, err := a.Token(FirstTokenName, Admin, time.Time{})
	if err != nil {
		return nil, nil, "", err
	}
	a.root.URIs = append(a.root.URIs, &url.URL{Scheme: "emberline", Opaque: fmt.Sprintf(founderFormat, KeyIDOf(public), Claimed(token).Token.ID)})
	if a.root, err = sign(a.root, a.root, keyOf(a.root), a.key); err != nil {
		return nil, nil, "", err
	}
	chain, err := a.Certify(first, public)
	if err != nil {
		return nil, nil, "", err
	}
	id, err := NewIdentity(key, chain)
	return a, id, token, err
}

// Founder returns the first voter's key and the id of its token. A cluster that began before 0.3.1 has no record of them.
func (i *Identity) Founder() (key, token KeyID, known bool) {
	for _, uri := range i.authority.URIs {
		var keyText, tokenText string
		if _, err := fmt.Sscanf(uri.Opaque, founderFormat, &keyText, &tokenText); err == nil {
			key, _ = schema.ParseKeyID(keyText)
			token, known = schema.ParseKeyID(tokenText)
		}
	}
	return key, token, known
}

package trust

import (
	"crypto/x509"

	"emberline/internal/schema"
)

// Credential returns what a revocation would name this replica by.
func (i *Identity) Credential() schema.Credential { return i.credential }

// Author returns the author of the writes that this replica accepts from a caller.
func (i *Identity) Author(c Caller) schema.Author { return c.via(i.credential) }

func (c Caller) via(replica schema.Credential) schema.Author {
	return schema.Author{Name: c.Name, Rights: c.Rights, Token: c.Token, Issued: c.Issued, Via: replica}
}

// credentialOf takes a chain that has passed checkMember.
func credentialOf(chain []*x509.Certificate) schema.Credential {
	c := schema.Credential{ID: KeyIDOf(keyOf(chain[0]))}
	if len(chain) > 1 {
		c.Issuer = KeyIDOf(keyOf(chain[1]))
	}
	return c
}

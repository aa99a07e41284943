package column

import (
	"encoding/binary"

	"emberline/internal/schema"
)

type author = term[authorKey, trail]

// An authorKey is who made a write, and where.
type authorKey struct {
	schema.Author
	site string
}

// A byline is what a row says of its author. A request says all, a result gives the name,
// and an opaque row says nothing that the model can read.
type byline struct {
	authorKey
	named, whole bool
}

// fits reports whether a row with this byline could be the author's.
func (b *byline) fits(a *author) bool {
	return a != nil && (!b.named || a.key.Name == b.Name) && (!b.whole || a.key == b.authorKey)
}

// author codes the author of a new sender: one that fits, or else that of the byline.
func (m *model) author(fitting *author, by authorKey) *author {
	if fitting != nil {
		by = fitting.key
	}
	return m.authors.code(m, m.rare(), by, m.lastAuthor, (*model).spellAuthor)
}

func (m *model) spellAuthor(a authorKey) authorKey {
	return authorKey{
		Author: schema.Author{
			Name:   m.label(a.Name),
			Rights: schema.Rights(small(m, uint8(a.Rights), uint8(schema.Admin))),
			Token:  m.credential(a.Token),
			Issued: uint32(m.number(m.rare(), uint64(a.Issued))),
			Via:    m.credential(a.Via),
		},
		site: m.label(a.site),
	}
}

func (m *model) revocation(r schema.Revocation) schema.Revocation {
	return schema.Revocation{
		Replica: m.keyID(r.Replica), Issued: m.flag(colRare, r.Issued), Token: m.keyID(r.Token),
		Name: m.label(r.Name), Before: uint32(m.number(colRare, uint64(r.Before))),
	}
}

func (m *model) credential(c schema.Credential) schema.Credential {
	return schema.Credential{ID: m.keyID(c.ID), Issuer: m.keyID(c.Issuer)}
}

func (m *model) keyID(k schema.KeyID) schema.KeyID {
	return m.keys.code(m, m.rare(), k, nil, func(m *model, k schema.KeyID) schema.KeyID {
		binary.LittleEndian.PutUint64(k[:], m.bits(binary.LittleEndian.Uint64(k[:]), 64))
		return k
	}).key
}

// credentials codes those to which an answer was given.
func (m *entryModel) credentials(col column, c schema.Credentials, guess *term[schema.Credentials, struct{}]) *term[schema.Credentials, struct{}] {
	return m.given.code(m.model, col, c, guess, func(m *model, c schema.Credentials) schema.Credentials {
		return schema.Credentials{Token: m.credential(c.Token), Issued: uint32(m.number(colRare, uint64(c.Issued))), Via: m.credential(c.Via)}
	})
}

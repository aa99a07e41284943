package column

import (
	"encoding/binary"

	"emberline/internal/booking"
)

type author = term[booking.Author, struct{}]

// An authorForm says how much of its author an entry has kept.
type authorForm uint8

const (
	authorWhole authorForm = iota
	authorNamed
	authorAbsent
)

func formOf(a booking.Author) authorForm {
	switch a {
	case booking.Author{}:
		return authorAbsent
	case booking.Author{Name: a.Name}:
		return authorNamed
	}
	return authorWhole
}

// of returns what an entry in this form keeps of a.
func (f authorForm) of(a booking.Author) booking.Author {
	switch f {
	case authorAbsent:
		return booking.Author{}
	case authorNamed:
		return booking.Author{Name: a.Name}
	}
	return a
}

// author codes the author of a new sender: one that fits, or else that of m.request.
func (m *model) author(fitting *author) *author {
	a := m.request.By
	if fitting != nil {
		a = fitting.key
	}
	var guess *author
	if m.lastSender != nil {
		guess = m.lastSender.key.author
	}
	return m.authors.code(m, colRare, a, guess, (*model).spellAuthor)
}

func (m *model) spellAuthor(a booking.Author) booking.Author {
	return booking.Author{
		Name:   m.label(a.Name),
		Rights: booking.Rights(m.count(colRare, int(a.Rights), int(booking.Admin))),
		Token:  m.credential(a.Token),
		Issued: uint32(m.number(colRare, uint64(a.Issued))),
		Via:    m.credential(a.Via),
	}
}

func (m *model) revocation(r booking.Revocation) booking.Revocation {
	return booking.Revocation{
		Replica: m.keyID(r.Replica), Issued: m.flag(colRare, r.Issued), Token: m.keyID(r.Token),
		Name: m.label(r.Name), Before: uint32(m.number(colRare, uint64(r.Before))),
	}
}

func (m *model) credential(c booking.Credential) booking.Credential {
	return booking.Credential{ID: m.keyID(c.ID), Issuer: m.keyID(c.Issuer)}
}

func (m *model) keyID(k booking.KeyID) booking.KeyID {
	return m.keys.code(m, colRare, k, nil, func(m *model, k booking.KeyID) booking.KeyID {
		binary.LittleEndian.PutUint64(k[:], m.bits(binary.LittleEndian.Uint64(k[:]), 64))
		return k
	}).key
}

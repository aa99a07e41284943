package column

import (
	"emberline/internal/schema"
)

// This file codes the attributes of results, from link version 4 on. Few combinations occur, apart from some values that are coded by themselves.

// An attributesHead is the attributes of a result. If it is cut, those values are empty.
type attributesHead struct {
	text string
	cut  bool
}

func spellAttributesHead(m *model, h attributesHead) attributesHead {
	return attributesHead{m.spell(h.text), m.bit(h.cut)}
}

// attributesHeadOf returns a head that is good until the next use of m.scratch.
func (m *entryModel) attributesHeadOf(attributes string, w *schema.Shortage) attributesHead {
	b, cut := m.scratch[:0], false
	for in := schema.ReadRow(attributes); in.Rest() != ""; {
		tag, value := in.Byte(), in.Text()
		if tag == schema.TagPlaces && !arePlaces(value, w) {
			return attributesHead{text: attributes}
		} else if tag == schema.TagPlaces || tag == schema.TagBooking {
			value, cut = "", true
		}
		b = schema.AppendAttribute(b, tag, value)
	}
	m.scratch = b
	return attributesHead{frozen(b), cut}
}

var noShortage schema.Shortage

func (m *entryModel) resultAttributes(from *sender) {
	r, w := &m.result, &noShortage
	for i := range r.Effects {
		if e := &r.Effects[i]; e.Kind == schema.PutShortage {
			w = &e.Shortage
		}
	}
	var h attributesHead
	var given schema.RowReader
	if !m.decoding {
		h, given = m.attributesHeadOf(r.Attributes, w), schema.ReadRow(r.Attributes)
	}
	col := colAttributes.by(int(r.Outcome)<<2 | oneIf(len(r.Effects) > 0)<<1 | oneIf(w != &noShortage))
	if h = m.attributeHeads.code(m.model, col, h, nil, spellAttributesHead).key; !h.cut {
		r.Attributes = m.repeat(h.text)
		return
	}
	b := m.scratch[:0]
	for in := schema.ReadRow(m.repeat(h.text)); in.Rest() != "" && m.err == nil; {
		var start int
		tag, kept := in.Byte(), in.Text()
		_, value := given.Byte(), given.Text()
		switch b, start = schema.BeginText(append(b, tag)); tag {
		case schema.TagPlaces:
			m.expand(len(w.Asked))
			b = m.wantedPlaces(b, value, w)
		case schema.TagBooking:
			b = append(b, m.reference(value, from)...)
		default:
			b = append(b, kept...)
		}
		b = schema.EndText(b, start)
	}
	m.scratch, r.Attributes = b, frozen(b)
}

package column

import (
	"emberline/internal/booking"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
)

// A fallbackShape is a fallback without the parts that vary most. People and their
// programs keep to a few of them.
type fallbackShape struct {
	kind                      string
	withinM                   uint32
	shift, until              int32
	tags                      uint8
	named, placed, restricted bool
}

func spellFallback(m *model, s fallbackShape) fallbackShape {
	if !m.isOldFile() {
		s.until = int32(m.signed(m.rare(), int64(s.until)))
	}
	return fallbackShape{
		until:      s.until,
		kind:       m.label(s.kind),
		withinM:    uint32(m.number(m.rare(), uint64(s.withinM))),
		shift:      int32(m.signed(m.rare(), int64(s.shift))),
		tags:       uint8(m.count(m.rare(), int(s.tags), schema.TagsMax)),
		named:      m.flag(m.rare(), s.named),
		placed:     m.flag(m.rare(), s.placed),
		restricted: m.flag(m.rare(), s.restricted),
	}
}

func spellShift(m *model, s [2]int32) [2]int32 {
	return [2]int32{int32(m.signed(m.rare(), int64(s[0]))), int32(m.signed(m.rare(), int64(s[1])))}
}

func (m *writeModel) fallback(f *booking.Fallback, wanted *resource) {
	shape := fallbackShape{f.Kind, f.WithinM, f.Shift, f.Until, uint8(len(f.Tags)), f.Resource != "", f.Near != nil, f.Where != ""}
	stem := wanted.memo.stem
	if m.v4 { // any shift goes with any search
		if shape.shift, shape.until = 0, 0; wanted.memo.kind == nil && stem != nil {
			wanted.memo.kind = stem.memo.kind
		}
	}
	known := &m.kindOf(wanted).fallbacks
	known.exact = m.v4
	t := known.code(m.model, colFallback.when(wanted.memo.kind == nil), shape, nil, spellFallback)
	if shape = t.key; shape.kind != "" {
		if t.memo == nil {
			t.memo = m.kind(shape.kind)
		}
		if wanted.memo.kind = t.memo; stem != nil {
			stem.memo.kind = t.memo
		}
	}
	if m.v4 {
		shift := m.shifts.code(m.model, colShift.when(shape == fallbackShape{}), [2]int32{f.Shift, f.Until}, nil, spellShift).key
		shape.shift, shape.until = shift[0], shift[1]
	}
	if m.decoding {
		*f = booking.Fallback{Kind: shape.kind, WithinM: shape.withinM, Shift: shape.shift, Until: shape.until, Tags: resize(f.Tags, int(shape.tags))}
		if shape.placed {
			f.Near = new(geo.Point)
		}
	}
	if shape.named {
		f.Resource = m.alternative(wanted, f.Resource).key
	}
	if shape.placed && m.v4 {
		*f.Near, _ = m.locate(colPlace.by(8), wanted, *f.Near, m.lastPlace)
	} else if shape.placed {
		like := circleOf(wanted).at
		if m.isOldFile() {
			like = wanted.memo.at
		}
		*f.Near = m.place(wanted, like, *f.Near)
	}
	m.tags(wanted, f.Tags)
	if shape.restricted {
		f.Where = m.conditions.code(m.model, colCondition, f.Where, nil, (*model).spell).key
	}
}

package column

import (
	"emberline/internal/booking"
	"emberline/internal/state"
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
		s.until = int32(m.signed(colRare, int64(s.until)))
	}
	return fallbackShape{
		until:      s.until,
		kind:       m.label(s.kind),
		withinM:    uint32(m.number(colRare, uint64(s.withinM))),
		shift:      int32(m.signed(colRare, int64(s.shift))),
		tags:       uint8(m.count(colRare, int(s.tags), state.TagsMax)),
		named:      m.flag(colRare, s.named),
		placed:     m.flag(colRare, s.placed),
		restricted: m.flag(colRare, s.restricted),
	}
}

func (m *writeModel) fallback(f *booking.Fallback, wanted *resource) {
	shape := fallbackShape{f.Kind, f.WithinM, f.Shift, f.Until, uint8(len(f.Tags)), f.Resource != "", f.Near != nil, f.Where != ""}
	known := &m.kindOf(wanted).fallbacks
	t := known.code(m.model, colFallback.when(wanted.memo.kind == nil), shape, nil, spellFallback)
	if shape = t.key; shape.kind != "" {
		if t.memo == nil {
			t.memo = m.kind(shape.kind)
		}
		wanted.memo.kind = t.memo
	}
	if m.decoding {
		*f = booking.Fallback{Kind: shape.kind, WithinM: shape.withinM, Shift: shape.shift, Until: shape.until, Tags: resize(f.Tags, int(shape.tags))}
		if shape.placed {
			f.Near = new(state.Point)
		}
	}
	if shape.named {
		f.Resource = m.alternative(wanted, f.Resource).key
	}
	if shape.placed {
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

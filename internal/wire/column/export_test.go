package column

// Counts are what one end holds against the limits, for the last row and for the model.
type Counts struct{ Repeated, Terms, Learned int }

func (m *model) counts() Counts { return Counts{m.repeated, m.terms, m.learned} }

func (e *Encoder) Counts() Counts { return e.model.counts() }
func (d *Decoder) Counts() Counts { return d.model.counts() }

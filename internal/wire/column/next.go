package column

// nextAttributes is how the test-only next release codes added fields, on links of its own
// version; see release.Next. A peer that expected version 1 could not read it.
func (m *model) nextAttributes(v string) string { return m.repeat(m.label(v)) }

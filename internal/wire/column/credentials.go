package column

import "emberline/internal/bayou"

// This file codes credentials. Each pair of a stream and a token has its own, but only a
// signature in them is new. What comes before it is the stream's, and what follows is the token's.

// AppendCredentials appends the encoding of credentials to b.
func (e *Encoder) AppendCredentials(b []byte, credentials []*bayou.Credentials) ([]byte, bool) {
	return e.append(b, len(credentials), func(m *model) {
		for i := 0; i < len(credentials) && m.err == nil; i++ {
			m.credentials(credentials[i].ID.Stream, credentials[i].Text)
		}
	})
}

// Credentials is the inverse of Encoder.AppendCredentials.
func (d *Decoder) Credentials(message []byte) ([]*bayou.Credentials, error) {
	var credentials []*bayou.Credentials
	err := d.read(message, func(m *model, count int) {
		for i := 0; i < count && m.err == nil; i++ {
			credentials = append(credentials, bayou.NewCredentials(m.credentials(0, "")))
		}
	})
	if err != nil {
		return nil, err
	}
	return credentials, nil
}

// splitCredentials goes by the layout of origin.NotaryOf. Any other text is still carried, in more bytes.
func splitCredentials(text string) (head, signature, grant string) {
	const nonceBytes, sizeBytes = 8, 2
	end := nonceBytes + sizeBytes
	if len(text) >= end {
		end += int(text[nonceBytes])<<8 | int(text[nonceBytes+1])
	}
	head, text = text[:min(end, len(text))], text[min(end, len(text)):]
	end = min(len(bayou.Signature{}), len(text))
	return head, text[:end], text[end:]
}

func (m *model) credentials(s bayou.Stream, text string) (bayou.Stream, string) {
	head, signature, grant := splitCredentials(text)
	s = m.streams.code(m, colRare, s, nil, (*model).spellStream).key
	m.row = append(m.row[:0], m.credentialsParts.code(m, colRare, head, nil, (*model).spell).key...)
	for i := range m.count(colTextLength, len(signature), len(bayou.Signature{})) {
		var char byte
		if !m.decoding {
			char = signature[i]
		}
		m.row = append(m.row, byte(m.bits(uint64(char), 8)))
	}
	m.row = append(m.row, m.credentialsParts.code(m, colRare, grant, nil, (*model).spell).key...)
	m.carried += len(m.row)
	m.require(len(m.row) <= parsedBytesMax && m.carried <= messageBytesMax, "too large")
	return s, string(m.row)
}

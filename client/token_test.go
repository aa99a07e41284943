package client

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"testing"
)

func FuzzReadToken(f *testing.F) {
	f.Add([]byte("\x81clus\x0fh\x01vg\x0a\x00lostlost\x03\x05old-old-\x01"))
	f.Fuzz(func(t *testing.T, data []byte) {
		token := base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(data[:len(data):len(data)], crc32.ChecksumIEEE(data)))
		if p, ok := readToken(token); ok && p.tag != nil {
			if again, ok := readToken(p.token(nil)); !ok || again.commit != p.commit || len(again.writes) != len(p.writes) {
				t.Errorf("%+v comes back as %+v", p, again)
			}
		}
	})
}

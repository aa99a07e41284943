package column_test

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/wire"
)

func oddCredentials() (credentials []*bayou.Credentials) {
	head := "a nonce.\x00\x05certs"
	for i, text := range []string{
		"", "short", "a nonce.\xff\xffcut short", head, head + "half a signature",
		head + strings.Repeat("s", 64) + "a grant", head + strings.Repeat("t", 64) + "a grant", strings.Repeat("\x00", wire.CredentialsBytesMax),
	} {
		credentials = append(credentials, bayou.NewCredentials(bayou.Stream(i%3), text))
	}
	return credentials
}

func TestCredentialsOfAnyShapeArriveUnchanged(t *testing.T) {
	longest := oddCredentials()[len(oddCredentials())-1:]
	e, d := wire.Encoder{Far: true}, wire.NewDecoder()
	// The third message is too large for columns.
	for _, credentials := range [][]*bayou.Credentials{oddCredentials(), slices.Repeat(oddCredentials(), 5), slices.Repeat(longest, 2000), oddCredentials()} {
		got, err := d.Decode(e.Encode(wire.Signed{Credentials: credentials, Writes: addedWrites()}))
		if m, _ := got.(wire.Signed); err != nil || !reflect.DeepEqual(m.Credentials, credentials) || !reflect.DeepEqual(m.Writes, addedWrites()) {
			t.Fatalf("%d sets did not arrive as they were sent: %v", len(credentials), err)
		}
	}
}

func TestDamagedCredentialsDoNotPanic(t *testing.T) {
	frame, rng := (&wire.Encoder{Far: true}).Encode(wire.Signed{Credentials: slices.Repeat(oddCredentials()[:7], 4)}), rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		damaged := slices.Clone(frame)
		damaged[rng.IntN(len(damaged))] ^= 1 << rng.IntN(8)
		_, _ = wire.NewDecoder().Decode(damaged) // a flip in a text is no error
	}
}

// FuzzSigned gives one decoder two frames, since the second may name the parts of the first's credentials.
func FuzzSigned(f *testing.F) {
	e := wire.Encoder{Far: true}
	f.Add(e.Encode(wire.Signed{Credentials: oddCredentials()[:7], Writes: addedWrites()}), e.Encode(wire.Signed{Credentials: oddCredentials()[4:7], Writes: addedWrites()}))
	e = wire.Encoder{Far: true}
	f.Add(e.Encode(wire.Signed{Credentials: oddCredentials()[5:6]}), e.Encode(wire.Signed{Credentials: oddCredentials()[5:7]}))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		d, onward, beyond := wire.NewDecoder(), wire.Encoder{Far: true}, wire.NewDecoder()
		for _, frame := range [][]byte{first, second} {
			got, err := d.Decode(frame)
			if m, signed := got.(wire.Signed); err == nil && signed {
				if again, err := beyond.Decode(onward.Encode(m)); err != nil || !reflect.DeepEqual(again, got) {
					t.Fatalf("%+v came back as %+v, %v", got, again, err)
				}
			}
		}
	})
}

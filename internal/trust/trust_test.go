package trust

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// handshake returns what each end concludes.
func handshake(t *testing.T, client, server *tls.Config) (clientEnd, serverEnd tls.ConnectionState, err error) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	c := tls.Client(must(net.Dial("tcp", listener.Addr().String())), client)
	defer c.Close()
	s := tls.Server(must(listener.Accept()), server)
	defer s.Close()
	served := make(chan error)
	go func() { served <- s.HandshakeContext(t.Context()) }()
	err = errors.Join(c.HandshakeContext(t.Context()), <-served)
	return c.ConnectionState(), s.ConnectionState(), err
}

func TestMembersKnowEachOtherWhateverTheirClocks(t *testing.T) {
	a := must(NewAuthority())
	laptop, voter := must(a.Enrol("h7-laptop", "laptop")), must(a.Enrol("voter-1", "voter"))
	client, server := laptop.ClientTLS(), voter.ServerTLS()
	client.Time = func() time.Time { return time.Unix(-1e6, 0) }
	server.Time = func() time.Time { return validUntil.Add(time.Hour) }

	clientEnd, serverEnd, err := handshake(t, client, server)
	if err != nil {
		t.Fatal(err)
	}
	if h := laptop.PeerOf(clientEnd); h.Name != "voter-1" || h.Role != "voter" {
		t.Errorf("client sees %s, a %s", h.Name, h.Role)
	}
	if h := voter.PeerOf(serverEnd); h.Name != "h7-laptop" || h.Role != "laptop" {
		t.Errorf("server sees %s, a %s", h.Name, h.Role)
	}
}

func TestStrangersAreRefused(t *testing.T) {
	member := must(must(NewAuthority()).Enrol("voter-1", "voter"))
	stranger := must(must(NewAuthority()).Enrol("voter-2", "voter"))
	// The strangers check nothing, so any refusal is the member's.
	strangeClient, strangeServer := stranger.ClientTLS(), stranger.ServerTLS()
	strangeClient.VerifyConnection, strangeServer.VerifyConnection = nil, nil
	stolenCert := strangeClient.Clone()
	stolenCert.Certificates = []tls.Certificate{{Certificate: [][]byte{member.chain[0].Raw}, PrivateKey: stranger.key}}

	for name, ends := range map[string][2]*tls.Config{
		"client of another cluster": {strangeClient, member.ServerTLS()},
		"server of another cluster": {member.ClientTLS(), strangeServer},
		"no certificate":            {{InsecureSkipVerify: true}, member.ServerTLS()},
		"certificate without key":   {stolenCert, member.ServerTLS()},
	} {
		if _, _, err := handshake(t, ends[0], ends[1]); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestSaveAndLoad(t *testing.T) {
	dir := t.TempDir()
	a := must(NewAuthority())
	if err := errors.Join(a.Save(dir), must(a.Enrol("camp-1-server", "camp")).Save(dir)); err != nil {
		t.Fatal(err)
	}
	id := must(LoadIdentity(dir))
	if id.Cluster != a.Cluster || id.Name != "camp-1-server" || id.Role != "camp" {
		t.Errorf("loaded %s, a %s in %s", id.Name, id.Role, id.Cluster)
	}
	token := must(must(LoadAuthority(dir)).Token("e41", Dispatcher, time.Time{}))
	if got, err := id.Verify(token); err != nil || got.Name != "e41" || got.Rights != Dispatcher || got.Token.Issuer != (KeyID{}) {
		t.Errorf("Verify = %v, %v", got, err)
	}

	path := filepath.Join(dir, identityFile)
	if err := os.Truncate(path, 300); err != nil {
		t.Fatal(err)
	}
	if _, err := LoadIdentity(dir); err == nil || !strings.Contains(err.Error(), path) {
		t.Errorf("a damaged identity gives %v, want an error naming the file", err)
	}
}

func TestBadTokens(t *testing.T) {
	a := must(NewAuthority())
	id := must(a.Enrol("voter-1", "voter"))
	crew := strings.Split(must(a.Token("e41", Crew, time.Time{})), ".")
	admin := strings.Split(must(a.Token("e41", Admin, time.Time{})), ".")
	forged := claims{Rights: "admin", Key: id.PublicKey()}
	grant, _, _ := strings.Cut(strings.Join(admin, "."), seedMark)

	for name, token := range map[string]string{
		"empty":           "",
		"huge":            strings.Repeat("a", 1<<20),
		"another cluster": must(must(NewAuthority()).Token("e41", Admin, time.Time{})),
		"raised rights":   crew[0] + "." + admin[1] + "." + crew[2],
		"unsigned":        joinToken(must(jwt.NewWithClaims(jwt.SigningMethodNone, forged).SignedString(jwt.UnsafeAllowNoneSignatureType)), id.key),
		"keyed by public": joinToken(must(jwt.NewWithClaims(jwt.SigningMethodHS256, forged).SignedString([]byte(id.authorityKey))), id.key),
		"a grant alone":   grant,
		"another's seed":  joinToken(grant, id.key),
	} {
		if caller, err := id.Verify(token); err == nil {
			t.Errorf("%s: accepted as %v", name, caller)
		}
	}

	expired := must(a.Token("e41", Crew, time.Now().Add(-time.Minute)))
	for _, when := range []string{"first seen", "cached"} {
		if _, err := id.Verify(expired); !errors.Is(err, ErrExpired) {
			t.Errorf("expired token, %s: %v", when, err)
		}
	}
}

func FuzzVerify(f *testing.F) {
	id := must(must(NewAuthority()).Enrol("voter-1", "voter"))
	f.Add(must(must(NewAuthority()).Token("e41", Admin, time.Time{})))
	f.Fuzz(func(t *testing.T, token string) {
		if caller, err := id.Verify(token); err == nil {
			t.Fatalf("accepted %q as %v, though the authority issued nothing", token, caller)
		}
	})
}

func FuzzDecodeBundle(f *testing.F) {
	id := must(must(NewAuthority()).Enrol("voter-1", "voter"))
	f.Add(must(encodeBundle(id.key, id.chain[0], id.authority)))
	f.Fuzz(func(_ *testing.T, data []byte) {
		if key, certs, err := decodeBundle(data, 2); err == nil {
			_, _ = newIdentity(key, certs) // must not panic
		}
	})
}

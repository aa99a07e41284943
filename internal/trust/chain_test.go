package trust

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/asn1"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"emberline/internal/booking"
)

func TestDeputyEnrolsItsOwnSite(t *testing.T) {
	root := must(NewAuthority())
	voter := must(root.Enrol("voter-1", Voter))
	camp := must(root.EnrolAt(Subject{"server", Camp, "camp-1"}))
	deputy := must(camp.Authority(t.TempDir()))

	dir := t.TempDir()
	if err := must(deputy.Enrol("h7@camp-1", Laptop)).Save(dir); err != nil {
		t.Fatal(err)
	}
	laptop := must(LoadIdentity(dir))
	_, serverEnd, err := handshake(t, laptop.ClientTLS(), voter.ServerTLS())
	if h := voter.PeerOf(serverEnd); err != nil || h.Name != "h7@camp-1" || h.Role != Laptop {
		t.Errorf("the voter sees %s, a %s: %v", h.Name, h.Role, err)
	}
	token := must(deputy.Token(deputy.Qualify("e41"), Crew, time.Time{}))
	if got, err := voter.Verify(token); err != nil || got.Name != "e41@camp-1" || got.Rights != Crew || got.Token.Issuer != laptop.Credential().Issuer {
		t.Errorf("Verify = %v, %v", got, err)
	}
	if _, err := laptop.Authority(dir); err == nil {
		t.Error("a laptop has an authority")
	}
}

// forge signs as a thief would, with a stolen key and none of this package's scruples.
func forge(stolen *Identity, s Subject) *Identity {
	public, key, _ := ed25519.GenerateKey(nil)
	cert := must(sign(s.template(), stolen.chain[0], public, stolen.key))
	return &Identity{key: key, chain: append([]*x509.Certificate{cert}, stolen.chain...)}
}

func TestStolenKeysMintNothingMore(t *testing.T) {
	root := must(NewAuthority())
	honest := must(root.Enrol("voter-1", Voter))
	camp := must(root.EnrolAt(Subject{"server", Camp, "camp-1"}))
	voter := must(root.EnrolAt(Subject{"voter-2", Voter, "office"}))
	laptop := must(root.EnrolAt(Subject{"h7@camp-1", Laptop, "camp-1"}))
	foreign := must(must(NewAuthority()).EnrolAt(Subject{"server", Camp, "camp-1"}))
	subDeputy := forge(camp, Subject{"server-2", Camp, "camp-2"})
	shortened := forge(subDeputy, Subject{Name: "h8@camp-2", Role: Laptop})
	shortened.chain = shortened.chain[:2]
	misattributed := forge(laptop, Subject{Name: "h8@camp-1", Role: Laptop})
	misattributed.chain[1] = camp.chain[0]
	alone := forge(camp, Subject{Name: "voter-3", Role: Voter})
	alone.chain = alone.chain[:1]

	meets := func(id *Identity) (asClient, asServer error) {
		config := id.ClientTLS()
		config.VerifyConnection, config.ClientAuth = nil, tls.RequestClientCert
		_, _, asClient = handshake(t, config, honest.ServerTLS())
		_, _, asServer = handshake(t, honest.ClientTLS(), config)
		return asClient, asServer
	}
	if asClient, asServer := meets(forge(camp, Subject{Name: "h8@camp-1", Role: Laptop})); asClient != nil || asServer != nil {
		t.Fatalf("even what a deputy may sign is refused: %v, %v", asClient, asServer)
	}
	for name, id := range map[string]*Identity{
		"a voter, by a camp":            forge(camp, Subject{Name: "voter-3", Role: Voter}),
		"a voter, by a voter":           forge(voter, Subject{Name: "voter-3", Role: Voter}),
		"a voter named for the site":    forge(camp, Subject{Name: "v@camp-1", Role: Voter}),
		"a voter without its issuer":    alone,
		"a camp server":                 subDeputy,
		"a laptop with a voter's name":  forge(camp, Subject{Name: "voter-3", Role: Laptop}),
		"a laptop of another site":      forge(camp, Subject{Name: "h7@camp-2", Role: Laptop}),
		"a laptop of two sites":         forge(camp, Subject{Name: "h7@camp-2@camp-1", Role: Laptop}),
		"a laptop, by a laptop":         forge(laptop, Subject{Name: "h8@camp-1", Role: Laptop}),
		"the same, in a camp's name":    misattributed,
		"a laptop, by a minted deputy":  forge(subDeputy, Subject{Name: "h8@camp-2", Role: Laptop}),
		"the same, hiding the first":    shortened,
		"a laptop, by a foreign deputy": forge(foreign, Subject{Name: "h8@camp-1", Role: Laptop}),
	} {
		if asClient, asServer := meets(id); asClient == nil || asServer == nil {
			t.Errorf("%s: as a client %v, as a server %v", name, asClient, asServer)
		}
	}

	token := func(signer, shown *Identity, subject string, rights Rights) string {
		c := claims{Rights: rights.String(), Key: shown.PublicKey()}
		c.Subject = subject
		token := jwt.NewWithClaims(jwt.SigningMethodEdDSA, c)
		token.Header[signerHeader] = rawOf(shown.chain)[:1]
		return joinToken(must(token.SignedString(signer.key)), shown.key)
	}
	must(honest.Verify(token(camp, camp, "e41@camp-1", Crew)))
	for name, token := range map[string]string{
		"a dispatcher":           token(camp, camp, "d@camp-1", Dispatcher),
		"an admin, by a voter":   token(voter, voter, "a@office", Admin),
		"a crew of another site": token(camp, camp, "e41@camp-2", Crew),
		"a crew of no site":      token(camp, camp, "admin", Crew),
		"by a laptop":            token(laptop, laptop, "e41@camp-1", Crew),
		"in a camp's name":       token(laptop, camp, "e41@camp-1", Crew),
		"by a minted deputy":     token(subDeputy, subDeputy, "e41@camp-2", Crew),
		"by a foreign deputy":    token(foreign, foreign, "e41@camp-1", Crew),
	} {
		if caller, err := honest.Verify(token); err == nil {
			t.Errorf("token for %s: accepted as %v", name, caller)
		}
	}
}

// padded returns a certificate with junk after its signature, which package x509 ignores.
func padded(cert *x509.Certificate, size int) []byte {
	var outer asn1.RawValue
	must(asn1.Unmarshal(cert.Raw, &outer))
	outer.Bytes, outer.FullBytes = slices.Concat(outer.Bytes, make([]byte, size)), nil
	return must(asn1.Marshal(outer))
}

// Replicas keep a voter's certificate for ever, and send all that they have in one message.
func TestRelayCannotSwellACertificate(t *testing.T) {
	root := must(NewAuthority())
	voter, laptop := must(root.Enrol("voter-1", Voter)), must(root.Enrol("h7", Laptop))
	must(laptop.Notary().Voter(padded(voter.chain[0], 0)))
	for _, size := range []int{certificateBytesMax, 3 << 20} {
		if _, err := laptop.Notary().Voter(padded(voter.chain[0], size)); err == nil {
			t.Errorf("a certificate with %d bytes of padding is taken", size)
		}
	}
}

func TestLongestNamesCanWrite(t *testing.T) {
	root, site := must(NewAuthority()), strings.Repeat("s", 64)
	camp := must(root.EnrolAt(Subject{strings.Repeat("c", 64), Camp, site}))
	deputy := must(camp.Authority(t.TempDir()))
	longest := deputy.Qualify(strings.Repeat("n", 63))
	laptop := must(deputy.Enrol(longest, Laptop))
	must(camp.HolderOf(laptop.Certificates()))
	for _, name := range []string{longest, "n" + longest} {
		token, err := deputy.Token(name, Crew, time.Time{})
		if err != nil && name != longest {
			continue
		}
		cancel := booking.Request{Op: booking.Cancel, Booking: "b", By: laptop.Author(must(laptop.Verify(token)))}
		if err := cancel.Validate(); err != nil {
			t.Errorf("a token was issued to a name of %d bytes, but: %v", len(name), err)
		}
	}
}

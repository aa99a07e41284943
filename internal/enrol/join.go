package enrol

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"emberline/internal/trust"
)

// Protocol is what a newcomer asks for in its TLS handshake.
const Protocol = "emberline-enrol/1"

const (
	joinTimeout = 30 * time.Second
	// redialFor outlasts the moment in which an inviter starts over, as after an archive.
	redialFor       = 3 * time.Second
	welcomeBytesMax = 64 << 10
)

// A request is the secret, the newcomer's public key, and that key's signature of the two.
// Having one size, it leaves a stranger nothing to have parsed.
type request [signedBytes + ed25519.SignatureSize]byte

const signedBytes = secretBytes + ed25519.PublicKeySize

// requestSigning keeps any other signature by a replica's key from passing for a request's.
var requestSigning = &ed25519.Options{Context: Protocol}

func newRequest(s secret, key ed25519.PrivateKey) (request, error) {
	signed := slices.Concat(s[:], key.Public().(ed25519.PublicKey))
	signature, err := key.Sign(nil, signed, requestSigning)
	if err != nil {
		return request{}, err
	}
	return request(append(signed, signature...)), nil
}

// open checks that the newcomer holds the key. Otherwise it could have another replica's
// remembered under its name, and later revoked in its place.
func (r *request) open() (secret, ed25519.PublicKey, error) {
	key := ed25519.PublicKey(r[secretBytes:signedBytes])
	if ed25519.VerifyWithOptions(key, r[:signedBytes], r[signedBytes:], requestSigning) != nil {
		return secret{}, nil, errors.New("the request is not signed by the key in it")
	}
	return secret(r[:]), key, nil
}

// A welcome is the inviter's answer, in JSON.
type welcome struct {
	Refusal string
	Chain   [][]byte
	Laptops []string `json:",omitempty"` // for a server: the names that its site has had
	Terms
}

// Terms are what a new replica must know besides its identity.
type Terms struct {
	Site  string
	Peers []string // addresses to start from, the nearest first
	Token string   // for the machine's user
}

// seedFile lies in the identity's folder from the first try to join until the identity does.
const seedFile = "joining"

// keyFor returns the same key each time that a folder tries the same code, and another for any other code.
func keyFor(dir string, code Code) (ed25519.PrivateKey, error) {
	path := filepath.Join(dir, seedFile)
	seed, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(seed) != ed25519.SeedSize {
		seed = make([]byte, ed25519.SeedSize)
		rand.Read(seed)
		err = trust.WriteSecret(path, seed)
	}
	sum := sha256.Sum256(slices.Concat(seed, code.secret[:]))
	return ed25519.NewKeyFromSeed(sum[:]), err
}

// Joined is to be called once the identity that Join gave is saved in dir.
func Joined(dir string) error { return take(filepath.Join(dir, seedFile)) }

// Join redeems a code for the identity's folder dir. It can be repeated until Joined. The new key never leaves this machine.
func Join(ctx context.Context, code Code, dir string) (*trust.Identity, Terms, error) {
	key, err := keyFor(dir, code)
	if err != nil {
		return nil, Terms{}, err
	}
	req, err := newRequest(code.secret, key)
	if err != nil {
		return nil, Terms{}, err
	}
	w, err := exchange(ctx, code, req)
	if err != nil {
		return nil, Terms{}, err
	}
	if w.Refusal != "" {
		return nil, Terms{}, fmt.Errorf("%s refused: %s", code.addr, w.Refusal)
	}
	id, err := trust.NewIdentity(key, w.Chain)
	if err == nil {
		err = noteLaptops(dir, w.Laptops)
	}
	w.Peers = slices.Insert(w.Peers, 0, code.addr)
	return id, w.Terms, err
}

func exchange(ctx context.Context, code Code, req request) (w welcome, err error) {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	dialer := tls.Dialer{Config: code.clientTLS()}
	conn, err := dialer.DialContext(ctx, "tcp", code.addr)
	for began := time.Now(); err != nil && !errors.Is(err, errImpostor) && ctx.Err() == nil && time.Since(began) < redialFor; {
		time.Sleep(redialFor / 20)
		conn, err = dialer.DialContext(ctx, "tcp", code.addr)
	}
	if errors.Is(err, errImpostor) {
		return w, fmt.Errorf("%s: %w", code.addr, err)
	} else if err != nil {
		return w, fmt.Errorf("can't reach the inviter, where `emberline serve` must be running: %w", err)
	}
	context.AfterFunc(ctx, func() { conn.Close() })

	if _, err = conn.Write(req[:]); err == nil {
		err = json.NewDecoder(io.LimitReader(conn, welcomeBytesMax)).Decode(&w)
	}
	if err != nil {
		return w, fmt.Errorf("no answer from %s: %w; run the same command again", code.addr, err)
	}
	return w, nil
}

var errImpostor = errors.New("this is not the replica that made the code, so the code was not sent")

func (c Code) clientTLS() *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		NextProtos:         []string{Protocol},
		InsecureSkipVerify: true, // the newcomer knows no authority yet; the pin stands in
		VerifyConnection: func(state tls.ConnectionState) error {
			if key, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey); !ok || pinOf(key) != c.pin {
				return errImpostor
			}
			return nil
		},
	}
}

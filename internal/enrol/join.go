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

// seedsDir, in the identity's folder, has a key for each code that may have enrolled it, until the identity is there.
// A try that is known to have enrolled nobody leaves none, or all copies of the disk would join with that one key.
const seedsDir = "joining"

// keyAt returns the key that an earlier try has left at path, or saves a fresh one.
func keyAt(path string) (key ed25519.PrivateKey, fresh bool, err error) {
	seed, err := os.ReadFile(path)
	if fresh = errors.Is(err, fs.ErrNotExist) || err == nil && len(seed) != ed25519.SeedSize; fresh {
		seed = make([]byte, ed25519.SeedSize)
		rand.Read(seed)
		err = trust.WriteSecret(path, seed)
	}
	if err != nil {
		return nil, false, err
	}
	return ed25519.NewKeyFromSeed(seed), fresh, nil
}

// Joined is to be called once the identity that Join gave is saved in dir.
func Joined(dir string) error { return os.RemoveAll(filepath.Join(dir, seedsDir)) }

// Join redeems a code for the identity's folder dir. It can be repeated until Joined. The new key never leaves this machine.
func Join(ctx context.Context, code Code, dir string) (*trust.Identity, Terms, error) {
	path := filepath.Join(dir, seedsDir, fmt.Sprintf("%x", sha256.Sum256(code.secret[:])))
	var key ed25519.PrivateKey
	var fresh bool
	w, err := exchange(ctx, code, func() (req request, err error) {
		if key, fresh, err = keyAt(path); err != nil {
			return req, err
		}
		return newRequest(code.secret, key)
	})
	if err != nil {
		return nil, Terms{}, err
	}
	if w.Refusal != "" {
		if fresh {
			err = take(path)
		}
		return nil, Terms{}, errors.Join(fmt.Errorf("%s refused: %s", code.addr, w.Refusal), err)
	}
	id, err := trust.NewIdentity(key, w.Chain)
	if err == nil {
		err = noteLaptops(dir, w.Laptops)
	}
	w.Peers = slices.Insert(w.Peers, 0, code.addr)
	return id, w.Terms, err
}

// exchange makes its request only once it has reached the inviter.
func exchange(ctx context.Context, code Code, prepare func() (request, error)) (w welcome, err error) {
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

	req, err := prepare()
	if err != nil {
		return w, err
	}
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

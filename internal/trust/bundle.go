package trust

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"emberline/internal/disk"
)

// A bundle is one PEM file: a secret key, its certificate, then the issuers'.
// Being one file, it is never half old and half new.
const (
	authorityFile  = "authority.pem"
	identityFile   = "identity.pem"
	bundleBytesMax = 64 << 10
)

func writeBundle(path string, key ed25519.PrivateKey, certs ...*x509.Certificate) error {
	data, err := encodeBundle(key, certs...)
	if err != nil {
		return err
	}
	return WriteSecret(path, data)
}

// WriteSecret replaces a file atomically and durably, readable by its owner alone.
func WriteSecret(path string, data []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return disk.WriteFile(path, data)
}

func readBundle(path string, certsMin int) (ed25519.PrivateKey, []*x509.Certificate, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, nil, err
	}
	defer f.Close()
	data, err := io.ReadAll(io.LimitReader(f, bundleBytesMax))
	if err != nil {
		return nil, nil, err
	}
	key, certs, err := decodeBundle(data, certsMin)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return key, certs, nil
}

func encodeBundle(key ed25519.PrivateKey, certs ...*x509.Certificate) ([]byte, error) {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	data := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})
	for _, cert := range certs {
		data = append(data, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert.Raw})...)
	}
	return data, nil
}

func decodeBundle(data []byte, certsMin int) (ed25519.PrivateKey, []*x509.Certificate, error) {
	block, data := pem.Decode(data)
	if block == nil {
		return nil, nil, errors.New("no secret key")
	}
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return nil, nil, fmt.Errorf("secret key: %w", err)
	}
	key, ok := parsed.(ed25519.PrivateKey)
	if !ok {
		return nil, nil, errors.New("the secret key is not ed25519")
	}
	var certs []*x509.Certificate
	for block, data = pem.Decode(data); block != nil; block, data = pem.Decode(data) {
		cert, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, nil, fmt.Errorf("certificate %d: %w", len(certs)+1, err)
		}
		certs = append(certs, cert)
	}
	if len(certs) < certsMin {
		return nil, nil, fmt.Errorf("%d certificates, want at least %d", len(certs), certsMin)
	}
	if !key.Public().(ed25519.PublicKey).Equal(certs[0].PublicKey) {
		return nil, nil, errors.New("the certificate belongs to another key")
	}
	return key, certs, nil
}

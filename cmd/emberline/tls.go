package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync"

	"emberline/client"
)

// apiSecurity is the flags that keep bearer tokens off open networks.
type apiSecurity struct {
	TLSCert   string `name:"tls-cert" type:"path" and:"tls" placeholder:"FILE" help:"Serve the API over TLS with this PEM certificate, which clients must trust. To renew it, replace the files."`
	TLSKey    string `name:"tls-key" type:"path" and:"tls" placeholder:"FILE" help:"The key of --tls-cert."`
	PlainHTTP bool   `name:"plain-http" help:"Allow an API without TLS off loopback. Whoever can watch that network can steal tokens."`
}

// tlsFor returns the API's TLS settings, or nil if it may do without at this address.
func (s apiSecurity) tlsFor(addr net.Addr, log *slog.Logger) (*tls.Config, error) {
	if s.TLSCert != "" {
		files := &certificateFiles{apiSecurity: s, log: log}
		if _, err := files.current(nil); err != nil {
			return nil, fmt.Errorf("--tls-cert and --tls-key must be a PEM certificate and its key, which this user can read: %w", err)
		}
		return &tls.Config{GetCertificate: files.current}, nil
	}
	if s.PlainHTTP || addr.(*net.TCPAddr).IP.IsLoopback() {
		return nil, nil
	}
	return nil, errors.New("--api is not on loopback, so tokens would cross the network in the clear; give --tls-cert and --tls-key, or accept that with --plain-http")
}

// certificateFiles reads the API's certificate for each handshake, so that a renewal needs neither a
// restart nor a signal. That costs little beside the handshake itself.
type certificateFiles struct {
	apiSecurity
	log *slog.Logger

	mu        sync.Mutex
	cert, key []byte           // as last read, good or bad
	good      *tls.Certificate // the last pair that was
}

// current fails only if the files have never been good. A renewal replaces them one after the other.
func (f *certificateFiles) current(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	cert, certErr := os.ReadFile(f.TLSCert)
	key, keyErr := os.ReadFile(f.TLSKey)
	if f.good != nil && bytes.Equal(cert, f.cert) && bytes.Equal(key, f.key) {
		return f.good, nil
	}
	f.cert, f.key = cert, key
	pair, err := tls.X509KeyPair(cert, key)
	switch err = errors.Join(certErr, keyErr, err); {
	case err == nil:
		f.good = &pair
		f.log.Info("serving the API with a new certificate", "until", pair.Leaf.NotAfter)
	case f.good == nil:
		return nil, err
	default:
		f.log.Warn("keeping the API's old certificate; put a matching pair in --tls-cert and --tls-key before the next restart", "err", err)
	}
	return f.good, nil
}

// trustingOwn returns an HTTP client that also trusts the very certificate in this file. That of
// the machine's own replica is seldom made out to a loopback address, and may be signed by nobody.
func trustingOwn(file string) *http.Client {
	transport := client.NewTransport()
	transport.DialTLSContext = func(ctx context.Context, network, addr string) (net.Conn, error) {
		host, _, _ := net.SplitHostPort(addr) // the transport made it
		verify := func(s tls.ConnectionState) error { return verifyServer(s.PeerCertificates, host, file) }
		dialer := tls.Dialer{Config: &tls.Config{InsecureSkipVerify: true, VerifyConnection: verify}}
		return dialer.DialContext(ctx, network, addr)
	}
	return &http.Client{Transport: transport}
}

func verifyServer(chain []*x509.Certificate, host, ownFile string) error {
	own, readErr := os.ReadFile(ownFile)
	for block, rest := pem.Decode(own); block != nil; block, rest = pem.Decode(rest) {
		if bytes.Equal(block.Bytes, chain[0].Raw) {
			return nil
		}
	}
	options := x509.VerifyOptions{DNSName: host, Intermediates: x509.NewCertPool()}
	for _, cert := range chain[1:] {
		options.Intermediates.AddCert(cert)
	}
	if _, err := chain[0].Verify(options); err != nil {
		return fmt.Errorf("%w, nor is it the certificate in %s; if that has just been replaced, see that its key was too", errors.Join(readErr, err), ownFile)
	}
	return nil
}

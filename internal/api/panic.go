package api

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"emberline/internal/node"
)

// printedBytesMax is how much of a body tells one request from another.
const printedBytesMax = 1 << 20

// A fingerprint stands in for a request's body, and sums it as it is read. So a request that has ended the
// process can be told from all others when its client sends it again.
type fingerprint struct {
	io.ReadCloser
	sum  xxhash.Digest
	left int
}

func takeFingerprint(r *http.Request) *fingerprint {
	f := &fingerprint{ReadCloser: r.Body, left: printedBytesMax}
	f.sum.Reset()
	r.Body = f
	return f
}

func (f *fingerprint) Read(p []byte) (int, error) {
	n, err := f.ReadCloser.Read(p)
	summed, _ := f.sum.Write(p[:min(n, f.left)]) // it never fails
	f.left -= summed
	return n, err
}

// nameOf reads as much of the body as counts, and keeps that for whoever reads on.
func (f *fingerprint) nameOf(c *call) string {
	if rest, _ := io.ReadAll(io.LimitReader(f, int64(f.left))); len(rest) > 0 { // the next reader meets the error
		f.ReadCloser = struct {
			io.Reader
			io.Closer
		}{io.MultiReader(bytes.NewReader(rest), f.ReadCloser), f.ReadCloser}
	}
	f.left = 0
	return fmt.Sprintf("%s%016x", suspectPrefix(c), f.sum.Sum64()^xxhash.Sum64String(c.bearer+c.r.URL.RequestURI()))
}

func suspectPrefix(c *call) string { return "the request " + c.r.Pattern + " #" }

// refuseIfShunned fails for a request that has ended an earlier process.
func (s *Server) refuseIfShunned(c *call, f *fingerprint) error {
	if slices.ContainsFunc(s.Node.Shunned(), func(name string) bool { return strings.HasPrefix(name, suspectPrefix(c)) && name == f.nameOf(c) }) {
		return problem(http.StatusServiceUnavailable, "", "this very request has met a fault in the program, which ended the replica",
			"try again later, and please report it; a write is safe to repeat under its id")
	}
	return nil
}

// containPanic ends only the request, by breaking its connection, since a part of an answer may have gone.
// A panic that may have left the replica wrong has stopped the node already.
func (s *Server) containPanic(c *call, f *fingerprint) {
	cause := recover()
	if cause == nil {
		return
	}
	if _, crashed := cause.(*node.Crash); crashed {
		s.Node.Shun(f.nameOf(c))
	} else if cause != http.ErrAbortHandler {
		_ = s.Node.Contain(cause) // which logs it
	}
	panic(http.ErrAbortHandler)
}

package peer

import (
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"emberline/internal/release"
)

// The link version is agreed in the TLS handshake (ALPN), so it costs no round trip. With no
// version in common the handshake still completes, with no protocol. Each end then knows from a
// certificate whom it is complaining of, and the answerer sends its own range as two 16-bit
// numbers before it hangs up. Every release must keep to this.

// rangeWait is how long those four bytes may take. A build from before 0.1.0 never sends them.
const rangeWait = 3 * time.Second

// A VersionError means that a member of the cluster speaks no link version that this build does.
type VersionError struct {
	Peer     string
	Min, Max uint16 // the peer's range, or zeros if it named none
}

func (e *VersionError) Error() string {
	if e.Max == 0 {
		return fmt.Sprintf("no link to %s: it names no link version, so it may be a build from before 0.1.0", e.Peer)
	}
	older := "this replica"
	if e.Max < release.LinkMin {
		older = e.Peer
	}
	return fmt.Sprintf("no link to %s: it speaks link versions %d to %d, and this replica (release %s) speaks %d to %d; upgrade %s",
		e.Peer, e.Min, e.Max, release.Name, release.LinkMin, release.LinkMax, older)
}

// An offer is what a dialer has named in its first message.
type offer struct {
	at       time.Time
	guest    bool
	min, max uint16
	common   bool
}

func (o *offer) read(protocols []string) {
	for _, p := range protocols {
		if v := release.LinkOf(p); v != 0 {
			if o.max = max(o.max, v); o.min == 0 || v < o.min {
				o.min = v
			}
			o.common = o.common || release.LinkMin <= v && v <= release.LinkMax
		}
	}
}

// tellRange ends an answered connection that has no link version. It waits for the dialer to hang
// up, since closing with unread bytes would reset the connection and might lose the range.
func (t *Transport) tellRange(conn *secured, theirs *offer) error {
	defer conn.Close()
	_ = conn.SetReadDeadline(time.Now().Add(rangeWait)) // the error that matters is the one below
	if binary.Write(conn, binary.BigEndian, [2]uint16{release.LinkMin, release.LinkMax}) == nil {
		_, _ = io.CopyN(io.Discard, conn, 1)
	}
	return &VersionError{Peer: t.id.PeerOf(conn.ConnectionState()).Name, Min: theirs.min, Max: theirs.max}
}

// hearRange ends a dialed connection that has no link version.
func (t *Transport) hearRange(conn *secured) error {
	defer conn.Close()
	var theirs [2]uint16
	_ = conn.SetReadDeadline(time.Now().Add(rangeWait))
	_ = binary.Read(conn, binary.BigEndian, &theirs) // which leaves the zeros if it fails
	return &VersionError{Peer: t.id.PeerOf(conn.ConnectionState()).Name, Min: theirs[0], Max: theirs[1]}
}

package peer

import (
	"errors"
	"io"
	"time"

	"emberline/internal/wire"
)

// A new link begins where the last one ended. So if a coder for far links makes a frame that its peer can't read, it would
// make that again for ever. The reader therefore says so, and the sender uses the plain form until it has got past that place.
// See journal/bugs/many-tags-broke-a-camps-link.md.

const (
	// garbledLinger is how long the word may take to reach the sender. If it doesn't, the next link ends likewise.
	garbledLinger = 5 * time.Second
	// plainFor outlasts the pause before a new link, and is short because the plain form takes several times the bytes.
	plainFor = time.Minute
)

var garbledFrame = wire.NewEncoder().AppendFrame(nil, wire.Garbled{})

// SayGarbled tells the peer that one of its frames could not be decoded, and returns when the connection has ended.
// Only the goroutine that receives may call it.
func (c *Conn) SayGarbled() {
	defer time.AfterFunc(garbledLinger, func() { c.Close() }).Stop()
	c.writing.Lock()
	if c.broken == nil {
		_, c.broken = c.stream.Write(garbledFrame)
	}
	c.writing.Unlock()
	_, _ = io.Copy(io.Discard, c.in) // closing with unread bytes would reset the connection, and might lose the word
}

// HearGarbled notes that a peer has said so, and returns the error that ends its link.
func (t *Transport) HearGarbled(name string) error {
	t.garbled.Store(name, time.Now())
	return errors.New("the peer can't read a frame, so the next link uses the plain form; please report that with the peer's log")
}

// NeedsPlain reports whether a peer has lately said so.
func (t *Transport) NeedsPlain(name string) bool {
	at, ok := t.garbled.Load(name)
	return ok && time.Since(at.(time.Time)) < plainFor
}

package peer

import (
	"io"
	"testing"
)

// The node relies on this when it goes on reading after ErrGone.
func TestWhatADeadPeerSentCanStillBeRead(t *testing.T) {
	const lastWords = "a backlog"
	dead, survivor := quietPair(t)
	if _, err := io.WriteString(dead, lastWords); err != nil {
		t.Fatal(err)
	}
	dead.Close()
	for err := error(nil); err == nil; {
		_, err = io.WriteString(survivor, "a heartbeat")
	}
	if got, _ := io.ReadAll(survivor); string(got) != lastWords {
		t.Errorf("read %q, want %q", got, lastWords)
	}
}

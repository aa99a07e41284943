package store

import (
	"testing"

	"emberline/internal/bayou"
)

func TestCredentialsAreWrittenAgainBeforeManyWritesRestOnOneSector(t *testing.T) {
	stored, lastWritten := storedCredentials{}, 0
	w := &bayou.Write{Proof: &bayou.Proof{Credentials: bayou.NewCredentials(1, "credentials")}}
	for use := 1; use <= 200; use++ {
		if len(stored.addThoseOf([]*bayou.Write{w})) > 0 {
			lastWritten = use
		}
		if use >= 2*lastWritten {
			t.Fatalf("%d writes rest on credentials that were last written with write %d", use, lastWritten)
		}
	}
}

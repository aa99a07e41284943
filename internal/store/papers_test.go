package store

import (
	"testing"

	"emberline/internal/bayou"
)

func TestPapersAreWrittenAgainBeforeManyWritesRestOnOneSector(t *testing.T) {
	stored, lastWritten := storedPapers{}, 0
	w := &bayou.Write{Proof: &bayou.Proof{Papers: bayou.NewPapers(1, "papers")}}
	for use := 1; use <= 200; use++ {
		if len(stored.addThoseOf([]*bayou.Write{w})) > 0 {
			lastWritten = use
		}
		if use >= 2*lastWritten {
			t.Fatalf("%d writes rest on papers that were last written with write %d", use, lastWritten)
		}
	}
}

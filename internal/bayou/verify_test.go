package bayou

import (
	"crypto/sha256"
	"errors"
	"strings"
	"testing"
	"time"
	"unsafe"

	"emberline/internal/schema"
)

func TestVerifyExcusesNoFork(t *testing.T) {
	entries := []Entry{{Name: Name{Stream: 1, Seq: 1}, ID: "a:1", Result: (&schema.Result{Outcome: schema.Rejected}).Encode()}}
	commit := func(b Block) error {
		_, err := NewLog(nil, 2, nil, func() time.Duration { return 0 }).Commit(b) // commits need no rules
		return err
	}
	var start Digest
	elsewhere := Digest{1}
	for name, b := range map[string]Block{
		"a wrong digest":     Block{First: 1, Entries: entries, Digest: elsewhere}.Verify(start),
		"of a different log": Block{First: 1, Entries: entries, Digest: elsewhere.chain(entries)}.Verify(elsewhere),
	} {
		if err := commit(b); !errors.Is(err, ErrFork) {
			t.Errorf("%s gave %v", name, err)
		}
	}
	if err := commit(Block{First: 1, Entries: entries, Digest: start.chain(entries)}.Verify(start)); err != nil {
		t.Error(err)
	}
}

// Stored logs are sealed, so a step of the chain must stay one plain SHA-256, whatever its length.
func TestTheChainIsSHA256(t *testing.T) {
	for size := range 700 {
		before, e := Digest{1, byte(size)}, Entry{Name{7, 1}, "id", strings.Repeat("r", size)}
		want := sha256.Sum256([]byte(string(before[:]) + "\x07\x00\x00\x00\x00\x00\x00\x00\x02id" + e.Result))
		if got := before.chain([]Entry{e}); got != want || before.chain([]Entry{e, e}) != got.chain([]Entry{e}) {
			t.Fatalf("a result of %d bytes gives %v", size, got)
		}
	}
}

func TestAKeptBlockOutlastsItsLoan(t *testing.T) {
	loan := &Loan{Texts: []byte("idresult")}
	loan.Entries = []Entry{{Name{7, 1}, unsafe.String(&loan.Texts[0], 2), unsafe.String(&loan.Texts[2], 6)}}
	loan.Entries = append(loan.Entries, loan.Entries[0])
	kept := Block{First: 1, Entries: loan.Entries, Lent: loan}.From(2).Kept()
	clear(loan.Texts)
	if clear(loan.Entries); kept.Entries[0] != (Entry{Name{7, 1}, "id", "result"}) {
		t.Errorf("got %+v", kept.Entries)
	}
}

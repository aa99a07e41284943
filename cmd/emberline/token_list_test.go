package main

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestATokenOfUnknownAgeIsNotCalledRevoked(t *testing.T) {
	dir := t.TempDir()
	for name, text := range map[string]string{
		"issued": "0000000000000001 dana\n0000000000000002 kim\n",
		"tokens": "0000000000000003 dana crew 1000 0\n0000000000000004 dana crew 3000 0\n0000000000000005 dana crew 30",
	} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	tokens := tokensIssuedAt(dir).listTokens(revocations{names: map[string]time.Time{"dana": time.Unix(2000, 0)}})
	want := map[byte]string{'1': tokenUnknown, '2': tokenGood, '3': tokenRevoked, '4': tokenGood, '5': tokenUnknown}
	if len(tokens) != len(want) {
		t.Fatalf("the list is %v", tokens)
	}
	for _, token := range tokens {
		if standing := want[token.ID[15]]; token.Standing != standing || token.mayWork() != (standing != tokenRevoked) {
			t.Errorf("token %s is %s, want %s", token.ID, token.Standing, standing)
		}
	}
}

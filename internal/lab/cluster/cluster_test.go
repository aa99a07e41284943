package cluster

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// Clusters that really run are tested in package e2e.

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestVotersSpreadOverThreeOffices(t *testing.T) {
	for voters, want := range map[int]string{1: "1", 3: "123", 5: "11223"} {
		var got string
		for i := range voters {
			got += strings.TrimPrefix(Spec{Voters: voters}.officeOf(i), "office-")
		}
		if got != want {
			t.Errorf("%d voters sit in offices %s, want %s", voters, got, want)
		}
	}
}

func TestOnlyAStoppedLabIsCleared(t *testing.T) {
	dir := t.TempDir()
	precious := filepath.Join(dir, dataDir, "precious")
	check(t, os.MkdirAll(precious, 0o755))
	expectRefusal := func(why string) {
		t.Helper()
		if _, err := claimFolder(dir); err == nil || !strings.Contains(err.Error(), why) {
			t.Fatalf("got %v, want %q", err, why)
		}
		_, err := os.Stat(precious)
		check(t, err)
	}
	expectRefusal("not part of a lab")

	check(t, manifest{Dir: dir}.write())
	lock, err := claimFolder(dir)
	check(t, err)
	defer lock.Unlock()
	check(t, os.Mkdir(filepath.Dir(precious), 0o755))
	check(t, os.Mkdir(precious, 0o755))
	expectRefusal("a lab is running")
}

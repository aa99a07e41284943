package emberline_test

import (
	"go/build"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// layers is the architecture. A package may import only from the layers below its own.
var layers = [][]string{
	{"cmd"},
	{"internal/lab"},
	{"internal/audit", "internal/demand", "internal/exchange", "internal/profile"},
	{"internal/phrase"},
	{"internal/api", "internal/enrol"},
	{"internal/node", "internal/web"},
	{"internal/replica"},
	{"internal/auth", "internal/antientropy", "internal/topology"},
	{"internal/commit", "internal/peer", "internal/origin"},
	{"internal/store", "internal/parcel"},
	{"internal/wire", "internal/trust", "internal/session"},
	{"internal/booking"},
	{"internal/bayou", "internal/changes"},
	{"internal/state", "internal/disk", "client"},
	{"internal/release", "internal/fold", "internal/knownbug", "internal/long"},
}

var effects = []string{"os", "net", "net/http", "crypto/rand", "math/rand"}

// bans are the further imports that would defeat a package's purpose.
var bans = []struct {
	packages, imports []string
	why               string
}{
	{
		[]string{"internal/state", "internal/bayou", "internal/changes", "internal/booking", "internal/topology", "internal/commit", "internal/origin", "internal/auth", "internal/antientropy", "internal/session", "internal/replica"}, effects,
		"the simulation runs this code, so its I/O and randomness must be passed in",
	},
	{
		[]string{"internal/replica"}, []string{"emberline/internal/peer"},
		"a replica deals in messages, and the shell in connections",
	},
	{
		[]string{"internal/lab/model", "internal/lab/history"},
		[]string{"emberline/internal/state", "emberline/internal/changes", "emberline/internal/booking", "emberline/internal/bayou", "emberline/internal/replica"},
		"a checker that shares the store's logic shares its bugs",
	},
}

func TestImportsPointDown(t *testing.T) {
	err := filepath.WalkDir(".", func(dir string, d fs.DirEntry, err error) error {
		if err != nil || !d.IsDir() {
			return err
		}
		if pkg, err := build.ImportDir(dir, 0); err == nil {
			for _, imported := range pkg.Imports {
				checkImport(t, filepath.ToSlash(dir), imported)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func checkImport(t *testing.T, from, imported string) {
	for _, ban := range bans {
		if slices.Contains(ban.packages, from) && slices.Contains(ban.imports, imported) {
			t.Errorf("%s imports %s: %s", from, imported, ban.why)
		}
	}
	to, ours := strings.CutPrefix(imported, "emberline/")
	if !ours {
		return
	}
	fromLayer, fromPart := place(from)
	toLayer, toPart := place(to)
	if fromLayer < 0 || toLayer < 0 {
		t.Errorf("%s imports %s, and one of them has no layer", from, to)
	} else if toLayer <= fromLayer && fromPart != toPart {
		t.Errorf("%s imports %s, which is not below it", from, to)
	}
}

func place(pkg string) (layer int, part string) {
	for i, parts := range layers {
		for _, part := range parts {
			if pkg == part || strings.HasPrefix(pkg, part+"/") {
				return i, part
			}
		}
	}
	return -1, ""
}

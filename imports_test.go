package emberline_test

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/fstest"
)

// layers is the architecture. A package may import only from the layers below its own.
var layers = [][]string{
	{"cmd"},
	{"internal/lab"},
	{"internal/audit", "internal/demand", "internal/exchange", "internal/profile"},
	{"internal/phrase", "internal/timesheet"},
	{"internal/api", "internal/enrol"},
	{"internal/node", "internal/web", "internal/fill", "internal/warn", "internal/handover"},
	{"internal/replica"},
	{"internal/auth", "internal/antientropy", "internal/topology"},
	{"internal/commit", "internal/peer", "internal/origin"},
	{"internal/store", "internal/parcel"},
	{"internal/wire", "internal/trust", "internal/session"},
	{"internal/booking"},
	{"internal/bayou", "internal/changes", "internal/area"},
	{"internal/state", "internal/disk", "client"},
	{"internal/schema"},
	{"internal/release", "internal/fold", "internal/mem", "internal/expect", "internal/knownbug", "internal/long"},
}

// core is the code that the simulation runs.
var core = []string{"internal/schema", "internal/mem", "internal/state", "internal/bayou", "internal/changes", "internal/booking", "internal/topology", "internal/commit", "internal/origin", "internal/auth", "internal/antientropy", "internal/session", "internal/replica"}

var effects = []string{"os", "net", "crypto/rand", "math/rand", "syscall", "golang.org/x/sys", "io/ioutil"}

// harmless packages lie below banned ones.
var harmless = []string{"net/netip", "math/rand/v2"}

// effectful matches what the core may not name in the packages that it may import: the clock, the machine's
// time zone and the global generator.
var effectful = map[string]*regexp.Regexp{
	"time":         regexp.MustCompile(`^(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTicker|NewTimer|Local|LoadLocation)$`),
	"context":      regexp.MustCompile(`^With(Timeout|Deadline)`),
	"math/rand/v2": regexp.MustCompile(`^(N|U?[Ii]nt\w*|\w*Float\d+|Perm|Shuffle)$`),
}

// bans are the further imports that would defeat a package's purpose. Both lists take in sub-packages.
var bans = []struct {
	packages, imports []string
	why               string
}{
	{
		core, effects,
		"the simulation runs this code, so its I/O and randomness must be passed in",
	},
	{
		[]string{"internal/replica"}, []string{"emberline/internal/peer"},
		"a replica deals in messages, and the shell in connections",
	},
	{
		[]string{"internal/lab/model", "internal/lab/history", "internal/lab/stories"},
		[]string{"emberline/internal/schema", "emberline/internal/state", "emberline/internal/changes", "emberline/internal/booking", "emberline/internal/bayou", "emberline/internal/replica"},
		"a checker that shares the store's logic shares its bugs",
	},
}

func TestImportsPointDown(t *testing.T) {
	for _, fault := range faultsIn(t, os.DirFS(".")) {
		t.Error(fault)
	}
}

func TestPlantedFaultsAreFound(t *testing.T) {
	for _, c := range []struct{ file, source, want string }{
		{"internal/state/x.go", `import "time"; var _ = time.Now()`, "uses time.Now"},
		{"internal/state/x.go", `import clock "time"; var since = clock.Since`, "uses time.Since"},
		{"internal/state/x.go", `import . "time"; var _ = Now()`, "with a dot"},
		{"internal/state/x.go", `import "math/rand/v2"; var _ = rand.IntN(6)`, "uses math/rand/v2.IntN"},
		{"internal/state/x_windows.go", `import "os"`, "imports os"},
		{"internal/state/rows/x.go", `import "time"; func f() { time.Sleep(1) }`, "uses time.Sleep"},
		{"internal/replica/x.go", `import "context"; var _ = context.WithTimeout`, "uses context.WithTimeout"},
		{"internal/commit/quorum/x.go", `import "net"`, "imports net"},
		{"internal/commit/quorum/x.go", `import "os/exec"`, "imports os/exec"},
		{"internal/replica/x.go", `import "emberline/internal/peer/udp"`, "the shell in connections"},
		{"internal/lab/model/rules/x.go", `import "emberline/internal/state/rows"`, "shares its bugs"},
		{"internal/state/x.go", `import "emberline/internal/booking"`, "not below it"},
		{"internal/new/x.go", `import "emberline/internal/state"`, "no layer"},
		{"internal/state/x.go", `import ("math/rand/v2"; "net/netip"; "time"); func f(r *rand.Rand, t time.Time) { r.IntN(6); t.After(t) }`, ""},
		{"internal/state/x_test.go", `import "os"`, ""},
		{"internal/node/x.go", `import ("os"; "time"); var _ = time.Now()`, ""},
	} {
		got := strings.Join(faultsIn(t, fstest.MapFS{c.file: {Data: []byte("package x; " + c.source)}}), "; ")
		if !strings.Contains(got, c.want) || c.want == "" && got != "" {
			t.Errorf("%s with %s: got %q, want %q", c.file, c.source, got, c.want)
		}
	}
}

// faultsIn checks every file but the tests, whatever system or tag it is built for.
func faultsIn(t *testing.T, tree fs.FS) (faults []string) {
	err := fs.WalkDir(tree, ".", func(name string, d fs.DirEntry, err error) error {
		if err != nil {
			return err
		} else if d.IsDir() && (name == "run" || name == "bin" || d.Name() == "node_modules" || d.Name() == "testdata") {
			return fs.SkipDir
		} else if path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go") {
			return nil
		}
		source, err := fs.ReadFile(tree, name)
		if err != nil {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, source, 0)
		if err != nil {
			return err
		}
		for _, spec := range file.Imports {
			imported, _ := strconv.Unquote(spec.Path.Value)
			faults = append(faults, faultsOfImport(path.Dir(name), imported)...)
			if effectful[imported] != nil && within(path.Dir(name), core) {
				faults = append(faults, effectsIn(name, file, spec, imported)...)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return faults
}

func effectsIn(name string, file *ast.File, spec *ast.ImportSpec, imported string) (faults []string) {
	local := path.Base(strings.TrimSuffix(imported, "/v2"))
	if spec.Name != nil {
		local = spec.Name.Name
	}
	if local == "." {
		return []string{fmt.Sprintf("%s imports %s with a dot, which hides its uses from this test", name, imported)}
	}
	for n := range ast.Preorder(file) {
		if use, ok := n.(*ast.SelectorExpr); ok && effectful[imported].MatchString(use.Sel.Name) {
			if id, ok := use.X.(*ast.Ident); ok && id.Name == local && id.Obj == nil { // or else it is a variable
				faults = append(faults, fmt.Sprintf("%s uses %s.%s: the simulation runs this code, so its time and randomness must be passed in", name, imported, use.Sel.Name))
			}
		}
	}
	return faults
}

func faultsOfImport(from, imported string) (faults []string) {
	for _, ban := range bans {
		if within(from, ban.packages) && within(imported, ban.imports) && !slices.Contains(harmless, imported) {
			faults = append(faults, fmt.Sprintf("%s imports %s: %s", from, imported, ban.why))
		}
	}
	to, ours := strings.CutPrefix(imported, "emberline/")
	if !ours {
		return faults
	}
	fromLayer, fromPart := place(from)
	toLayer, toPart := place(to)
	if fromLayer < 0 || toLayer < 0 {
		return append(faults, fmt.Sprintf("%s imports %s, and one of them has no layer", from, to))
	} else if toLayer <= fromLayer && fromPart != toPart {
		return append(faults, fmt.Sprintf("%s imports %s, which is not below it", from, to))
	}
	return faults
}

// within reports whether a package is one of some others, or lies below one.
func within(pkg string, roots []string) bool {
	return slices.ContainsFunc(roots, func(root string) bool { return pkg == root || strings.HasPrefix(pkg, root+"/") })
}

func place(pkg string) (layer int, part string) {
	for i, parts := range layers {
		for _, part := range parts {
			if within(pkg, []string{part}) {
				return i, part
			}
		}
	}
	return -1, ""
}

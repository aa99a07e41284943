package clients

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"emberline/internal/lab/cluster/clustertest"
	"emberline/internal/long"
)

// A kit is a folder in which one language's package is installed, beside the programs that use it.
type kit struct {
	dir, emberline         string
	interpreter, extension string
}

func newKit(t *testing.T, tools string) kit {
	if !long.Sweeps() {
		t.Skip("the clients are built only in a full run")
	}
	if _, err := os.Stat(filepath.Join(tools, ".installed")); err != nil {
		t.Skip("the tools for this client are not installed; .ci/client-tools does that, given npm and Python 3.11")
	}
	k := kit{dir: t.TempDir()}
	k.emberline = must(clustertest.Build(t.TempDir()))
	check(os.WriteFile(filepath.Join(k.dir, "openapi.json"), must(exec.Command(k.emberline, "openapi").Output()), 0o600))
	return k
}

func typeScriptKit(t *testing.T) kit {
	if _, err := exec.LookPath("npm"); err != nil {
		t.Skip("the TypeScript client is tested with Node and npm, which are not on PATH")
	}
	source := fromRoot("client/typescript")
	modules := filepath.Join(source, "node_modules")
	k := newKit(t, modules)
	k.interpreter, k.extension = "node", ".js"

	run(t, source, "npm", "pack", "--pack-destination", k.dir)
	run(t, source, "npm", "test")
	check(os.WriteFile(filepath.Join(k.dir, "package.json"), []byte(`{"type": "module"}`), 0o600))
	run(t, k.dir, "npm", "install", "--offline", "--no-audit", k.only("*.tgz"))
	for _, tool := range []string{"@types", "openapi-fetch"} {
		check(os.Symlink(filepath.Join(modules, tool), filepath.Join(k.dir, "node_modules", tool)))
	}

	run(t, k.dir, filepath.Join(modules, ".bin/openapi-typescript"), "openapi.json", "-o", "stock-schema.ts")
	programs := k.copy(source, "example.ts", "test/dispatch.ts", "test/inbox.ts", "test/load.ts", "test/plan.ts", "test/stock.ts")
	run(t, k.dir, filepath.Join(modules, ".bin/tsc"), append(programs, "--strict", "--target", "es2022", "--module", "nodenext")...)
	return k
}

func pythonKit(t *testing.T) kit {
	source, venv := fromRoot("client/python"), fromRoot("run/client-tools")
	k := newKit(t, venv)
	k.interpreter, k.extension = filepath.Join(venv, "bin/python"), ".py"
	python := func(args ...string) { run(t, k.dir, k.interpreter, append([]string{"-m"}, args...)...) }

	python("build", "--no-isolation", "--outdir", k.dir, source) // the wheel is built from the source distribution
	python("pip", "install", "--no-index", "--no-deps", "--target", k.dir, k.only("*.whl"))
	k.copy(source, "tests/test_client.py", "tests/test_scenarios.py", "../testdata/scenarios.json")
	python("unittest", "test_client", "test_scenarios")

	python("openapi_python_client", "generate", "--path", "openapi.json", "--meta", "none", "--output-path", "stock_client", "--fail-on-warning")
	// The generator's own code reuses variables, which mypy dislikes. Our use of its types is still checked.
	check(os.WriteFile(filepath.Join(k.dir, "mypy.ini"), []byte("[mypy]\n[mypy-stock_client.*]\nignore_errors = True\n"), 0o600))
	programs := k.copy(source, "example.py", "tests/dispatch.py", "tests/inbox.py", "tests/load.py", "tests/plan.py", "tests/stock.py")
	python(append([]string{"mypy", "--strict", "emberline"}, programs...)...)
	return k
}

func (k kit) only(pattern string) string {
	return must(filepath.Glob(filepath.Join(k.dir, pattern)))[0]
}

func (k kit) copy(from string, paths ...string) (names []string) {
	for _, path := range paths {
		names = append(names, filepath.Base(path))
		check(os.WriteFile(filepath.Join(k.dir, filepath.Base(path)), must(os.ReadFile(filepath.Join(from, path))), 0o600))
	}
	return names
}

func run(t *testing.T, dir, program string, args ...string) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), program, args...)
	// A tool may call others that were installed beside it.
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "PATH="+filepath.Dir(cmd.Path)+string(os.PathListSeparator)+os.Getenv("PATH"))
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%s %s: %v\n%s", program, strings.Join(args, " "), err, output)
	}
}

func fromRoot(path string) string { return must(filepath.Abs(filepath.Join("../../..", path))) }

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

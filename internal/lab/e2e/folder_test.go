package e2e

import (
	"context"
	"crypto/sha256"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"emberline/internal/lab/cluster"
	"emberline/internal/trust"
)

func TestFolderInUseIsRefused(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	server := l.replica("camp-1-server")
	l.expectRefusal(server.Dir, l.identityDir(server.Name), "in use")

	crew := l.at(server.Name)
	l.submit(crew, bookTender("e41:1"))
	l.expect(l.final(crew, "e41:1"), "committed booked T-14/0")
}

func TestFolderOfAnotherClusterIsLeftUntouched(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	server := l.replica("camp-1-server")
	l.must(l.Kill(server.Name))
	authority, err := trust.NewAuthority()
	l.must(err)
	stranger, err := authority.Enrol(server.Name, server.Role)
	l.must(err)
	identity := t.TempDir()
	l.must(stranger.Save(identity))

	before := l.fileSums(server.Dir)
	l.expectRefusal(server.Dir, identity, "cluster")
	if diff := cmp.Diff(before, l.fileSums(server.Dir)); diff != "" {
		t.Errorf("the folder changed:\n%s", diff)
	}
	l.start(server.Name)
	l.settle()
}

// expectRefusal runs a replica that must exit with an error naming its folder and the problem.
func (l *lab) expectRefusal(data, identity, problem string) {
	l.t.Helper()
	ctx, cancel := context.WithTimeout(l.t.Context(), patience)
	defer cancel()
	output, err := exec.CommandContext(ctx, emberline, "serve", "--data", data, "--identity", identity,
		"--site", "camp-1", "--api", "127.0.0.1:0", "--listen", "127.0.0.1:0").CombinedOutput()
	if err == nil || ctx.Err() != nil {
		l.t.Fatalf("the replica started:\n%s", output)
	}
	if !strings.Contains(string(output), data) || !strings.Contains(string(output), problem) {
		l.t.Errorf("the error doesn't mention both %s and %q:\n%s", data, problem, output)
	}
}

func (l *lab) fileSums(dir string) map[string][sha256.Size]byte {
	l.t.Helper()
	sums := map[string][sha256.Size]byte{}
	l.must(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		sums[path] = sha256.Sum256(data)
		return err
	}))
	return sums
}

// Package clustertest gives tests the program that a lab runs.
package clustertest

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
)

// Build compiles emberline into dir. It must run inside the source tree.
func Build(dir string) (binary string, err error) { return BuildFrom(".", dir) }

// BuildNext compiles the stand-in for the next release; see release.Next.
func BuildNext(dir string) (binary string, err error) {
	return BuildFrom(".", dir, "-tags", "nextrelease")
}

// BuildFrom compiles the source tree in which the folder source lies.
func BuildFrom(source, dir string, flags ...string) (binary string, err error) {
	build := exec.Command("go", slices.Concat([]string{"build", "-C", source, "-o", dir + string(filepath.Separator)}, flags, []string{"emberline/cmd/emberline"})...)
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build emberline: %w\n%s", err, output)
	}
	return exec.LookPath(filepath.Join(dir, "emberline")) // which adds .exe on Windows
}

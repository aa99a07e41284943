// Package clustertest gives tests the program that a lab runs.
package clustertest

import (
	"fmt"
	"os/exec"
	"path/filepath"
)

// Build compiles emberline into dir, which must exist. It must run inside the source tree.
func Build(dir string) (binary string, err error) {
	if output, err := exec.Command("go", "build", "-o", dir, "emberline/cmd/emberline").CombinedOutput(); err != nil {
		return "", fmt.Errorf("build emberline: %w\n%s", err, output)
	}
	return exec.LookPath(filepath.Join(dir, "emberline")) // which adds .exe on Windows
}

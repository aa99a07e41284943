package release

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestTheClientPackagesHaveTheProgramsVersion(t *testing.T) {
	version, want := regexp.MustCompile(`version"?\W+([\d.]+)`), strings.TrimSuffix(Name, nextSuffix)
	for _, file := range []string{"python/pyproject.toml", "typescript/package.json", "typescript/package-lock.json", "../package.json"} {
		text, err := os.ReadFile("../../client/" + file)
		if m := version.FindStringSubmatch(string(text)); m == nil || m[1] != want {
			t.Errorf("%s has %q (%v), want %s", file, m, err, want)
		}
	}
}

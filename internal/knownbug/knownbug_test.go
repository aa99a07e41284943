package knownbug

import (
	"io/fs"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var project = os.DirFS("../..")

// matchesIn returns what a pattern's group matches in the files under a folder whose names end so.
func matchesIn(t *testing.T, folder, ending, pattern string) []string {
	found, re := map[string]bool{}, regexp.MustCompile(pattern)
	err := fs.WalkDir(project, folder, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ending) {
			return err
		}
		text, err := fs.ReadFile(project, path)
		for _, match := range re.FindAllSubmatch(text, -1) {
			found[string(match[1])] = true
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return slices.Sorted(maps.Keys(found))
}

func TestTheKnownIssuesListTheBugsThatTestsShowToBeOpen(t *testing.T) {
	tested := matchesIn(t, ".", "_test.go", `knownbug\.Stands\([\w.]+, "([A-Za-z]+-\d+)"`)
	if listed := matchesIn(t, "README.md", ".md", ` \(([A-Za-z]+-\d+)\)`); !slices.Equal(listed, tested) {
		t.Errorf("the known issues list %v, and the tests show %v", listed, tested)
	}
}

func TestTheKnownIssuesAndTheLimitsLinkEveryScript(t *testing.T) {
	scripts, err := fs.Glob(project, "known-bugs/*/*.py")
	scripts = slices.DeleteFunc(scripts, func(path string) bool { return strings.HasPrefix(path, "known-bugs/lib/") })
	for page, limits := range map[string]bool{"README.md": false, "spec/limits.md": true} {
		own := slices.DeleteFunc(slices.Clone(scripts), func(path string) bool { return strings.HasPrefix(path, "known-bugs/limits/") != limits })
		if linked := matchesIn(t, page, ".md", `\]\((?:\.\./)?(known-bugs/[^)]*\.py)\)`); err != nil || !slices.Equal(linked, own) {
			t.Errorf("%s links %v, and there are %v (%v)", page, linked, own, err)
		}
	}
}

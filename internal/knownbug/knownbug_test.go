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

func TestTheKnownIssuesListTheBugsThatTestsShowToBeOpen(t *testing.T) {
	project := os.DirFS("../..")
	// idsIn returns what a pattern's group matches in the files under a folder whose names end so.
	idsIn := func(folder, ending, pattern string) []string {
		ids, re := map[string]bool{}, regexp.MustCompile(pattern)
		err := fs.WalkDir(project, folder, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, ending) {
				return err
			}
			text, err := fs.ReadFile(project, path)
			for _, match := range re.FindAllSubmatch(text, -1) {
				ids[string(match[1])] = true
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
		return slices.Sorted(maps.Keys(ids))
	}
	tested := idsIn("internal", "_test.go", `knownbug\.Stands\([\w.]+, "([a-z]+-\d+)"`)
	if listed := idsIn("docs/known-issues.md", ".md", `\*\* \(([a-z]+-\d+)\)`); !slices.Equal(listed, tested) {
		t.Errorf("the known issues list %v, and the tests show %v", listed, tested)
	}
	if open := idsIn("journal", ".md", `(?m)^([a-z]+-\d+)[a-z\d, -]*\. \*\*Open`); !slices.Equal(open, tested) {
		t.Errorf("the journal has %v as open, and the tests show %v", open, tested)
	}
}

package emberline_test

import (
	"io/fs"
	"os"
	"os/exec"
	"path"
	"regexp"
	"runtime"
	"strings"
	"testing"
)

var (
	markdownLink = regexp.MustCompile(`\]\(([^):\s]*)\)`)
	heading      = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInAnchor  = regexp.MustCompile(`\]\([^)]*\)|[^\pL\pN_\- ]`)
)

func TestEveryLinkInTheDocumentsLeadsSomewhere(t *testing.T) { expectNoDeadLink(t) }

func TestTheShippedManualHasNoJournalAndNoDeadLink(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("releases are built with bash")
	}
	manual := t.TempDir()
	if output, err := exec.Command(".ci/manual", manual).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	t.Chdir(manual)
	expectNoDeadLink(t)
	if _, err := os.Stat("journal"); err == nil {
		t.Error("the manual has the journal")
	}
	if readme, err := os.ReadFile("README.md"); err != nil || !strings.Contains(string(readme), "](docs/") {
		t.Errorf("the README has lost its links to the guides: %v", err)
	}
}

// expectNoDeadLink checks the pages in and below the current folder.
func expectNoDeadLink(t *testing.T) {
	pages, anchors := map[string]string{}, map[string]bool{}
	err := fs.WalkDir(os.DirFS("."), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && name != "." && (entry.Name()[0] == '.' || entry.Name() == "node_modules" || name == "bin" || name == "run") {
			return fs.SkipDir
		} else if err != nil || path.Ext(name) != ".md" {
			return err
		}
		text, err := os.ReadFile(name)
		pages[name] = string(text)
		for _, h := range heading.FindAllStringSubmatch(pages[name], -1) {
			anchors[name+"#"+strings.ReplaceAll(strings.ToLower(notInAnchor.ReplaceAllString(h[1], "")), " ", "-")] = true
		}
		return err
	})
	if err != nil || len(pages) == 0 {
		t.Fatalf("found %d pages: %v", len(pages), err)
	}
	for name, text := range pages {
		for _, link := range markdownLink.FindAllStringSubmatch(text, -1) {
			target := name
			file, anchor, anchored := strings.Cut(link[1], "#")
			if file != "" {
				target = path.Join(path.Dir(name), file)
			}
			if _, err := os.Stat(target); err != nil || anchored && !anchors[target+"#"+anchor] {
				t.Errorf("%s links to %s, which doesn't exist", name, link[1])
			}
		}
	}
}

// The program's messages and the shipped alerts send an operator to a section by its title.
func TestEverySectionThatAMessageNamesExists(t *testing.T) {
	mention, found := regexp.MustCompile(`"([A-Z][^"\\\n]*)\\?" in (docs/[a-z-]+\.md)`), 0
	for _, folder := range []string{"cmd", "internal", "deploy"} {
		err := fs.WalkDir(os.DirFS("."), folder, func(name string, _ fs.DirEntry, err error) error {
			if ext := path.Ext(name); err != nil || ext != ".go" && ext != ".yml" {
				return err
			}
			text, err := os.ReadFile(name)
			for _, m := range mention.FindAllStringSubmatch(string(text), -1) {
				found++
				if page, err := os.ReadFile(m[2]); err != nil || !strings.Contains(string(page), "# "+m[1]+"\n") {
					t.Errorf("%s names the section %q of %s, which doesn't exist", name, m[1], m[2])
				}
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	if found == 0 {
		t.Error("found no message that names a section")
	}
}

//go:build unix

package e2e

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"emberline/internal/lab/ports"
	"emberline/internal/long"
)

var (
	consoleBlock   = regexp.MustCompile("(?s)```console\n(.*?)```|<!-- (.*?) -->")
	sectionHeading = regexp.MustCompile(`(?m)^#+ `)
	peerAddress    = regexp.MustCompile(`\w+:7401`)
	prompt         = regexp.MustCompile(`(?m)^(\w+)\$ (.*)\n((?:[^$\n]*\n)*)`)
)

func readPage(t *testing.T, name string) string {
	page, err := os.ReadFile("../../../" + name)
	if err != nil {
		t.Fatal(err)
	}
	return string(page)
}

// deployment returns the first deployment without its fourth voter, and the section that adds that one.
func deployment(t *testing.T) (three, fourth string) {
	three, fourth, _ = strings.Cut(readPage(t, "docs/deploying.md"), "## A second voter in each office")
	return three, fourth
}

// TestEachProcedureOfTheManual types every section of the operator's checklists and of the emergencies,
// each into a cluster that has just been deployed and backed up as the manual says. The lines under a
// command must be in its output, and the pages' comments say which disaster happens where.
// In the end every booking that was acknowledged on the way must be final.
func TestEachProcedureOfTheManual(t *testing.T) {
	long.Only(t)
	t.Parallel()
	sections := map[string]string{}
	for _, section := range sectionHeading.Split(readPage(t, "docs/operations.md")+readPage(t, "docs/emergencies.md"), -1) {
		if title, text, _ := strings.Cut(section, "\n"); strings.Contains(text, "```console") {
			sections[title] = text
		}
	}
	deployed, fourth := deployment(t)
	for _, voter := range []string{"hq", "east", "west"} {
		deployed += strings.ReplaceAll(sections["Backups"], "east", voter)
	}
	delete(sections, "Backups")
	restored := func(voter string) string {
		return fmt.Sprintf("%s$ (cd $EMBERLINE_HOME && rm -r data identity && tar -xf ../%[1]s.tar) && emberline restore %[1]s.backup", voter)
	}
	// What must have happened first, where the section's own comments can't say it.
	before := map[string]string{
		"Lost office":        fourth,
		"A replaced machine": sections["Lost majority"],
		"Two logs": "<!-- blackout valley laptop -->" +
			console(`camp$ emberline book T-22 "tomorrow 06:00-07:00" --wait`) +
			"<!-- blackout camp hq east west -->" + console(
			restored("hq"), restored("east"), restored("west"),
			"hq$ systemctl start emberline",
			"east$ systemctl start emberline",
			"west$ systemctl start emberline",
			"hq$ emberline status\n`emberline voters force --give-up ridge,valley`",
			"hq$ emberline voters force --give-up ridge,valley",
			`hq$ emberline book T-22 "tomorrow 06:00-07:00" --wait`,
			"camp$ systemctl start emberline",
		),
	}
	for title, section := range sections {
		t.Run(title, func(t *testing.T) {
			a := newAgency(t)
			a.follow(deployed + before[title] + section)
			if title == "Two logs" { // the camp's booking was given up, and only its export has it
				a.must(a.shell(a.machine("camp"), "cat other-log.csv", a.booked[1]))
				a.booked = slices.Delete(a.booked, 1, 2)
			}
			a.expectPrivate("east.tar", "hq.tar")
			voters := []string{"east", "east2"}
			a.expectAllFinal(voters[slices.IndexFunc(voters, func(name string) bool { return a.machine(name).service != nil })])
		})
	}
}

// TestOperationsGuide takes one cluster through all those procedures, each on top of the earlier ones,
// and then types those for a cluster's only voter.
func TestOperationsGuide(t *testing.T) {
	long.Only(t)
	t.Parallel()
	guide := readPage(t, "docs/emergencies.md") + readPage(t, "spec/storage.md") + readPage(t, "spec/voters.md")
	blockAfter := func(comment string) string {
		return regexp.MustCompile("(?s)<!-- " + comment + " -->\n```.*?```").FindString(guide)
	}
	repairOf := func(store string) string { return blockAfter("damage " + store) }
	t.Run("six machines", func(t *testing.T) {
		a := newAgency(t)
		deployed, _ := deployment(t)
		a.follow(deployed + readPage(t, "internal/lab/e2e/testdata/a_bad_year.txt"))
		a.expectAllFinal("north3")
		a.expectPrivate("east.tar", "hq.tar")
	})
	t.Run("a voter that was started empty", func(t *testing.T) {
		a := newAgency(t)
		a.follow(console(
			"east2$ emberline init --name east --site office",
			"east2$ systemctl start emberline",
			`east2$ printf 'id,kind,lat,lon\nT-14,tender,44,-121\n' > fleet.csv && emberline import fleet.csv --wait`,
			"east2$ emberline backup east.backup",
			"east2$ systemctl stop emberline",
			"east2$ rm -r $EMBERLINE_HOME/data $EMBERLINE_HOME/identity/mark",
			"east2$ systemctl start emberline",
			"east2$ emberline status\nThis voter was restored, moved or started empty",
			`east2$ emberline book T-14 "tomorrow 06:00-07:00"`, // which no other replica has
		))
		a.follow(strings.TrimPrefix(blockAfter("started empty"), "<!-- started empty -->"))
		a.expectAllFinal("east2")
	})
	t.Run("the only voter", func(t *testing.T) {
		a := newAgency(t)
		a.follow(console(
			"solo$ emberline init --name solo --site office",
			"solo$ systemctl start emberline",
			"solo$ emberline invite post --role camp --site ridge",
			"post$ emberline join CODE",
			"post$ systemctl start emberline",
			`solo$ printf 'id,kind,lat,lon\nT-14,tender,44,-121\n' > fleet.csv && emberline import fleet.csv --wait`,
			"solo$ emberline backup solo.backup",
			`post$ emberline book T-14 "tomorrow 06:00-07:00" --wait`,
		))
		a.follow(strings.NewReplacer("camp", "solo", "ridge", "solo", "laptop", "post").Replace(repairOf("camp writes")))
		a.follow(repairOf("solo history"))

		// One booking is nowhere but in the backup of a camp that is cut off.
		a.follow("<!-- cut post -->" + console(
			`post$ emberline book T-14 "tomorrow 12:00-13:00"`,
			"solo$ emberline token backups --rights admin",
			"post$ emberline backup post.backup --token TOKEN",
		))
		a.machine("post").cut = false
		a.follow(strings.NewReplacer("camp", "post", "ridge", "post", "laptop", "post", "08:00-09:00", "14:00-15:00").Replace(repairOf("camp writes")))
		a.expectAllFinal("solo")
	})
}

func console(lines ...string) string { return "```console\n" + strings.Join(lines, "\n") + "\n```" }

func newAgency(t *testing.T) *agency {
	t.Parallel()
	a := &agency{lab: &lab{t: t, dir: t.TempDir()}, machines: map[string]*machine{}}
	t.Cleanup(a.close)
	return a
}

func (a *agency) follow(guide string) {
	blocks := consoleBlock.FindAllStringSubmatch(guide, -1)
	if len(blocks) == 0 {
		a.t.Fatal("the guide lacks those commands")
	}
	for _, block := range blocks {
		if words := strings.Fields(block[2]); len(words) > 0 && words[0] == "damage" {
			a.damage(words[1], words[2])
		} else if len(words) > 0 {
			a.befall(words[0], words[1:])
		}
		for _, step := range prompt.FindAllStringSubmatch(block[1], -1) {
			a.t.Logf("%s$ %s", step[1], step[2])
			a.enter(a.machine(step[1]), step[2], step[3])
		}
	}
}

func (a *agency) expectAllFinal(voter string) {
	for _, id := range a.booked {
		eventually(a.t, func() error { return a.shell(a.machine(voter), "emberline show "+id, "final") })
	}
}

func (a *agency) expectPrivate(files ...string) {
	for _, keys := range files {
		if info, err := os.Stat(filepath.Join(a.dir, keys)); err != nil || info.Mode().Perm() != 0o600 {
			a.t.Errorf("others can read %s: %v", keys, err)
		}
	}
}

// damage kills a replica, and spoils one of its two stores.
func (a *agency) damage(name, store string) {
	_ = a.machine(name).stop(syscall.SIGKILL) // which Wait reports as an error
	manifests, err := filepath.Glob(filepath.Join(a.dir, name, "data", store, "MANIFEST-*"))
	if err != nil || len(manifests) == 0 {
		a.t.Fatalf("%s has no %s to damage: %v", name, store, err)
	}
	for _, path := range manifests {
		a.must(os.Truncate(path, 10))
	}
}

// An agency is machines with a home each, whose commands run in one folder: the USB stick.
type agency struct {
	*lab
	machines map[string]*machine
	ports    ports.Pool
	secret   string   // what the last invite or token printed
	key      string   // the first that `revoke find` has listed
	booked   []string // the ids of all bookings that were acknowledged
}

type machine struct {
	env       []string
	url, peer string
	cut       bool
	service   *exec.Cmd // nil while stopped
	log       bytes.Buffer
}

func (a *agency) machine(name string) *machine {
	if a.machines[name] == nil {
		api, peer := a.freeAddress(), a.freeAddress()
		a.machines[name] = &machine{url: "http://" + api, peer: peer, env: append(os.Environ(),
			"PATH="+filepath.Dir(emberline)+":"+os.Getenv("PATH"), "EMBERLINE_HOME="+filepath.Join(a.dir, name),
			"EMBERLINE_API="+api, "EMBERLINE_URL=http://"+api, "EMBERLINE_LISTEN="+peer)}
	}
	return a.machines[name]
}

func (a *agency) freeAddress() string {
	addr, err := a.ports.Take()
	a.must(err)
	return addr
}

func (a *agency) enter(m *machine, line, want string) {
	switch line {
	case "systemctl start emberline":
		a.startService(m)
	case "systemctl stop emberline":
		a.must(m.stop(syscall.SIGTERM))
	case "emberline status", "emberline voters", "emberline replicas", "emberline replicas --problems": // as an operator would, until it says what it should
		eventually(a.t, func() error { return a.shell(m, line, want) })
	default:
		a.must(a.shell(m, line, want))
	}
}

func (a *agency) shell(m *machine, line, want string) error {
	ctx, cancel := context.WithTimeout(a.t.Context(), 2*patience)
	defer cancel()
	var complaints bytes.Buffer
	line = peerAddress.ReplaceAllStringFunc(line, func(addr string) string { return a.machine(strings.TrimSuffix(addr, ":7401")).peer })
	cmd := exec.CommandContext(ctx, "sh", "-c", strings.NewReplacer("CODE", a.secret, "TOKEN", a.secret, "KEY", a.key).Replace(line))
	cmd.Dir, cmd.Env, cmd.Stderr = a.dir, m.env, &complaints
	output, err := cmd.Output()
	if err != nil {
		return fmt.Errorf("%s: %w\n%s%s", line, err, output, &complaints)
	}
	told := strings.Join(strings.Fields(string(output)), " ")
	if strings.HasPrefix(line, "emberline invite") || strings.HasPrefix(line, "emberline token") {
		a.secret = told
	}
	if _, rest, _ := strings.Cut(told, " key "); a.key == "" && strings.HasPrefix(line, "emberline revoke find") {
		a.key, _, _ = strings.Cut(rest, " ")
	}
	if id, _, _ := strings.Cut(told, " "); strings.HasPrefix(line, "emberline book") {
		a.booked = append(a.booked, id)
	}
	for words := range strings.Lines(want) {
		if !strings.Contains(told, strings.TrimSpace(words)) {
			return fmt.Errorf("%s: the output lacks %q:\n%s", line, words, output)
		}
	}
	return nil
}

func (a *agency) startService(m *machine) {
	m.service = exec.Command(emberline, "serve", "--log-format", "json")
	if m.cut {
		m.service.Args = append(m.service.Args, "--proxy", "127.0.0.1:1") // where nothing answers
	}
	m.service.Env, m.service.Stderr = m.env, &m.log
	a.must(m.service.Start())
	eventually(a.t, func() error {
		resp, err := http.Get(m.url + "/healthz")
		if err != nil {
			return err
		}
		return resp.Body.Close()
	})
}

func (m *machine) stop(signal syscall.Signal) error {
	service := m.service
	if m.service = nil; service == nil {
		return nil
	}
	_ = service.Process.Signal(signal) // if it has ended by itself, Wait says how
	return service.Wait()
}

func (a *agency) befall(event string, names []string) {
	for _, name := range names {
		_ = a.machine(name).stop(syscall.SIGKILL) // which Wait reports as an error
	}
	for _, name := range names {
		if m := a.machine(name); event == "lose" {
			a.must(os.RemoveAll(filepath.Join(a.dir, name)))
		} else if event != "blackout" {
			m.cut = event == "cut"
			a.startService(m)
		}
	}
	if event == "cut" { // a link that drops restarts nobody, so the guide's next command finds reads served
		for _, name := range names {
			eventually(a.t, func() error { return a.shell(a.machine(name), "emberline status --json", `"ready":true`) })
		}
	}
}

func (a *agency) close() {
	defer a.ports.Release()
	for name, m := range a.machines {
		_ = m.stop(syscall.SIGKILL)
		if log := m.log.Bytes(); a.t.Failed() {
			a.t.Logf("%s:\n%s", name, log[max(0, len(log)-2000):])
		}
	}
}

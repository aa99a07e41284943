package clients

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/trust"
)

// patience ends a program that hangs. It is no target for speed.
const patience = 3 * time.Minute

var final = client.WaitCommitted(time.Minute)

func TestTypeScript(t *testing.T) {
	t.Parallel()
	k := typeScriptKit(t)
	k.test(t)
	t.Run("in a browser", k.testBrowser)
}

func TestPython(t *testing.T) {
	t.Parallel()
	pythonKit(t).test(t)
}

func (k kit) test(t *testing.T) {
	t.Run("stock generator", k.testStock)
	t.Run("example through a failover", k.testExample)
	t.Run("a crew's changes", k.testInbox)
	t.Run("a plan", k.testPlan)
	t.Run("a dispatcher's day", k.testDispatch)
	t.Run("load through faults", k.testLoad)
}

func (k kit) testStock(t *testing.T) {
	p := k.start(t, "stock", k.up(t, cluster.Spec{Voters: 1}))
	p.expect("booked T-15", "logged T-0", "404 id")
	p.wait()
}

func (k kit) testExample(t *testing.T) {
	l := k.up(t, cluster.Spec{Voters: 3})
	p := k.start(t, "example", l)
	book := func(start, resource string) {
		must(io.WriteString(p.stdin, start+"\n"))
		p.expect(start + " booked " + resource)
	}
	book("2027-08-03T06:00:00Z", "T-14")
	check(l.Kill(l.voters[0].Name)) // the primary, which also serves the example's event stream
	book("2027-08-03T08:00:00Z", "T-15")
	book("2027-08-03T10:00:00Z", "T-14")
	book("2027-08-03T14:00:00Z", "T-14")
	p.stdin.Close()
	p.expect("T-14 2027-08-03T06:00:00Z committed", "T-14 2027-08-03T10:00:00Z committed", "T-14 2027-08-03T14:00:00Z committed")
	p.wait()
}

func (k kit) testInbox(t *testing.T) {
	l := k.up(t, cluster.Spec{Voters: 1})
	l.Token = must(must(trust.LoadAuthority(filepath.Join(l.dir, "authority"))).Token("e41", trust.Crew, time.Time{}))
	p := k.start(t, "inbox", l)
	p.expect("keep true")
	cancels := make([]client.Write, 1000) // too many for one seen write to acknowledge
	for i := range cancels {
		cancels[i].Cancel = &client.Cancel{Booking: fmt.Sprint("e41:", i)}
	}
	must(l.admin.SubmitBatch(t.Context(), cancels, final))
	p.expect("1000 e41:0 cancelled", "unseen 0", "left e41:1000")
	p.wait()
}

func (k kit) testPlan(t *testing.T) {
	p := k.start(t, "plan", k.up(t, cluster.Spec{Voters: 1}))
	p.expect("applied 1 T-15", "not_chosen", "keep true")
	p.wait()
}

func (k kit) testDispatch(t *testing.T) {
	p := k.start(t, "dispatch", k.up(t, cluster.Spec{Voters: 1}))
	p.expect("hold ridge", "out of service d:1", "free T 1/2", "T 1/2", "T-14", "T-15", "T-2", "e41 Engine 41 2028-01-01T09:00:00Z", "E-7 3", "d:2 0", "E-9 2",
		"T 1/2 T-2", "filled filled", "gained gained", "booked amended amended booked refused",
		"true 0", "Cedar 1", "flight-day 8", "H-1 1200", "over_limit Cedar", "4", "1 H-1")
	p.wait()
}

// A lab is a cluster of voters, with the tenders T-14 and T-15.
type lab struct {
	*cluster.Cluster
	dir    string
	voters []cluster.Replica // the first primary first
	admin  *client.Client
}

func (k kit) up(t *testing.T, spec cluster.Spec) lab {
	spec.Dir, spec.Binary, spec.Link = t.TempDir(), k.emberline, "leo"
	l := lab{dir: spec.Dir, Cluster: must(cluster.Up(t.Context(), spec))}
	t.Cleanup(func() { check(l.Down()) })
	l.voters = l.Replicas()
	l.admin = client.New(client.Config{URLs: l.urls(), Token: l.Token})
	tender := func(id string) client.Write {
		return client.Write{PutResource: &client.Resource{ID: id, Kind: "tender", Lat: 44, Lon: -121, InService: true}}
	}
	must(l.admin.SubmitBatch(t.Context(), []client.Write{tender("T-14"), tender("T-15")}, final))
	primary := must(l.admin.Status(t.Context())).Primary
	i := slices.IndexFunc(l.voters, func(v cluster.Replica) bool { return v.Name == primary })
	l.voters[0], l.voters[i] = l.voters[i], l.voters[0]
	return l
}

func (l lab) urls() (urls []string) {
	for _, v := range l.voters {
		urls = append(urls, v.URL)
	}
	return urls
}

// A program is one of a kit's, running.
type program struct {
	t     *testing.T
	cmd   *exec.Cmd
	stdin io.WriteCloser
	lines *bufio.Scanner
}

func (k kit) start(t *testing.T, name string, l lab) program {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	cmd := exec.CommandContext(ctx, k.interpreter, name+k.extension)
	cmd.Dir, cmd.Stderr = k.dir, os.Stderr
	cmd.Env = append(os.Environ(), "EMBERLINE_URLS="+strings.Join(l.urls(), ","), "EMBERLINE_TOKEN="+l.Token)
	p := program{t: t, cmd: cmd, stdin: must(cmd.StdinPipe()), lines: bufio.NewScanner(must(cmd.StdoutPipe()))}
	check(cmd.Start())
	return p
}

func (p program) expect(lines ...string) {
	p.t.Helper()
	for _, want := range lines {
		if p.lines.Scan(); p.lines.Text() != want {
			p.t.Fatalf("the program printed %q, want %q", p.lines.Text(), want)
		}
	}
}

func (p program) wait() {
	p.t.Helper()
	if err := p.cmd.Wait(); err != nil {
		p.t.Fatalf("the program failed: %v", err)
	}
}

package replica

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
	"emberline/internal/topology"
	"emberline/internal/wire"
)

// TestTranscripts runs the scripts in testdata, whose README explains their commands. After a
// change to the protocol, run it with -rewrite and read the difference.
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata/transcripts", func(t *testing.T, path string) {
		n := &network{t: t, cuts: map[[2]string]bool{}, streams: map[bayou.Stream]string{}}
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			n.printed.Reset()
			var args []string
			for _, arg := range d.CmdArgs {
				if len(arg.Vals) == 0 {
					args = append(args, arg.Key)
				}
			}
			n.obey(d, args)
			return n.printed.String()
		})
	})
}

func (n *network) obey(d *datadriven.TestData, args []string) {
	switch d.Cmd {
	case "cluster":
		var lag uint64
		d.MaybeScanArgs(n.t, "receiptlag", &lag)
		n.found(d.Input, bayou.CSN(lag))
	case "show":
		n.show, n.at = args, nil
		d.MaybeScanArgs(n.t, "at", &n.at)
	case "run":
		n.run(must(time.ParseDuration(args[0])))
	case "write":
		n.submit(n.machine(args[0]), d.Input)
	case "read":
		n.lookUp(n.machine(args[0]), args[1])
	case "status":
		for _, name := range args {
			n.printStatus(n.machine(name))
		}
	case "start":
		n.start(n.machine(args[0]))
	case "dial":
		n.dial(n.machine(args[0]), topology.Target{Addr: args[1]})
	case "crash":
		n.crash(n.machine(args[0]))
	case "cut", "heal":
		for _, m := range n.hosts {
			if other := m.cfg.Self.Site; other != args[0] && (len(args) == 1 || slices.Contains(args[1:], other)) {
				n.cuts[sitesOf(args[0], other)] = d.Cmd == "cut"
			}
		}
	case "hold", "release":
		n.machine(args[0]).held[slices.Index(laneNames[:], args[1])] = d.Cmd == "hold"
	case "withhold":
		n.machine(args[0]).withheld = args[1:]
	default:
		d.Fatalf(n.t, "unknown command %q", d.Cmd)
	}
}

var laneNames = [LaneCount]string{"Loading", "SavingTail", "SavingHistory", "SavingCheckpoint", "Replaying", "Applying", "Drafting", "Packing"}

// found starts a cluster from lines of a name, a role and a site. It commits one tender, and lets
// the links settle.
func (n *network) found(lines string, receiptLag bayou.CSN) {
	var members []wire.Member
	var voters, later []string
	for line := range strings.Lines(lines) {
		words := strings.Fields(line)
		m := wire.Member{Name: words[0], Addr: words[0], Role: must(wire.ParseRole(words[1])), Site: words[2]}
		if members = append(members, m); m.Role == wire.Voter {
			voters = append(voters, m.Name)
		}
		if slices.Contains(words, "off") {
			later = append(later, m.Name)
		}
	}
	for i, m := range members {
		g := install(n.t, m, voters...)
		g.cfg.Seeds, g.cfg.ReceiptLag, g.cfg.FirstLevel = slices.Clone(voters), receiptLag, n.level
		if first := slices.IndexFunc(members, func(o wire.Member) bool { return o.Site == m.Site }); first < i {
			g.cfg.Seeds = []string{members[first].Name}
		}
		if n.add(g); !slices.Contains(later, m.Name) {
			n.start(n.hosts[i])
		}
	}
	n.run(5 * time.Second)
	n.submit(n.hosts[0], "fleet:1 put T-14")
	n.run(15 * time.Second)
	n.epoch = n.now
}

// submit makes one request from lines of an ID, an operation and what that is about. Its client
// waits for the acknowledgement, and then for each final result.
func (n *network) submit(m *machine, lines string) {
	var subs []Submission
	for line := range strings.Lines(lines) {
		words := strings.Fields(line)
		r := booking.Request{By: schema.Author{Name: "dispatcher", Rights: schema.Dispatcher, Via: m.Credential}}
		switch about := words[2]; words[1] {
		case "put":
			r.Op, r.Resource = booking.Put, schema.Resource{ID: about, Kind: "tender", InService: true}
		case "book":
			r.Op, r.Needs = booking.Book, []booking.Need{{Resource: about, Window: schema.Window{Start: 30_000_000, End: 30_000_060}}}
		case "cancel":
			r.Op, r.Booking = booking.Cancel, about
		}
		subs = append(subs, Submission{ID: words[0], Body: r.Encode()})
	}
	s := new(Session)
	ticket, acknowledged, final := m.submit(s, subs...), false, 0
	m.clients = append(m.clients, func() bool {
		if !acknowledged && m.service.Durable(ticket.SyncPoint) {
			results, _, err := m.service.results(s, ticket)
			m.must(err)
			for _, r := range results {
				n.print("results", m, "acknowledges %s", describeResult(r))
			}
			acknowledged = true
		}
		for ; acknowledged && final < len(subs); final++ {
			r, err := m.service.finalResult(s, ticket, final)
			if err != nil || r.Commit == 0 {
				break
			}
			n.print("results", m, "reports %s", describeResult(r))
		}
		return final == len(subs)
	})
	n.flush(m)
}

func (n *network) lookUp(m *machine, id string) {
	m.call(func() {
		if record, err := m.service.Record(new(Session), Tentative, id); err != nil {
			fmt.Fprintln(&n.printed, err)
		} else {
			fmt.Fprintln(&n.printed, describeResult(record.Result))
		}
	})
}

func (n *network) printStatus(m *machine) {
	s := m.report().Status()
	var peers []string
	for _, l := range s.Links {
		peers = append(peers, l.Peer)
	}
	slices.Sort(peers)
	fmt.Fprintf(&n.printed, "%s is at commit %d with %d tentative, %d of them parked; it is linked to %v, and %s\n",
		m.name, s.Commit, s.Tentative, s.Tentative-m.db.log.Uncommitted(), peers, describeUpstream(m.router.Parent(), m.router.Source()))
}

// printMessage leaves out heartbeats that say nothing new, and the commit group's own messages.
func (n *network) printMessage(e *end, m wire.Message) {
	say := func(kind, format string, args ...any) {
		n.print(kind, e.at, "-> %s: %s %s", e.peer.at.name, kind, fmt.Sprintf(format, args...))
	}
	switch m := m.(type) {
	case wire.Hello:
		say("Hello", "at commit %d, with tips %v", m.Commit, n.describeNames(m.Tips))
	case wire.Status:
		if text := describeStatus(m); text != e.status {
			e.status = text
			say("Status", "%s", text)
		}
		if b := m.Beacon; b != nil {
			say("Beacon", "%d, at commit %d", b.Count, b.Commit)
		}
	case wire.Have:
		say("Have", "%v", n.describeNames(m.Names))
	case wire.Ask:
		say("Ask", "for receipts after %v", n.describeNames(m.Names))
	case wire.Receipts:
		var entries []string
		for _, r := range m.List {
			entries = append(entries, fmt.Sprintf("%d=%s", r.Commit, r.ID))
		}
		say("Receipts", "%v", entries)
	case wire.Config:
		var names []string
		for _, member := range m.Members {
			names = append(names, member.Name)
		}
		say("Config", "members %v, sealers %d, roster %v", names, len(m.Sealers), m.Roster != nil)
	case wire.Writes:
		say("Writes", "%v", idsIn(m))
	case wire.Commits:
		var entries []string
		for i, entry := range m.Entries {
			entries = append(entries, fmt.Sprintf("%d=%s", m.First+bayou.CSN(i), entry.ID))
		}
		say("Commits", "%v", entries)
	}
}

// describeNames calls a stream after the replica that writes it.
func (n *network) describeNames(names []bayou.Name) (texts []string) {
	for _, name := range names {
		texts = append(texts, fmt.Sprintf("%s#%d", n.streams[name.Stream], name.Seq))
	}
	slices.Sort(texts)
	return texts
}

func describeStatus(s wire.Status) string {
	text := fmt.Sprintf("%d hops from %s", s.Hops, cmp.Or(s.Primary, "an election"))
	if s.Hops == topology.NoRoute {
		text = "no way through me"
	}
	if !s.Ready {
		text += ", starting"
	}
	if s.Follow {
		text += ", send me commits"
	}
	return text
}

func describeUpstream(parent, source *topology.Peer) string {
	switch {
	case parent != source:
		return fmt.Sprintf("has parent %s and source %s", nameOf(parent), nameOf(source))
	case parent == nil:
		return "has no upstream"
	}
	return "has upstream " + parent.Name
}

func describeResult(r Result) string {
	switch {
	case r.Pending:
		return r.ID + ": pending"
	case r.Commit == 0:
		return fmt.Sprintf("%s: %v, tentatively", r.ID, r.Outcome)
	}
	return fmt.Sprintf("%s: %v, at commit %d", r.ID, r.Outcome, r.Commit)
}

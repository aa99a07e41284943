package commit

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/commit/quorum"
	"emberline/internal/store"
	"emberline/internal/trust"
)

const (
	simStep = 5 * time.Millisecond
	simTick = 10 * time.Millisecond
)

var simEpoch = time.Unix(1.8e9, 0)

// A cluster runs voters on a simulated clock, network and disks, and fails the test as
// soon as two of them disagree about a commit.
type cluster struct {
	t       testing.TB
	rand    *rand.Rand
	now     time.Duration
	wall    func(now time.Duration) time.Time
	roster  Roster            // the newest that any voter has heard of
	rosters map[uint64]string // all of them, by epoch
	alone   []Roster          // that any failover or leave has proposed
	voters  []*voter
	servers []*server
	trace   hash.Hash64 // of every message sent

	latency   time.Duration // one way, at most
	distance  time.Duration // added to that of every message
	syncTime  time.Duration // at most
	proposing bool
	padding   int // bytes in each proposal

	commits []uint64          // the one true history
	terms   map[uint64]uint64 // of applied entries, by index
	leaders map[uint64]string // by term

	operator *operator // nil unless the test has one
	watch    func()    // called after each step, if set
	unbroken bool      // no majority is ever restored, so no log may be dropped as forgotten
}

type disk struct {
	group   store.GroupState
	history []uint64
}

func (d *disk) change(c store.GroupChange) {
	g := &d.group
	if c.Hard != nil {
		g.Hard = c.Hard
	}
	if c.Snapshot != nil {
		g.Snapshot = c.Snapshot
	}
	if c.DropBefore > g.First {
		g.Entries = g.Entries[min(c.DropBefore-g.First, uint64(len(g.Entries))):]
		g.First = c.DropBefore
	}
	if c.From > 0 {
		if len(g.Entries) == 0 {
			g.First = c.From
		}
		g.Entries = slices.Concat(g.Entries[:c.From-g.First], c.Entries)
	}
}

// A link is one end of a connection.
type link struct {
	epoch int     // of the connection that this end believes in; 0 if none
	live  int     // of the connection that exists
	inbox []event // in order
	deaf  bool    // what the peer sends is lost
}

type event struct {
	at    time.Duration
	msg   []byte
	epoch int // if msg is nil: the link has come up, or with 0 gone down
}

// A voter is the Host of a Group.
type voter struct {
	lone       []Lone
	listedLone int

	*cluster
	Voter
	name  string // tells it from an earlier voter of the same Name
	site  string
	index int
	group *Group // nil while down
	links []link // by the peer's index

	paused     bool
	witnessing bool // it only answers polls
	noFetching bool // anti-entropy is not getting through
	diskFrozen bool
	diskDelay  time.Duration // added to each sync
	leaving    bool          // its removal has been asked for
	forgetful  bool          // has lost durable state, and not yet made up for it
	unnoticed  bool          // its host can't tell that it is forgetful
	gone       bool          // never starts again

	applyTime  time.Duration // for each proposal, until slowUntil if that is set
	slowUntil  time.Duration
	appliedAt  time.Duration
	commitTime time.Duration // that it gives as its pace

	camp      []uint64      // the commits of a camp that only this voter can reach
	campDelay time.Duration // until then the camp only tells of them

	epoch              uint64 // of the last roster checked
	leadTerm, proposed uint64 // the last CSN that it has proposed in that term

	marked       bayou.CSN    // what its host knows it to have had
	markedDigest bayou.Digest // zero in an old mark
	record       Record       // for the next start; its host keeps each change at once
	lastRecord   Record       // as the group last had it

	counter     Counter // in its machine's memory
	kept        Roster  // apart from the disk
	disk        disk    // durable
	cache       disk    // as last written
	point       store.SyncPoint
	syncing     *disk
	syncingUpTo store.SyncPoint
	syncAt      time.Duration
}

func newCluster(t testing.TB, size int, seed uint64) *cluster {
	c := &cluster{
		t: t, rand: rand.New(rand.NewPCG(seed, 0)), trace: fnv.New64a(), wall: simEpoch.Add,
		latency: 15 * time.Millisecond, syncTime: 10 * time.Millisecond, proposing: true,
		terms: make(map[uint64]uint64), leaders: make(map[uint64]string), rosters: make(map[uint64]string),
	}
	var founders []Voter
	for i := range size {
		founders = append(founders, c.enrol(fmt.Sprint("voter-", i+1)).Voter)
	}
	c.roster = quorum.FirstRoster(founders...)
	for _, v := range c.voters {
		v.disk.change(Genesis(c.roster))
		v.start()
	}
	return c
}

const machinesMax = 16

// enrol adds a machine with a new key and an empty disk.
func (c *cluster) enrol(name string) *voter {
	v := &voter{cluster: c, name: fmt.Sprint(name, "/", len(c.voters)), index: len(c.voters), links: make([]link, machinesMax)}
	v.Voter = Voter{Name: name, Key: trust.KeyIDOf([]byte(v.name))}
	c.voters = append(c.voters, v)
	return v
}

func (c *cluster) upTo(d time.Duration) time.Duration {
	return time.Duration(c.rand.Int64N(int64(d) + 1))
}

func (c *cluster) run(d time.Duration) {
	for end := c.now + d; c.now < end; {
		c.now += simStep
		for _, v := range c.voters {
			if v.group != nil && !v.paused {
				v.step()
			}
		}
		for _, s := range c.servers {
			c.stepServer(s)
		}
		if c.stepOperator(); c.watch != nil {
			c.watch()
		}
	}
}

// await runs until done holds, and returns how much simulated time that took.
func (c *cluster) await(what string, done func() bool) time.Duration {
	c.t.Helper()
	start := c.now
	for !done() {
		if c.now-start > time.Minute {
			for _, v := range c.voters {
				if v.group != nil {
					c.t.Logf("%s: term %d, commit %d, %+v: %s", v.name, v.group.term, v.Commit(), v.record, v.group.Explain())
				}
			}
			c.t.Fatalf("gave up waiting for %s", what)
		}
		c.run(simStep)
	}
	return c.now - start
}

// primary returns the running leader of the highest term, if any.
func (c *cluster) primary() *voter {
	var best *voter
	for _, v := range c.voters {
		if v.group != nil && !v.paused && v.group.leading() && (best == nil || v.group.term > best.group.term) {
			best = v
		}
	}
	return best
}

// settle waits until every running member is current and has applied a new commit.
func (c *cluster) settle() (primary *voter, followers []*voter) {
	c.t.Helper()
	target := bayou.CSN(len(c.commits) + 1)
	c.await("all voters to follow new commits", func() bool {
		return c.primary() != nil && !slices.ContainsFunc(c.voters, func(v *voter) bool {
			return v.group != nil && !v.paused && c.roster.Has(v.Voter) && (!v.group.Current() || v.group.Behind() || v.Commit() < target)
		})
	})
	primary = c.primary()
	return primary, slices.DeleteFunc(slices.Clone(c.voters), func(v *voter) bool { return v == primary })
}

func (v *voter) config() Config {
	return Config{Self: v.Voter, Roster: v.kept, Mark: bayou.Point{Commit: v.marked, Digest: v.markedDigest}, Record: v.record, Counter: v.counter, Started: v.wall(v.now), Rand: rand.New(rand.NewPCG(v.rand.Uint64(), 0))}
}

func (v *voter) start() {
	if v.gone {
		return
	}
	v.cache, v.point, v.syncingUpTo, v.syncing = v.disk, 0, 0, nil
	v.cache.history = slices.Clone(v.disk.history)
	group, err := New(v.config(), v.disk.group, v, v.now)
	if err != nil {
		v.t.Fatal(err)
	}
	v.group, v.lastRecord = group, v.record
	for _, peer := range v.voters {
		v.connect(peer)
	}
}

func (v *voter) crash() {
	if v.group != nil {
		v.counter = v.group.Counter()
	}
	for _, peer := range v.voters {
		v.disconnect(peer)
		v.links[peer.index].inbox, v.links[peer.index].epoch = nil, 0
	}
	v.group, v.paused = nil, false
}

func (v *voter) restart() {
	v.crash()
	v.start()
}

// cutPower stops the whole machine, so that the voter's next start is cold.
func (v *voter) cutPower() {
	v.crash()
	v.counter = Counter{}
}

func (v *voter) reboot() {
	v.cutPower()
	v.start()
}

// restore restarts the voter from an old or empty disk.
func (v *voter) restore(d disk) {
	v.crash()
	v.disk, v.forgetful = d, true
	v.start()
}

func (v *voter) connect(peer *voter) {
	if peer == v || v.group == nil || peer.group == nil || v.links[peer.index].live != 0 {
		return
	}
	epoch := 1 + v.rand.IntN(1<<30)
	v.setLink(peer, epoch)
	peer.setLink(v, epoch)
}

func (v *voter) disconnect(peer *voter) {
	if v.links[peer.index].live != 0 {
		v.setLink(peer, 0)
		peer.setLink(v, 0)
	}
}

func (v *voter) setLink(peer *voter, epoch int) {
	l := &v.links[peer.index]
	l.live = epoch
	l.inbox = append(l.inbox, event{at: v.now + v.upTo(v.latency), epoch: epoch})
}

// cut loses all messages between the voter and the others, without ending the links.
func (v *voter) cut(lost bool, others ...*voter) {
	for _, peer := range others {
		v.links[peer.index].deaf = lost
		peer.links[v.index].deaf = lost
	}
}

func (v *voter) Send(to Voter, msg []byte) {
	fmt.Fprint(v.trace, v.now, v.name, to.Name)
	v.trace.Write(msg)
	i := slices.IndexFunc(v.voters, func(o *voter) bool { return o.Voter == to })
	if i < 0 {
		return // a fuzzer has made it up
	}
	peer := v.voters[i]
	near, far := &v.links[peer.index], &peer.links[v.index]
	if near.live != 0 && near.epoch == near.live && !far.deaf {
		far.inbox = append(far.inbox, event{at: v.now + v.distance + v.upTo(v.latency), msg: msg})
	}
}

func (v *voter) Save(c store.GroupChange) store.SyncPoint {
	if v.unbroken && c.Snapshot != nil && v.group != nil && v.group.log.Base().Index == 1 && c.From == 0 {
		v.t.Fatalf("%s drops its log at %v", v.name, v.now)
	}
	v.cache.change(c)
	v.point++
	return v.point
}

func (v *voter) Commit() bayou.CSN { return bayou.CSN(len(v.cache.history)) }

func (v *voter) FolderIsOld() bool { return v.forgetful && !v.unnoticed }

func (v *voter) Offered() (bayou.CSN, string) {
	highest, by := bayou.CSN(len(v.camp)), "a camp"
	for _, peer := range v.voters {
		if l := v.links[peer.index]; l.live != 0 && !l.deaf && peer.Commit() > highest {
			highest, by = peer.Commit(), peer.Name
		}
	}
	return highest, by
}

// campSite is where a voter's own camp stands.
const campSite = "ridge"

func (v *voter) Sites() (sites []Site) {
	if len(v.camp) > 0 {
		sites = append(sites, Site{Name: campSite, Heard: true, Live: true, Commit: bayou.CSN(len(v.camp))})
	}
	for _, s := range v.servers {
		sites = append(sites, Site{Name: s.Site, Ahead: s.ahead, Live: !v.Revoked(s.Key), Heard: slices.ContainsFunc(s.links, func(l *uplink) bool { return l.to == v && l.group == v.group })})
	}
	return sites
}

func (v *voter) LoneSites() []Lone { v.listedLone++; return v.lone }

func (v *voter) KnowsLone() bool { return len(v.lone) > 0 }

func (v *voter) TakesPart(of Voter) bool {
	// One whose disk hangs still names a primary, since it follows by anti-entropy.
	frozen := slices.ContainsFunc(v.voters, func(o *voter) bool { return o.Voter == of && o.diskFrozen && v.links[o.index].live != 0 })
	return (frozen || v.PrimaryOf(of) != "") && !slices.ContainsFunc(v.voters, func(o *voter) bool { return o.Voter == of && o.witnessing })
}

func (v *voter) CommitAt(of Voter) bayou.CSN {
	for _, peer := range v.voters {
		if peer.Voter == of && v.links[peer.index].live != 0 {
			return peer.Commit()
		}
	}
	return 0
}

func (v *voter) PrimaryOf(of Voter) string {
	for _, peer := range v.voters {
		if l := v.links[peer.index]; peer.Voter == of && l.live != 0 && !l.deaf {
			return peer.group.Leader()
		}
	}
	return ""
}

func digestOf(history []uint64) bayou.Digest { return sha256.Sum256(fmt.Append(nil, history)) }

// takeMarked stands in for the host's taking of the proposals that lead to a mark.
func (v *voter) takeMarked(mark bayou.Point) {
	history := slices.Clone(v.cache.history)
	for _, proposal := range v.group.Proposals(v.Commit()+1, mark.Commit) {
		var p testProposal
		_, err := binary.Decode(proposal, binary.BigEndian, &p)
		for must(err); p.First <= uint64(len(history))+1 && uint64(len(history)) < p.Last; {
			history = append(history, p.Value)
		}
	}
	if digestOf(history) == mark.Digest {
		v.cache.history = history
	}
}

func (v *voter) Overtaken(bayou.CSN, []byte) {}

func (v *voter) Overruled(proposal []byte) bool {
	var p testProposal
	_, err := binary.Decode(proposal, binary.BigEndian, &p)
	must(err)
	return slices.ContainsFunc(v.cache.history[p.First-1:min(p.Last, uint64(v.Commit()))], func(value uint64) bool { return value != p.Value })
}

// A proposal names its CSNs, and a value that each of them gets.
type testProposal struct{ First, Last, Value uint64 }

func (v *voter) Expect([]byte) {}

func (v *voter) MayApply(int) bool {
	if v.now < v.appliedAt+v.applyTime && (v.slowUntil == 0 || v.now < v.slowUntil) {
		return false
	}
	v.appliedAt = v.now
	return true
}

func (v *voter) Apply(proposal []byte) error {
	var p testProposal
	if _, err := binary.Decode(proposal, binary.BigEndian, &p); err != nil {
		return err
	}
	if commit := uint64(v.Commit()); p.First > commit+1 || p.Last <= commit {
		v.t.Fatalf("%s at commit %d was given %+v", v.name, commit, p)
	}
	for csn := p.First; csn <= p.Last; csn++ {
		if csn > uint64(len(v.commits)) {
			v.commits = append(v.commits, p.Value)
		}
		if v.commits[csn-1] != p.Value {
			v.t.Fatalf("fork at %v: %s commits another value as CSN %d", v.now, v.name, csn)
		}
	}
	v.cache.history = append(v.cache.history, v.commits[v.Commit():p.Last]...)
	return nil
}

func (v *voter) propose(count uint64) {
	if term := v.group.LeadTerm(); term != v.leadTerm {
		v.leadTerm, v.proposed = term, uint64(v.Commit())
	}
	p := testProposal{First: v.proposed + 1, Last: v.proposed + count, Value: v.rand.Uint64()}
	v.proposed = p.Last
	data, _ := binary.Append(nil, binary.BigEndian, p)
	v.group.Propose(bayou.CSN(p.First), bayou.CSN(p.Last), append(data, make([]byte, v.padding)...))
}

func (v *voter) step() {
	if v.now%simTick == 0 && !v.witnessing {
		v.group.Tick(v.now)
	}
	for _, peer := range v.voters {
		v.receive(peer)
	}
	if v.group.applier.lags() && v.appliedAt != 0 && v.applyTime+v.slowUntil > 0 && !v.witnessing {
		v.group.Resume()
	}
	if v.commitTime > 0 {
		v.group.NoteApplying(paceCommitsMin, paceCommitsMin*v.commitTime)
	}
	v.sync()
	v.gossip()
	gathering := v.group.Salvaging() && len(v.group.loss.lost) == 0
	unfed := slices.ContainsFunc(v.voters, func(o *voter) bool { return o.group != nil && o.group.leadership.unlogged > v.Commit() }) && !v.group.Current()
	if v.group.Behind() || gathering || unfed || v.rand.IntN(200) == 0 {
		v.fetch(v.voters[v.rand.IntN(len(v.voters))])
	}
	if v.group.Salvaging() && len(v.camp) > len(v.cache.history) && v.now >= v.campDelay {
		v.cache.history = append(v.cache.history, v.camp[v.Commit():]...)
	}
	for _, mark := range v.group.Marks() {
		if v.group.Salvaging() && mark.Digest != (bayou.Digest{}) {
			v.takeMarked(mark)
		}
	}
	if v.proposing && v.group.CanPropose() {
		v.propose(1 + v.rand.Uint64N(3))
	}
	v.check()
}

func (v *voter) receive(peer *voter) {
	l := &v.links[peer.index]
	for len(l.inbox) > 0 && l.inbox[0].at <= v.now {
		e := l.inbox[0]
		l.inbox = l.inbox[1:]
		switch {
		case e.msg != nil && v.witnessing:
			must(v.group.Witness(peer.Voter, e.msg))
		case e.msg != nil:
			if err := v.group.Step(peer.Voter, e.msg, v.now); err != nil {
				v.t.Fatalf("%s at %v: %v", v.name, v.now, err)
			}
		case e.epoch != 0:
			l.epoch = e.epoch
			v.group.LinkUp(peer.Voter, v.now)
		default:
			l.epoch = 0
			v.group.LinkDown(peer.Voter, v.now)
		}
	}
}

func (v *voter) sync() {
	if v.syncing != nil && v.now >= v.syncAt && !v.diskFrozen {
		v.disk, v.syncing, v.kept = *v.syncing, nil, v.group.Roster()
		v.group.Saved(v.syncingUpTo)
	}
	if v.syncing == nil && v.point > v.syncingUpTo {
		v.syncing, v.syncingUpTo, v.syncAt = new(v.cache), v.point, v.now+v.diskDelay+v.upTo(v.syncTime)
	}
}

// gossip stands in for the host's passing on of rosters, and is tardier.
func (v *voter) gossip() {
	peer := v.voters[v.rand.IntN(len(v.voters))]
	if l := v.links[peer.index]; l.live != 0 && !l.deaf && !peer.paused && !v.group.Roster().HasRemoved(peer.Key) {
		v.group.Learn(peer.Voter, peer.group.Roster())
	}
}

// fetch stands in for anti-entropy, which may stop in the middle of a proposal.
func (v *voter) fetch(peer *voter) {
	l := v.links[peer.index]
	if l.live != 0 && !l.deaf && !v.noFetching && peer.Commit() > v.Commit() {
		last := min(peer.Commit(), v.Commit()+1+bayou.CSN(v.rand.IntN(50)))
		v.cache.history = append(v.cache.history, peer.cache.history[v.Commit():last]...)
	}
}

func (v *voter) check() {
	g := v.group
	if g.Err() != nil {
		v.t.Fatal(g.Err())
	}
	if !g.Record().Equal(v.lastRecord) {
		v.record, v.lastRecord = g.Record(), g.Record()
	}
	if v.unbroken && g.lineage.doubting() {
		v.t.Fatalf("%s at %v: %s", v.name, v.now, g.Explain())
	}
	if term, ok := v.terms[g.applier.applied.Index]; ok && term != g.applier.applied.Term {
		v.t.Fatalf("fork at %v: %s applied %+v, another voter term %d", v.now, v.name, g.applier.applied, term)
	}
	v.terms[g.applier.applied.Index] = g.applier.applied.Term
	if g.leading() {
		if name, ok := v.leaders[g.term]; ok && name != v.name {
			v.t.Fatalf("both %s and %s lead term %d", name, v.name, g.term)
		}
		v.leaders[g.term] = v.name
	}
	if r := g.Roster(); r.Epoch != v.epoch {
		if other, ok := v.rosters[r.Epoch]; ok && other != string(r.Encode()) {
			v.t.Fatalf("fork at %v: %s has another roster %d", v.now, v.name, r.Epoch)
		}
		if v.epoch, v.rosters[r.Epoch] = r.Epoch, string(r.Encode()); r.Epoch > v.roster.Epoch {
			v.roster = r
		}
	}
	r := g.failover.next
	if !g.failover.underWay() {
		r = g.LoggedRoster()
	}
	if (g.failover.underWay() || len(g.leadership.leaving) > 0 && r.Alone()) && !slices.ContainsFunc(v.alone, func(o Roster) bool { return o.Epoch == r.Epoch && slices.Equal(o.Absent, r.Absent) }) {
		v.alone = append(v.alone, r)
	}
	if g.recovery.held && g.durable >= g.written {
		v.forgetful = false
	}
}

package replica

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"sort"

	"emberline/internal/antientropy"
	"emberline/internal/auth"
	"emberline/internal/bayou"
	"emberline/internal/release"
	"emberline/internal/replica/flush"
	"emberline/internal/replica/notes"
	"emberline/internal/store"
	"emberline/internal/wire"
)

// A Courier writes and reads carried files. Its methods are for use within a Call.
//
// A carried file is one direction of a link that never answers: a Hello, a Config with the
// sealers, Commits, and Writes. It holds every tentative write of its writer. So it depends
// on no earlier file, only on the commits before its first.
type Courier struct{ *Replica }

const carriedSitesMax = wire.MembersMax // whose positions are noted

// ErrCarry marks a sound file that this replica can't take, or can't write, as it stands.
var ErrCarry = errors.New("not carried")

func (c Courier) positions() (map[string]bayou.CSN, error) {
	if !c.db.loaded {
		return nil, fmt.Errorf("%w: this replica is still reading its disk", ErrCarry)
	}
	return carriedPositions(c.Tail)
}

func carriedPositions(tail *store.Tail) (map[string]bayou.CSN, error) {
	positions := map[string]bayou.CSN{}
	err := notes.Load(tail, notes.Carried, &positions)
	return positions, err
}

// A Shipment is what goes into one carried file.
type Shipment struct {
	hello   wire.Hello
	sealers wire.Config
	commits antientropy.Commits
	writes  []wire.Writes
}

// Ship returns the tentative writes, and the commits after a position: the one given, or else
// the one that the last file from the site stated. With neither, it returns no commits.
func (c Courier) Ship(site string, after *bayou.CSN) (*Shipment, error) {
	positions, err := c.positions()
	if err != nil {
		return nil, err
	}
	if c.db.holdsStranded && !c.start.hasCommits() {
		return nil, fmt.Errorf("%w: this replica needs its commits back to put its salvaged writes in order; first read a voter's file written with --after %d", ErrCarry, c.db.head())
	} else if c.db.holdsStranded {
		return nil, fmt.Errorf("%w: this replica is asking its neighbours for writes that its disk has lost; try again in a few seconds", ErrCarry)
	}
	head := c.db.log.Head()
	from, known := positions[site]
	switch {
	case after != nil:
		from = *after
	case site == "":
		from = head.Commit
	case !known:
		return nil, fmt.Errorf("%w: no file from %q has been read at this replica; read one first, "+
			"or give that site's commit as --after (0 for all)", ErrCarry, site)
	}
	if from < head.Commit && c.doubtsOwnLog() {
		return nil, fmt.Errorf("%w: %s. Leave out --for and --after, and the file will have only the tentative writes", ErrCarry, Reporter(c).Disputed())
	}
	if floor := c.History.Bases().Floor().Commit; from < floor {
		return nil, fmt.Errorf("%w: the commits up to %d have been archived here, and that site has only %d; write the file at a voter", ErrCarry, floor, from)
	}
	s := &Shipment{
		hello:   wire.Hello{Self: c.members.dir.Self(), Commit: head.Commit, Digest: head.Digest, Build: release.This(), Written: c.Wall().UnixMilli()},
		sealers: wire.Config{Sealers: c.members.sealers.Certificates(), Claims: c.succession.claims.All()},
		commits: antientropy.Commits{History: c.History, After: from, UpTo: head.Commit, Kind: antientropy.Far},
	}
	s.hello.Unsure = !c.start.ready || !c.borneOut() || Reporter(c).Disputed() != ""
	for reader := bayou.NewPeer(); ; {
		quota := antientropy.OfferQuota
		quota.Credentials = 0 // a file has no short spells to fit into
		writes := c.db.log.Offer(reader, quota)
		if len(writes) == 0 {
			return s, nil
		}
		s.writes = append(s.writes, writes)
	}
}

// Messages reads the commits from the disk as it goes. An error ends it. It may run alongside Step.
func (s *Shipment) Messages() iter.Seq2[wire.Message, error] {
	return func(yield func(wire.Message, error) bool) {
		if !yield(s.hello, nil) || (s.commits.After < s.commits.UpTo || len(s.sealers.Claims) > 0) && !yield(s.sealers, nil) {
			return
		}
		for due := s.commits; due.After < due.UpTo; {
			commits, last, err := due.Message()
			if !yield(commits, err) || err != nil {
				return
			}
			due.After = last
		}
		for _, writes := range s.writes {
			if !yield(writes, nil) {
				return
			}
		}
	}
}

// A Delivery is a carried file while it is being read.
type Delivery struct {
	From   wire.Member
	Stated bayou.CSN // the writer's commit

	// Writes counts the tentative writes in the file. The others count what was new here.
	Writes, NewWrites, NewCommits int

	hello   wire.Hello
	oldest  int64 // the first of its writes, as wire.Report has that
	signer  auth.Key
	session *antientropy.Session      // nothing is ever sent on it
	pass    *Pass                     // of the next message
	seqs    map[bayou.Stream][]uint64 // of the file's writes, in order
}

// BeginDelivery takes the first message of a file, and the key that has signed it.
func (c Courier) BeginDelivery(signer auth.Key, first wire.Message) (*Delivery, error) {
	if c.db.revocations.Barred().File(signer) {
		return nil, fmt.Errorf("%w: %s, which wrote it, has been revoked (key %s)", ErrCarry, signer.Name, signer.ID)
	}
	hello, ok := first.(wire.Hello)
	if !ok || hello.Self.Name != signer.Name || hello.Self.Role != signer.Role {
		return nil, fmt.Errorf("%w: the file does not open with a Hello from %s %s", ErrCarry, signer.Role, signer.Name)
	}
	positions, err := c.positions()
	if err != nil {
		return nil, err
	}
	if err := c.db.compare(hello.Commit, hello.Digest); err != nil {
		if signer.Role == wire.Voter {
			c.meetOtherLogIn(hello, signer, hello.Commit)
		}
		return nil, fmt.Errorf("%w: %w", ErrCarry, err)
	}
	// The last file wins, not the highest: a site may have been restored, and an old file
	// only makes the next answer longer.
	if len(positions) >= carriedSitesMax {
		clear(positions)
	}
	positions[hello.Self.Site] = hello.Commit
	notes.Save(c.Tail, notes.Carried, positions)
	return &Delivery{From: hello.Self, Stated: hello.Commit, hello: hello, signer: signer, session: antientropy.NewSession(c.db.log, c.feed), seqs: map[bayou.Stream][]uint64{}}, nil
}

// Deliver takes a file's next message, with the checks that a link has. If it is not taken,
// the shell waits until something has moved and calls again.
func (c Courier) Deliver(d *Delivery, m wire.Message) (taken bool, err error) {
	head, seen := c.db.head(), c.db.log.Seen()
	if writes, ok := m.(wire.Writes); ok && len(writes) > 0 && c.isVoter() {
		if !c.admission.admits(&d.pass, sender{sends: "files"}, sizeOf(writes)) {
			return false, nil
		}
		defer func() {
			d.pass.use(writes[len(writes)-1].Name, int(c.db.log.Seen()-seen))
			d.pass = nil
		}()
	} else if _, ok := m.(wire.Commits); ok && !c.disk.TakesCommits() {
		return false, nil
	}
	if err := c.deliver(d, m); err != nil {
		if errors.Is(err, bayou.ErrFork) {
			c.meetOtherLogIn(d.hello, d.signer, head)
		}
		return false, fmt.Errorf("%w: %w", ErrCarry, err)
	}
	d.NewCommits += int(c.db.head() - head)
	d.NewWrites += int(c.db.log.Seen() - seen)
	return true, nil
}

func (c Courier) deliver(d *Delivery, m wire.Message) error {
	if c.disk.Space() != flush.Plenty {
		return errors.New("this replica's disk is nearly full, so it stores only its own writes")
	}
	switch m := m.(type) {
	case wire.Optional:
		return nil
	case wire.Config:
		return errors.Join(c.hearClaims(nil, m.Claims), c.members.learnSealers(m.Sealers, nil))
	case wire.Commits:
		if c.isVoter() {
			return nil // only the commit group tells a voter what is committed
		}
		if m.First > c.db.head()+1 {
			return c.lacking(m.First - 1)
		}
		return c.receiveCommits(d.From.Role, m.Block)
	case wire.Writes:
		if c.db.head() < d.Stated {
			return c.lacking(d.Stated) // the writes may follow any of them
		}
		err := c.receiveWrites(d.signer, d.session, m)
		for _, w := range m {
			d.oldest = cmp.Or(d.oldest, w.Stamp.Time().Unix())
			d.seqs[w.Stream] = append(d.seqs[w.Stream], w.Seq)
		}
		d.Writes += len(m)
		return err
	}
	return fmt.Errorf("a carried file may not hold a %T", m)
}

func (c Courier) lacking(upTo bayou.CSN) error {
	missing := fmt.Sprintf("this replica lacks commits %d to %d, which come before what the file holds", c.db.head()+1, upTo)
	if c.isVoter() {
		return fmt.Errorf("%s; read it again once this voter has caught up", missing)
	}
	return fmt.Errorf("%s; read the earlier file first, or have one written with --after %d", missing, c.db.head())
}

// EndDelivery returns the point at which the disk has all that the file brought. It is an error if the file
// stated commits that it did not bring.
func (c Courier) EndDelivery(d *Delivery) (SyncPoint, error) {
	if c.db.head() < d.Stated {
		return SyncPoint{}, fmt.Errorf("%w: %w", ErrCarry, c.lacking(d.Stated))
	}
	c.census.NoteFile(d.signer, d.hello, uint32(d.Writes), d.oldest)
	if d.From.Role == wire.Voter && !c.isVoter() && !d.hello.Unsure && d.Stated == c.db.head() {
		c.takeVotersWord(d.hello.Written)
	}
	point := SyncPoint{tail: c.Tail.SyncPoint(), history: c.History.SyncPoint()}
	c.wantSync(point)
	return point, nil
}

// takeVotersWord does for a camp without a link what being in touch would. A voter had just this log when it wrote a file.
// That says nothing of what has happened since, and a stick may lie about for weeks.
func (c Courier) takeVotersWord(written int64) {
	if c.start.refill.isSince(written) {
		c.start.refill.caughtUp(false)
		c.db.mark.SeekWrites(c.db.log.Held, true)
	}
	if c.dispute.With != "" && written > c.dispute.Met {
		c.endDispute()
	}
	notes.Save(c.Tail, notes.BorneOut, max(c.borneOutAt(), min(written, c.Wall().UnixMilli())))
}

// borneOutAt returns when the newest such file was written, or zero.
func (c Courier) borneOutAt() (written int64) {
	_ = notes.Load(c.Tail, notes.BorneOut, &written) // it has passed its checksum
	return written
}

// meetOtherLogIn passes over a file that is older than that, since its log may long have been given up.
func (c Courier) meetOtherLogIn(file wire.Hello, signer auth.Key, at bayou.CSN) {
	if file.Written >= c.borneOutAt() {
		c.meetOtherLog(signer.Name, signer.Credential, at)
	}
}

// Awaiting counts the file's writes that have no result here yet, and reports whether some are
// about to get one. That takes a primary in reach, and a write that is not parked.
func (c Courier) Awaiting(d *Delivery) (writes int, soon bool) {
	for stream, seqs := range d.seqs {
		done := sort.Search(len(seqs), func(i int) bool { return !c.db.log.Settled(bayou.Name{Stream: stream, Seq: seqs[i]}) })
		writes += len(seqs) - done
		soon = soon || done < len(seqs) && seqs[done] <= c.db.log.Held(stream)
	}
	return writes, soon && !c.router.Lost()
}

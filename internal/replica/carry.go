package replica

import (
	"errors"
	"fmt"
	"iter"
	"math"

	"emberline/internal/bayou"
	"emberline/internal/wire"
)

// A carried file is one direction of a link that never answers: a Hello, then Sealers,
// Commits, Parked and Writes. It holds every tentative write of its writer. So it
// depends on no earlier file, only on the commits before its first.

const carriedSitesMax = 1024 // whose positions are noted

// ErrCarry marks a sound file that this replica can't take, or can't write, as it stands.
var ErrCarry = errors.New("not carried")

func (r *Replica) carriedPositions() (map[string]bayou.CSN, error) {
	if !r.loaded {
		return nil, fmt.Errorf("%w: this replica is still reading its disk", ErrCarry)
	}
	positions := map[string]bayou.CSN{}
	err := loadNote(r.tail, noteCarried, &positions)
	return positions, err
}

// A Shipment is what goes into one carried file.
type Shipment struct {
	hello   wire.Hello
	sealers wire.Sealers
	commits CommitsDue
	inTurn  []wire.Message // tentative writes, up to the last that is parked
	writes  []*bayou.Write // the rest
}

// Ship returns the tentative writes, and the commits after a position: the one given, or else
// the one that the last file from the site stated. With neither, it returns no commits.
func (r *Replica) Ship(site string, after *bayou.CSN) (*Shipment, error) {
	positions, err := r.carriedPositions()
	if err != nil {
		return nil, err
	}
	head := r.log.Head()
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
	peer := bayou.NewPeer()
	peer.Reached(head.Commit)
	var inTurn []wire.Message
	for more := true; more; {
		next := r.offerInTurn(peer, offerWritesMax, wire.BatchBytesMax)
		inTurn, more = append(inTurn, next...), next != nil
	}
	return &Shipment{
		hello:   wire.Hello{Self: r.dir.Self(), Commit: head.Commit, Digest: head.Digest},
		sealers: r.sealers.certificates(),
		commits: CommitsDue{history: r.history, after: from, upTo: head.Commit, far: true},
		inTurn:  inTurn,
		writes:  r.log.Offer(peer, math.MaxInt, math.MaxInt),
	}, nil
}

// Messages reads the commits from the disk as it goes. An error ends it. It is safe to call
// alongside the replica's methods.
func (s *Shipment) Messages() iter.Seq2[wire.Message, error] {
	return func(yield func(wire.Message, error) bool) {
		if !yield(s.hello, nil) {
			return
		}
		if s.commits.after < s.commits.upTo && !yield(s.sealers, nil) {
			return
		}
		for due := s.commits; due.after < due.upTo; {
			commits, last, err := due.Message()
			if !yield(commits, err) || err != nil {
				return
			}
			due.after = last
		}
		for _, m := range s.inTurn {
			if !yield(m, nil) {
				return
			}
		}
		for batch := range batches(s.writes) {
			if !yield(wire.Writes(batch), nil) {
				return
			}
		}
	}
}

// batches cuts writes to the size of a message.
func batches(writes []*bayou.Write) iter.Seq[[]*bayou.Write] {
	return func(yield func([]*bayou.Write) bool) {
		for rest := writes; len(rest) > 0; {
			n, quota := 0, bayou.Quota{Writes: offerWritesMax, Bytes: wire.BatchBytesMax}
			for n < len(rest) && quota.Admit(rest[n]) {
				n++
			}
			if !yield(rest[:n]) {
				return
			}
			rest = rest[n:]
		}
	}
}

// A Delivery is a carried file while it is being read.
type Delivery struct {
	From   wire.Member
	Stated bayou.CSN // the writer's commit
	// Writes counts the tentative writes in the file. The others count what was new here.
	Writes, NewWrites, NewCommits int

	link *Link // never among the replica's links, so nothing is sent on it
	tips bayou.Vector
}

// BeginDelivery takes the first message of a file that the named replica has signed.
func (r *Replica) BeginDelivery(name, role string, first wire.Message) (*Delivery, error) {
	hello, ok := first.(wire.Hello)
	if !ok || hello.Self.Name != name || hello.Self.Role.String() != role {
		return nil, fmt.Errorf("%w: the file does not open with a Hello from %s %s", ErrCarry, role, name)
	}
	positions, err := r.carriedPositions()
	if err != nil {
		return nil, err
	}
	if err := r.compare(hello.Commit, hello.Digest); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCarry, err)
	}
	// The last file wins, not the highest: a site may have been restored, and an old file
	// only makes the next answer longer.
	if len(positions) >= carriedSitesMax {
		clear(positions)
	}
	positions[hello.Self.Site] = hello.Commit
	r.saveNote(noteCarried, positions)
	link := &Link{member: hello.Self, peer: bayou.NewPeer()}
	return &Delivery{From: hello.Self, Stated: hello.Commit, link: link, tips: bayou.Vector{}}, nil
}

// Deliver takes a file's next message, with the checks that a link has. If it is not taken,
// the shell waits until something has moved and calls again: see Admits.
func (r *Replica) Deliver(d *Delivery, m wire.Message) (taken bool, err error) {
	if !r.Admits(d.link, m) {
		return false, nil
	}
	head, seen := r.head(), r.log.Seen()
	if err := r.deliver(d, m); err != nil {
		return false, fmt.Errorf("%w: %w", ErrCarry, err)
	}
	d.NewCommits += int(r.head() - head)
	d.NewWrites += int(r.log.Seen() - seen)
	return true, nil
}

func (r *Replica) deliver(d *Delivery, m wire.Message) error {
	if r.space != Plenty {
		return errors.New("this replica's disk is nearly full, so it stores only its own writes")
	}
	switch m := m.(type) {
	case wire.Sealers:
		return r.learnSealers(nil, m)
	case wire.Commits:
		if r.isVoter() {
			return nil // only the commit group tells a voter what is committed
		}
		if m.First > r.head()+1 {
			return r.lacking(m.First - 1)
		}
		return r.receiveCommits(d.link, m.Block)
	case wire.Parked:
		if r.isVoter() && r.waitInVain(m) {
			return nil
		}
		if r.isVoter() {
			return fmt.Errorf("%s has lost commits that its writes follow; carry a file for %s to it, and then a new one back",
				d.From.Name, d.From.Site)
		}
		return r.receiveParked(m)
	case wire.Writes:
		if r.head() < d.Stated {
			return r.lacking(d.Stated) // the writes may follow any of them
		}
		d.Writes += len(m)
		for _, w := range m {
			d.tips[w.Stream] = w.Seq
		}
		return r.receiveWrites(d.link, m)
	}
	return fmt.Errorf("a carried file may not hold a %T", m)
}

func (r *Replica) lacking(upTo bayou.CSN) error {
	missing := fmt.Sprintf("this replica lacks commits %d to %d, which come before what the file holds", r.head()+1, upTo)
	if r.isVoter() {
		return fmt.Errorf("%s; read it again once this voter has caught up", missing)
	}
	return fmt.Errorf("%s; read the earlier file first, or have one written with --after %d", missing, r.head())
}

// EndDelivery returns a receipt for all that the file brought. It is an error if the file
// stated commits that it did not bring.
func (r *Replica) EndDelivery(d *Delivery) (*Receipt, error) {
	if r.head() < d.Stated {
		return nil, fmt.Errorf("%w: %w", ErrCarry, r.lacking(d.Stated))
	}
	r.effects.FlushTail, r.effects.FlushHistory = true, true
	return &Receipt{tail: r.tail.Mark(), history: r.history.Mark()}, nil
}

// Awaiting counts the file's writes that are not yet committed here, and reports whether
// the primary is in reach to see to them.
func (r *Replica) Awaiting(d *Delivery) (writes int, inReach bool) {
	committed := r.log.HeadVector()
	for stream, seq := range d.tips {
		writes += int(seq - min(seq, committed[stream]))
	}
	return min(writes, d.Writes), !r.route.lost
}

package enrol

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"emberline/internal/disk"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

// LifeMax is the longest that an invitation may last. Those of lone replicas may last until a whole fleet has been through the workshop.
const LifeMax, LoneLifeMax = 24 * time.Hour, 30 * 24 * time.Hour

// ErrFull refuses a replica beyond the limit.
var ErrFull = fmt.Errorf("a cluster has at most %d replicas; revoke those that are gone", wire.MembersMax)

const invitationsDir = "invitations"

// An Inviter makes codes and redeems them. Its state is all in files, since one process invites and
// another, the running replica, enrols.
type Inviter struct {
	Dir      string // the identity's folder
	Identity *trust.Identity
	Voters   []string // the names in the commit group, if this replica is in it
	// Names returns those that replicas are known to have or to have had. Each says whether one that is not revoked has it.
	Names     func() map[string]bool
	Withdrawn func(name string) // is told of each code that another has ended

	// The rest is for Serve.
	HasBookings func(ctx context.Context, name string) (bool, error)
	Revoked     func(trust.KeyID) bool
	Full        func() bool // the cluster keeps track of no more replicas
	Enrolled    func(trust.Holder)
	Peers       []string // addresses to pass on, for when this replica is away
	Log         *slog.Logger

	mu     sync.Mutex               // one redemption or invitation at a time
	live   func() map[string]string // for its duration; see lock
	listed map[string]Offer         // by path, those of the invitations and answers
}

// CountMax is the most laptops that one code may enrol.
const CountMax = 100

// An Offer is what a code is good for.
type Offer struct {
	Subject  trust.Subject
	Replaces bool // a machine of that name, which may not be revoked
	// Count, if above 1, is a number of laptops. Each gets the subject's name with a number of its own.
	Count int
}

// numbered returns the subject with a number in its name, as in e-3@ridge.
func (o Offer) numbered(n int) trust.Subject {
	s := o.Subject
	s.Name = strings.Replace(s.Name, "@", fmt.Sprintf("-%d@", n), 1)
	return s
}

type invitation struct {
	Offer
	Created, Expires time.Time
	Used             int // how often
	Number           int // the last that was given
}

// Invite records an invitation, and returns its code. addr is this replica's peer port.
func (in *Inviter) Invite(o Offer, addr string, life time.Duration) (Code, error) {
	codes, err := in.InviteAll([]Offer{o}, addr, life)
	if err != nil {
		return Code{}, err
	}
	return codes[0], nil
}

const (
	refusalsShownMax = 10
	savedAtOnce      = 64 // each waits for the disk twice
)

// InviteAll is Invite for many. It makes all of the codes or none, and withdraws the earlier ones of their names.
func (in *Inviter) InviteAll(offers []Offer, addr string, life time.Duration) ([]Code, error) {
	defer in.lock()()
	authority, err := in.Identity.Authority(in.Dir)
	if err != nil {
		return nil, err
	}
	var refusals []error
	for _, o := range offers {
		longest := LifeMax
		if o.Subject.IsLone() {
			longest = LoneLifeMax
		}
		if life <= 0 || life > longest {
			return nil, fmt.Errorf("an invitation must last more than nothing and at most %v, not %v", longest, life)
		}
		if err := in.checkOffer(authority, o); err != nil {
			refusals = append(refusals, err)
		}
	}
	if more := len(refusals) - refusalsShownMax; more > 0 {
		refusals = append(refusals[:refusalsShownMax], fmt.Errorf("and %d more", more))
	}
	if refusals != nil {
		return nil, errors.Join(refusals...)
	}
	rivals, err := in.rivals(offers...)
	if err != nil {
		return nil, err
	}
	codes, now := make([]Code, len(offers)), time.Now()
	var saving errgroup.Group
	saving.SetLimit(savedAtOnce)
	for i, o := range offers {
		codes[i] = Code{addr: addr, pin: pinOf(in.Identity.PublicKey())}
		rand.Read(codes[i].secret[:])
		saving.Go(func() error {
			return in.save(codes[i].secret, invitation{Offer: o, Created: now, Expires: now.Add(life)})
		})
	}
	if err := saving.Wait(); err != nil {
		return nil, err // nobody has the secrets of those that were saved
	}
	return codes, in.withdraw(rivals)
}

func (in *Inviter) checkOffer(authority *trust.Authority, o Offer) error {
	longest := o.Subject
	if o.Count > 1 {
		if o.Count > CountMax || o.Replaces || longest.Role != trust.Laptop || !strings.Contains(longest.Name, "@") {
			return fmt.Errorf("one code can enrol up to %d new laptops; invite servers and replacements one at a time", CountMax)
		}
		longest = o.numbered(o.Count)
	}
	if err := in.mayEnrol(authority, longest); err != nil {
		return err
	}
	return in.checkVacant(o.Subject.Name, o.Replaces || o.Count > 1)
}

func (in *Inviter) save(s secret, inv invitation) error {
	data, err := json.Marshal(inv)
	if err != nil {
		return err
	}
	return trust.WriteSecret(in.pathOf(s), data)
}

func (in *Inviter) mayEnrol(authority *trust.Authority, s trust.Subject) error {
	if err := authority.MayEnrol(s); err != nil {
		return err
	}
	switch {
	case s.Name == in.Identity.Name:
		return fmt.Errorf("%s is this replica's own name", s.Name)
	case s.Role != trust.Voter && slices.Contains(in.Voters, s.Name):
		return fmt.Errorf("%s is the name of a voter", s.Name)
	}
	return nil
}

// Taken is the error for a name that a replica has.
func Taken(name string) error {
	return fmt.Errorf("%s is enrolled already; choose another name, or revoke that replica, or invite with --replace if it is destroyed", name)
}

// checkVacant is asked again when a code is used, since the name may have been taken meanwhile.
func (in *Inviter) checkVacant(name string, replaces bool) error {
	if replaces || !in.isTaken(name) {
		return nil
	} else if spelt := in.live()[strings.ToLower(name)]; spelt != "" && spelt != name {
		return fmt.Errorf("%s is enrolled already as %s; choose another name", name, spelt)
	}
	return Taken(name)
}

func (in *Inviter) pathOf(s secret) string {
	sum := sha256.Sum256(s[:])
	return filepath.Join(in.Dir, invitationsDir, hex.EncodeToString(sum[:]))
}

// Serve answers one newcomer, who may be anybody. The caller bounds the time.
func (in *Inviter) Serve(conn io.ReadWriter) {
	var req request
	if _, err := io.ReadFull(conn, req[:]); err != nil {
		return
	}
	w, err := in.redeem(&req)
	if err != nil {
		in.Log.Warn("refused an enrolment", "why", err)
		w = welcome{Refusal: err.Error()}
	}
	if err := json.NewEncoder(conn).Encode(w); err != nil {
		in.Log.Warn("a newcomer left before its answer", "err", err)
	}
}

func (in *Inviter) redeem(req *request) (welcome, error) {
	s, key, err := req.open()
	if err != nil {
		return welcome{}, err
	}
	defer in.lock()()
	w, err := in.loadAnswer(s, key)
	if errors.Is(err, fs.ErrNotExist) {
		w, err = in.certify(s, key)
	}
	if err != nil {
		return welcome{}, err
	}
	newcomer, err := in.Identity.HolderOf(slices.Concat(w.Chain[:len(w.Chain)-1]...))
	if err != nil {
		return welcome{}, err
	} else if in.Revoked != nil && in.Revoked(newcomer.KeyID()) {
		return welcome{}, errors.New("the key that this code enrolled has been revoked; ask for another")
	}
	// A repeat does this again, since a crash may have come first.
	if err := errors.Join(in.noteGiven(newcomer), trust.NoteIssued(in.Dir, w.Token)); err != nil {
		return welcome{}, err
	}
	in.Enrolled(newcomer)
	in.Log.Info("enrolled a replica", "name", newcomer.Name, "key", newcomer.KeyID(), "role", newcomer.Role, "site", w.Site)
	return w, nil
}

// certify uses a code, and saves its answer.
func (in *Inviter) certify(s secret, key ed25519.PublicKey) (welcome, error) {
	inv, err := in.takeInvitation(s)
	if err != nil {
		return welcome{}, err
	}
	subject := inv.Subject
	if inv.Count > 1 {
		subject = inv.numbered(inv.Number)
	}
	authority, err := in.Identity.Authority(in.Dir)
	if err != nil {
		return welcome{}, err
	}
	if err := in.mayEnrol(authority, subject); err != nil {
		return welcome{}, err
	}
	if err := in.checkVacant(subject.Name, inv.Replaces); err != nil {
		return welcome{}, err
	}
	w := welcome{Terms: Terms{Site: subject.Site, Peers: in.Peers}}
	if w.Chain, err = authority.Certify(subject, key); err != nil {
		return welcome{}, err
	}
	if w.Token, err = authority.Token(subject.Name, trust.Crew, time.Time{}); err != nil {
		return welcome{}, err
	}
	if subject.Role != trust.Laptop {
		w.Laptops = in.laptopsOf(subject.Site)
	}
	rivals, err := in.rivals(Offer{Subject: subject})
	if err == nil {
		err = in.withdraw(rivals)
	}
	if err != nil {
		return welcome{}, err
	}
	return w, in.saveAnswer(s, key, subject, w)
}

// takeInvitation counts a use before anything is given for it, so that a crash can waste a use
// but never add one.
func (in *Inviter) takeInvitation(s secret) (inv invitation, err error) {
	data, err := os.ReadFile(in.pathOf(s))
	if errors.Is(err, fs.ErrNotExist) {
		return inv, errors.New("this code has been used up, or a later one has withdrawn it, or it was never issued; ask for another")
	}
	if err := errors.Join(err, json.Unmarshal(data, &inv)); err != nil {
		return inv, err
	}
	// Only the inviter's clock counts. If that has gone back, the code's age is unknown.
	switch now := time.Now(); {
	case now.After(inv.Expires):
		err = fmt.Errorf("this code expired %v ago; ask for another", now.Sub(inv.Expires).Round(time.Second))
	case now.Before(inv.Created):
		err = errors.New("the inviter's clock has gone back since it made this code; ask for another")
	}
	if err != nil {
		return inv, errors.Join(err, take(in.pathOf(s)))
	}
	if !inv.Replaces && in.Full != nil && in.Full() {
		return inv, fmt.Errorf("%w; the code is still good", ErrFull)
	}
	// A fleet's codes outlast the visit of an authority that is kept offline.
	if authority, err := in.Identity.Authority(in.Dir); inv.Subject.IsLone() && (err != nil || authority.MayEnrol(inv.Subject) != nil) {
		return inv, errors.New("the cluster's authority is not at the inviter just now; the code is still good")
	}
	if inv.Used++; inv.Count > 1 {
		if inv.Number, err = in.nextNumber(inv); err != nil {
			return inv, fmt.Errorf("the inviter can't yet say which names are in use: %w; the code is still good, and one without --count works now", err)
		}
	}
	if inv.Used < inv.Count {
		return inv, in.save(s, inv)
	}
	return inv, take(in.pathOf(s))
}

// take deletes a file durably, and fails if it wasn't there.
func take(path string) error {
	if err := os.Remove(path); err != nil {
		return err
	}
	return disk.SyncDir(filepath.Dir(path))
}

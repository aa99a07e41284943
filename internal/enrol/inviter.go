package enrol

import (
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
	// Live reports whether a replica that is not revoked is known to have a name.
	Live func(name string) bool

	// The rest is for Serve.
	Revoked  func(trust.KeyID) bool
	Full     func() bool // the cluster keeps track of no more replicas
	Enrolled func(trust.Holder)
	Peers    []string // addresses to pass on, for when this replica is away
	Log      *slog.Logger

	mu sync.Mutex // one redemption at a time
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

// InviteAll is Invite for many. It makes all of the codes or none.
func (in *Inviter) InviteAll(offers []Offer, addr string, life time.Duration) ([]Code, error) {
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
	in.sweep()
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
	return codes, nil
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
	if !replaces && in.isTaken(name) {
		return Taken(name)
	}
	return nil
}

func (in *Inviter) pathOf(s secret) string {
	sum := sha256.Sum256(s[:])
	return filepath.Join(in.Dir, invitationsDir, hex.EncodeToString(sum[:]))
}

// sweep deletes the invitations that nobody came for. It is only tidying, so errors pass.
func (in *Inviter) sweep() {
	dir := filepath.Join(in.Dir, invitationsDir)
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > LoneLifeMax+LifeMax {
			_ = os.Remove(filepath.Join(dir, entry.Name()))
		}
	}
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
	in.mu.Lock()
	defer in.mu.Unlock()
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
	newcomer, err := in.Identity.HolderOf(slices.Concat(w.Chain[:len(w.Chain)-1]...))
	if err != nil {
		return welcome{}, err
	}
	if err := errors.Join(in.noteGiven(newcomer), trust.NoteIssued(in.Dir, w.Token)); err != nil {
		return welcome{}, err
	}
	in.Enrolled(newcomer)
	in.Log.Info("enrolled a replica", "name", subject.Name, "key", newcomer.KeyID(), "role", subject.Role, "site", subject.Site)
	return w, nil
}

// takeInvitation counts a use before anything is given for it, so that a crash can waste a use
// but never add one.
func (in *Inviter) takeInvitation(s secret) (inv invitation, err error) {
	data, err := os.ReadFile(in.pathOf(s))
	if errors.Is(err, fs.ErrNotExist) {
		return inv, errors.New("this code has been used up, or was never issued; ask for another")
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
	inv.Used++
	for inv.Number++; inv.Count > 1 && in.isTaken(inv.numbered(inv.Number).Name); {
		inv.Number++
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

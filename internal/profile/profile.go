// Package profile keeps what the command line remembers between calls: the session token, the last id
// of a change, and what the user was last told of each recent write and its booking.
//
// One file holds a profile for each bearer token, so that trying the demo or another
// cluster costs the real session nothing. Calls may overlap: each change is made under a
// lock, to the file as it then is.
package profile

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/gofrs/flock"

	"emberline/client"
	"emberline/internal/disk"
)

// Beyond these, the one that was added or used longest ago is forgotten.
const (
	profilesMax = 16
	writesMax   = 500
)

// A Profile is one user's dealings with one cluster.
type Profile struct {
	Key     string   `json:"key"` // a hash of the bearer token
	Session []string `json:"session"`
	Writes  []Write  `json:"writes"` // oldest first

	// Client and Counter make up the last id that NextID gave. Name is what Client was made from.
	Name    string `json:"name,omitzero"`
	Client  string `json:"client,omitzero"`
	Counter int64  `json:"counter,omitzero"`
}

// NextID returns an id that follows all those that it has given under this name. The counter keeps up with the
// clock, in tenths of a second, so that a file which is restored from a backup gives no id twice.
func (p *Profile) NextID(name string, now time.Time) string {
	if p.Client == "" || p.Name != name {
		p.Name, p.Client, p.Counter = name, name+"."+strings.ToLower(rand.Text()[:10]), 0
	}
	p.Counter = max(p.Counter+1, now.UnixMilli()/100)
	return fmt.Sprint(p.Client, ":", p.Counter)
}

// A Write is one that was made from this profile.
type Write struct {
	Books   bool          `json:"books"`
	Changes string        `json:"changes,omitzero"` // the booking that it amends or cancels
	Told    client.Result `json:"told"`
	// Holds is how the user was last told that the booking stands, if this write has made one.
	Holds *client.Booking `json:"holds,omitzero"`
	// Unsettled is set while the user awaits the final word on somebody else's change to the booking.
	Unsettled bool `json:"unsettled,omitzero"`
}

// Advance replaces the session that a call began with by the one that it ended with.
// Tokens that other calls saved meanwhile stay, and the next replica will merge them.
func (p *Profile) Advance(began []string, ended string) {
	p.Session = slices.DeleteFunc(p.Session, func(token string) bool { return slices.Contains(began, token) })
	for token := range strings.SplitSeq(ended, ",") {
		if token != "" && !slices.Contains(p.Session, token) {
			p.Session = append(p.Session, token)
		}
	}
}

// Add remembers a write.
func (p *Profile) Add(w Write) {
	result := w.Told
	if p.Find(result.ID) == nil {
		w.Told = client.Result{ID: result.ID, State: client.Tentative, Outcome: client.Pending}
		p.Writes = append(p.Writes[max(0, len(p.Writes)+1-writesMax):], w)
	}
	p.Tell(result)
}

// Tell notes that the user has been shown a result, and so knows what it did to its booking.
func (p *Profile) Tell(r client.Result) {
	w := p.Find(r.ID)
	if w == nil || w.Told.State == client.Committed {
		return
	}
	changed := Changed(w.Told, r) || r.Outcome == client.Applied // a cancel that is final ends the booking for good
	w.Told = r
	made := p.Find(cmp.Or(w.Changes, r.ID))
	if !changed || made == nil || !made.Books || p.overtaken(w, made) {
		return
	}
	switch {
	case r.Outcome == client.Booked:
		made.Holds = &client.Booking{ID: made.Told.ID, Status: client.Active, State: r.State, Slots: r.Slots}
	case r.Outcome == client.Applied:
		made.Holds = &client.Booking{ID: made.Told.ID, Status: client.Cancelled, State: r.State}
	case w == made:
		made.Holds = nil
	default:
		return
	}
	made.Unsettled = false
}

// Changed reports whether two results of a write would send a crew to different places.
func Changed(before, after client.Result) bool {
	same := func(a, b client.Slot) bool {
		return a.Resource == b.Resource && a.Start.Equal(b.Start) && a.End.Equal(b.End)
	}
	return before.Outcome != after.Outcome || !slices.EqualFunc(before.Slots, after.Slots, same)
}

// overtaken reports whether one of the user's writes after w has changed the booking.
func (p *Profile) overtaken(w, made *Write) bool {
	for i := len(p.Writes) - 1; &p.Writes[i] != w; i-- {
		later := &p.Writes[i]
		if later.Changes == made.Told.ID && (later.Told.Outcome == client.Booked || later.Told.Outcome == client.Applied) {
			return true
		}
	}
	return false
}

// Newest returns the id of the last write that was added, if there is one.
func (p *Profile) Newest() string {
	if len(p.Writes) == 0 {
		return ""
	}
	return p.Writes[len(p.Writes)-1].Told.ID
}

// Open returns the ids of the writes and the bookings of which there may still be news.
func (p *Profile) Open() (writes, bookings []string) {
	for _, w := range p.Writes {
		final := w.Told.State == client.Committed
		if !final {
			writes = append(writes, w.Told.ID)
		}
		cancelled := w.Holds != nil && w.Holds.Status == client.Cancelled && w.Holds.State == client.Committed
		if w.Books && !cancelled && (!final || w.Told.Outcome == client.Booked) {
			bookings = append(bookings, w.Told.ID)
		}
	}
	return writes, bookings
}

// Find returns the remembered write with this id, or nil.
func (p *Profile) Find(id string) *Write {
	if i := slices.IndexFunc(p.Writes, func(w Write) bool { return w.Told.ID == id }); i >= 0 {
		return &p.Writes[i]
	}
	return nil
}

// A File is where the profile of a bearer token is kept.
type File struct{ Path, Bearer string }

// Load returns the profile, which is empty at first.
func (f File) Load() (Profile, error) {
	own, _, err := f.read()
	return own, err
}

// Update changes the profile and saves it.
func (f File) Update(change func(*Profile)) error {
	if err := os.MkdirAll(filepath.Dir(f.Path), 0o700); err != nil {
		return err
	}
	lock := flock.New(f.Path + ".lock")
	if err := lock.Lock(); err != nil {
		return err
	}
	defer lock.Unlock()

	own, others, err := f.read()
	if err != nil {
		return err
	}
	change(&own)
	data, err := json.Marshal(append(others[max(0, len(others)+1-profilesMax):], own))
	if err != nil {
		return err
	}
	return disk.WriteFile(f.Path, data)
}

func (f File) read() (own Profile, others []Profile, err error) {
	own.Key = fmt.Sprintf("%.8x", sha256.Sum256([]byte(f.Bearer)))
	data, err := disk.ReadFile(f.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return own, nil, nil
	} else if err != nil {
		return own, nil, err
	}
	if err := json.Unmarshal(data, &others); err != nil {
		return own, nil, fmt.Errorf("%s is damaged; delete it to start a new session: %w", f.Path, err)
	}
	if i := slices.IndexFunc(others, func(p Profile) bool { return p.Key == own.Key }); i >= 0 {
		own = others[i]
		others = slices.Delete(others, i, i+1)
	}
	return own, others, nil
}

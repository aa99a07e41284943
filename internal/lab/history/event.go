// Package history records what clients send to a cluster and get back, and judges that record against
// the promises listed in lab/torture/README.md.
//
// The judge stands outside the store. It knows the HTTP contract and shares no code with a replica, and
// it decodes answers into its own types. Because the store publishes its commit order, no search for an
// order is needed: the log read at the end of a run is replayed into a timeline, and every answer must
// fit that timeline at a point which its client's session allows.
package history

import (
	"encoding/json"
	"fmt"
	"time"

	"emberline/client"
)

// An Event is one line of a record. It has a time and exactly one other field.
type Event struct {
	// At counts from the start of the run and never falls. For an Op it is no earlier than the answer.
	At    time.Duration `json:"at"`
	Op    *Op           `json:"op,omitempty"`
	Fault *Fault        `json:"fault,omitempty"`
	Told  *Told         `json:"told,omitempty"`
	// Log is the next page of the committed log, as read from one replica after the run.
	Log []Entry `json:"log,omitempty"`
	// Settled holds a status for every replica: the first set that agreed after the latest Calm, or the last one tried.
	Settled []Status `json:"settled,omitempty"`
	// LinkFloor may go with Settled. It is the time that the busiest link needed for the backlog.
	LinkFloor time.Duration `json:"link_floor,omitempty"`
}

// A Kind names the route that an Op used.
type Kind string

const (
	Submit       Kind = "submit"
	ReadResult   Kind = "result"
	ReadBooking  Kind = "booking"
	ReadCalendar Kind = "calendar"
	ReadResource Kind = "resource"
	ReadChanges  Kind = "changes"
	ReadLog      Kind = "log"
	ReadStatus   Kind = "status"
	ResetSession Kind = "reset"
	Listen       Kind = "events"
	// Upgrade may put its one write into the log. Amid faults it may be refused, so its answer is not judged.
	Upgrade Kind = "upgrade"
)

// An Op is one request and its answer. Unless it is Aside, it is its client's only Op in flight, and
// carries the session token of that client's latest answer.
type Op struct {
	Client  int           `json:"client"`
	Replica string        `json:"replica"`
	Call    time.Duration `json:"call"`
	Kind    Kind          `json:"kind"`

	Author string `json:"author,omitempty"` // the name in the bearer token of a write
	// Aside marks a request outside its client's session. The token of its answer is thrown away.
	Aside bool `json:"aside,omitempty"`
	// Seen is a commit that the client was shown elsewhere, as by an event, and that the token sent covers.
	Seen uint64 `json:"seen,omitempty"`
	// SeenEarly is a write whose commit such an event told ahead of the log.
	SeenEarly string `json:"seen_early,omitempty"`
	StaleOK   bool   `json:"stale_ok,omitempty"`
	// Owed says why this request must succeed. It is set only while no fault could excuse a refusal or a delay.
	Owed string `json:"owed,omitempty"`
	// Wants is a part of that success: the hold that covers the result, its cause, or the kind of a listed change.
	Wants string `json:"wants,omitempty"`

	Writes        []client.Write `json:"writes,omitempty"`
	Key           string         `json:"key,omitempty"` // the write, booking or resource that was read, a stream's prefix, or the owner of changes
	CommittedView bool           `json:"committed_view,omitempty"`
	Waited        bool           `json:"waited,omitempty"` // wait=committed
	Urgent        bool           `json:"urgent,omitempty"`
	Cursor        string         `json:"cursor,omitempty"` // the Next of the page before
	Window        Window         `json:"window,omitzero"`
	After         uint64         `json:"after,omitempty"`
	LastEvent     string         `json:"last_event,omitempty"` // "0", or the latest id on the client's streams, which begins with the last commit covered

	Code      int    `json:"code"`                // HTTP status, or 0 if no whole answer came
	Problem   string `json:"problem,omitempty"`   // the error, in the replica's words or the transport's
	Malformed string `json:"malformed,omitempty"` // how the answer broke the form that the API lays down
	Stale     bool   `json:"stale,omitempty"`     // the answer said that its replica is behind the token

	Results []Result `json:"results,omitempty"`
	Booking *Booking `json:"booking,omitempty"`
	Holds   []Hold   `json:"holds,omitempty"`
	Paged   bool     `json:"paged,omitempty"` // Holds is only the first page
	Changes []Change `json:"changes,omitempty"`
	Next    string   `json:"next,omitempty"` // of Changes
	Entries []Entry  `json:"entries,omitempty"`
	Status  *Status  `json:"status,omitempty"`

	Resource *client.Listing `json:"resource,omitempty"`
}

// Told is something that happened on a client's event stream. A client has one stream at a time, which
// begins with an Op of the kind Listen.
type Told struct {
	Client int    `json:"client"`
	Event  string `json:"event"` // Committed or Changed as the replica sent it, or else Closed or Drained
	Result Result `json:"result,omitzero"`
	// Early marks a committed result that lies beyond the commit with which the event's id begins.
	Early bool `json:"early,omitempty"`
}

// What is told, beside Committed.
const (
	Changed = "changed"
	Closed  = "closed" // by either end
	// Drained says that the cluster has settled for good, and the client has waited long enough for the last commit.
	Drained = "drained"
)

// An Action is something done to the cluster, or in the case of Exit by it.
type Action string

// What disturbs a replica is recorded before it begins and what restores one after it is complete, so
// the record never calls a replica healthy when it was not. Disks change only between Kill and Start.
const (
	Kill    Action = "kill"
	Start   Action = "start"
	Pause   Action = "pause"
	Resume  Action = "resume"
	Copy    Action = "copy"    // the replica's folder was saved under the name in Detail
	Restore Action = "restore" // its folder was replaced by the copy named in Detail
	Wipe    Action = "wipe"
	NewKey  Action = "new key" // its key folder was replaced too, so it is a new machine under an old name
	Move    Action = "move"    // it will start in the site named in Detail
	Exit    Action = "exit"    // it ended, or would not start, though nobody killed it
	// Unwatched says that replicas may stop and start during this run without a trace in the record.
	Unwatched Action = "unwatched"
	// Calm says that every fault is over and no more writes will be sent until the replicas have settled.
	Calm Action = "calm"
	// Skew says that a wall clock is set wrong. That excuses nothing but the alarm about clocks.
	Skew Action = "skew"
	// Remark is for people: cuts and slow links excuse nothing, so the judge need not know of them.
	Remark Action = "remark"
)

// A Fault is one step of disturbing or repairing the cluster.
type Fault struct {
	Action  Action `json:"action"`
	Replica string `json:"replica,omitempty"`
	Detail  string `json:"detail,omitempty"`
}

// The words of the API.
const (
	Tentative = "tentative"
	Committed = "committed"

	Booked    = "booked"
	Applied   = "applied"
	Rejected  = "rejected"
	Pending   = "pending"
	Duplicate = "duplicate"
	Conflict  = "conflict"
	Declined  = "declined"

	Active    = "active"
	Cancelled = "cancelled"
	Diverted  = "diverted"
)

// A Result is what became of a write, without the wording for people.
type Result struct {
	ID        string       `json:"id"`
	State     string       `json:"state"`
	Commit    uint64       `json:"commit,omitempty"`
	Outcome   string       `json:"outcome"`
	Cause     client.Cause `json:"cause,omitempty"`
	Slots     []Slot       `json:"slots,omitempty"`
	Conflicts []uint64     `json:"conflicts,omitempty"`
	CoveredBy string       `json:"covered_by,omitempty"`
	Breach    client.Cause `json:"breach,omitempty"`
	Queued    string       `json:"queued,omitempty"`
}

// A Change is one line of a list of changes.
type Change struct {
	Booking      string `json:"booking"`
	Kind         string `json:"kind"`
	Was          []Slot `json:"was,omitempty"`
	Now          []Slot `json:"now,omitempty"`
	State        string `json:"state"`
	Cause        string `json:"cause,omitempty"`
	Owner        string `json:"owner"`
	Mark         string `json:"mark,omitempty"`
	OutOfService bool   `json:"out_of_service,omitempty"`
}

// A Slot is a resource granted for a window.
type Slot struct {
	Resource string `json:"resource"`
	Window
	Choice int `json:"choice"`
}

// A Booking is a booking as it stood when read.
type Booking struct {
	Status  string `json:"status"`
	State   string `json:"state"`
	Slots   []Slot `json:"slots,omitempty"`
	Version string `json:"version,omitempty"`
	By      string `json:"by,omitempty"`
	Note    string `json:"note,omitempty"`
}

// A Hold is one line of a resource's calendar.
type Hold struct {
	ID string `json:"id"`
	Window
	State string `json:"state"`
}

// An Entry is one place in the committed log. Write is nil where only results were asked for.
type Entry struct {
	Commit uint64 `json:"commit"`
	client.Position
	CommittedAt time.Time          `json:"committed_at,omitzero"`
	Lines       []client.Line      `json:"lines,omitempty"`
	Write       *client.Write      `json:"write,omitempty"`
	Switched    *client.SwitchHold `json:"switched,omitempty"`
	Result      Result             `json:"result"`
}

// A Status is a replica's account of itself.
type Status struct {
	Replica   string `json:"replica"`
	Site      string `json:"site,omitempty"`
	Role      string `json:"role,omitempty"`
	Commit    uint64 `json:"commit"`
	Digest    string `json:"digest"`
	Tentative int    `json:"tentative"`
	Truncated uint64 `json:"truncated"`
	Primary   string `json:"primary,omitempty"`
	Ready     bool   `json:"ready,omitempty"`
	Stalled   string `json:"stalled,omitempty"`
	Alarm     string `json:"alarm,omitempty"`
	Level     uint8  `json:"level,omitempty"`
	LevelMax  uint8  `json:"level_max,omitempty"`
	Silent    bool   `json:"silent,omitempty"` // the replica did not answer
}

// Agree reports whether the replicas all hold the same committed state and no tentative writes.
func Agree(all []Status) bool {
	for _, s := range all {
		if s.Silent || s.Tentative != 0 || s.Commit != all[0].Commit || s.Digest != all[0].Digest {
			return false
		}
	}
	return true
}

// A Window is a half-open stretch of time.
type Window struct {
	Start Minute `json:"start"`
	End   Minute `json:"end"`
}

func (w Window) overlaps(o Window) bool { return w.Start < o.End && o.Start < w.End }

func (w Window) String() string { return fmt.Sprintf("[%v, %v)", w.Start, w.End) }

// A Minute counts from 1970. Unlike time.Time it is small and compares with ==.
type Minute int32

// MinuteOf returns the minute that holds t.
func MinuteOf(t time.Time) Minute { return Minute(t.Unix() / 60) }

// Time returns the start of the minute.
func (m Minute) Time() time.Time { return time.Unix(int64(m)*60, 0).UTC() }

func (m Minute) String() string { return m.Time().Format(time.RFC3339) }

// MarshalText writes m in RFC 3339.
func (m Minute) MarshalText() ([]byte, error) { return []byte(m.String()), nil }

// UnmarshalText reads an RFC 3339 time in whole minutes.
func (m *Minute) UnmarshalText(text []byte) error {
	var t time.Time
	if err := t.UnmarshalText(text); err != nil {
		return err
	}
	if t.Second() != 0 || t.Nanosecond() != 0 {
		return fmt.Errorf("%s is not a whole minute", text)
	}
	*m = MinuteOf(t)
	return nil
}

// show renders v for a message.
func show(v any) string {
	text, err := json.Marshal(v)
	if err != nil {
		return fmt.Sprint(v)
	}
	return string(text)
}

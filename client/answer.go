package client

import "time"

// State says whether something may still change. It also names the two views.
type State string

const (
	Tentative State = "tentative"
	Committed State = "committed"
)

// Outcome is what a write did.
type Outcome string

const (
	Booked    Outcome = "booked"    // a book or an amend got its slots
	Applied   Outcome = "applied"   // any other operation that was carried out
	Rejected  Outcome = "rejected"  // recorded, with no effect
	Pending   Outcome = "pending"   // stored by a replica that can't say yet what it gets
	Duplicate Outcome = "duplicate" // in the log: a later copy of a request
	Declined  Outcome = "declined"  // in the log: an urgent write's express copy that has left it to the ordinary one
	Conflict  Outcome = "conflict"  // a different write came first under its id
)

// A Cause tells programs why a write got less than its first choice. spec/results.md lists them
// all, and a later release may add more.
type Cause string

// The causes that concern the order of changes to one booking or resource.
const (
	Changed    Cause = "changed"     // the booking has another version than the write names
	Superseded Cause = "superseded"  // a later write of the same session was committed first
	Archived   Cause = "archived"    // the write is for a time that has been archived
	NotArrived Cause = "not_arrived" // an amend was committed before its booking
)

// Past is the cause for a need whose fallbacks were only for time that was over.
const Past Cause = "past"

// Ambiguous is the cause for a write that names a resource in a spelling which fits several.
const Ambiguous Cause = "ambiguous"

// The causes of a change that a dispatcher has made with For.
const (
	Assigned   Cause = "assigned"   // the booking has been given to this owner
	Reassigned Cause = "reassigned" // it has been taken from this owner
)

// ForeignID is the cause of a conflict whose id has a CLIENT that is another name's. The id stays free.
const ForeignID Cause = "foreign_id"

// A Denial says why a write's author was not allowed to make it.
type Denial string

const (
	DeniedRights  Denial = "rights" // the operation takes more
	DeniedOwner   Denial = "owner"  // the booking is another's
	DeniedToken   Denial = "revoked_token"
	DeniedReplica Denial = "revoked_replica" // the one that accepted the write
)

// A Result is the fate of a write. Once committed, its commit, outcome and slots are final.
type Result struct {
	ID        string   `json:"id"`
	State     State    `json:"state" enum:"tentative,committed"`
	Commit    uint64   `json:"commit,omitzero" doc:"Its place in the final order; absent while tentative."`
	Outcome   Outcome  `json:"outcome" enum:"booked,applied,rejected,pending,duplicate,conflict,declined"`
	Slots     []Slot   `json:"slots"`
	Booking   string   `json:"booking,omitzero" doc:"The booking that an amend, a cancel or a release is about."`
	Ticket    string   `json:"ticket,omitzero" doc:"In the tentative answer to a write. Store it with the write, and send it with any retry."`
	Cause     Cause    `json:"cause,omitzero" doc:"Why it did not get its first choice, for programs. A later release may add values."`
	CoveredBy string   `json:"covered_by,omitzero" doc:"The hold that protects a tentative result, which will then commit as it is shown."`
	Breach    Cause    `json:"breach,omitzero" doc:"Why a result that was covered has not committed as it was shown."`
	Reason    string   `json:"reason,omitzero" doc:"Wording for people, which may change."`
	Queued    string   `json:"queued,omitzero" doc:"Why a write that was sent as urgent must wait behind its site's backlog all the same."`
	Denied    Denial   `json:"denied,omitzero" enum:"rights,owner,revoked_token,revoked_replica" doc:"Present if it was rejected because of who made it."`
	IDFree    bool     `json:"id_free,omitzero" doc:"It was rejected because its replica is revoked, and has not taken its id. A copy from another replica may still take effect."`
	Conflicts []uint64 `json:"conflicts,omitempty" doc:"Commit numbers of different writes under this id."`

	Warnings []Warning `json:"warnings,omitempty" doc:"Only in the answer to POST /v1/writes: those that its booking has just then."`

	Alternative *int     `json:"alternative,omitzero" doc:"Which alternative of a plan has taken effect, counted from 0."`
	Steps       []Result `json:"steps,omitempty" doc:"The results of that alternative's steps."`
}

// Results answers a Batch, in its order.
type Results struct {
	Results []Result `json:"results"`
}

// A Slot is what one need was given.
type Slot struct {
	Resource string    `json:"resource"`
	Start    time.Time `json:"start"`
	End      time.Time `json:"end"`
	Choice   int       `json:"choice" doc:"0 for the wanted resource, n for the nth fallback."`
}

// BookingStatus says whether a booking holds its slots.
type BookingStatus string

const (
	Active    BookingStatus = "active"
	Cancelled BookingStatus = "cancelled"
	Diverted  BookingStatus = "diverted" // by the book that is its version
)

// A Booking is what a book and the later amends and cancels of it have left.
type Booking struct {
	ID               string        `json:"id"`
	Status           BookingStatus `json:"status" enum:"active,cancelled,diverted"`
	State            State         `json:"state" enum:"tentative,committed"`
	Version          string        `json:"version" doc:"The id of the last write that changed it. Send it as if_version."`
	Slots            []Slot        `json:"slots"`
	Covered          bool          `json:"covered,omitzero" doc:"It is tentative, but a hold covers the write that last changed it."`
	OutOfService     bool          `json:"out_of_service" doc:"One of its resources is out of service for booked time that is still to come, by this replica's clock."`
	SlotsOut         []int         `json:"slots_out_of_service,omitempty" doc:"Which of its slots those are, counted from 0."`
	ServiceTentative bool          `json:"service_tentative,omitzero" doc:"A tentative write last changed one of its resources, so out_of_service may still change."`
	Crew             string        `json:"crew,omitzero"`
	Incident         string        `json:"incident,omitzero"`
	Request          string        `json:"request,omitzero" doc:"The request that it fills, if that is not its own id."`
	Note             string        `json:"note,omitzero"`
	Owner            string        `json:"owner,omitzero" doc:"Who may edit it and is told of its changes. The same as by, unless a dispatcher has named another."`
	By               string        `json:"by,omitzero" doc:"The holder of the token that it was made with."`
	Warnings         []Warning     `json:"warnings,omitempty" doc:"Only where one booking is read by its id."`
}

// A Listing is a resource as a view has it.
type Listing struct {
	Resource
	State  State     `json:"state" enum:"tentative,committed"`
	SeenAt time.Time `json:"seen_at,omitzero" doc:"When the last move with a time said that it was seen."`
}

// A Claim is the slot that a booking has on one resource.
type Claim struct {
	ID    string    `json:"id"`
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
	State State     `json:"state" enum:"tentative,committed"`
	Made  uint64    `json:"made,omitzero" doc:"The commit that made the booking; absent while that write is tentative."`

	Covered  bool   `json:"covered,omitzero" doc:"As in the booking. This and the rest are only in a timeline and an outage."`
	Crew     string `json:"crew,omitzero"`
	Incident string `json:"incident,omitzero"`
	Owner    string `json:"owner,omitzero"`
	By       string `json:"by,omitzero"`
}

// Nearby is a free resource and its distance.
type Nearby struct {
	Listing
	DistanceKM float64 `json:"distance_km"`
}

// A Position is a write's place among those that one replica accepted between a start and a stop.
type Position struct {
	Stream string `json:"stream" doc:"16 hexadecimal digits that name one run of the accepting replica."`
	Seq    uint64 `json:"seq" doc:"Counts the writes of that stream."`
}

// An Entry is a place in the committed log.
type Entry struct {
	Commit uint64 `json:"commit"`
	Position
	Site        string      `json:"site,omitzero" doc:"Where the write was accepted. Absent from /v1/results."`
	AcceptedAt  time.Time   `json:"accepted_at,omitzero" doc:"When the write was accepted, by that replica's clock. Absent from /v1/results."`
	MadeAt      time.Time   `json:"made_at,omitzero" doc:"The minute in which an edit was made, if this copy was accepted in another. Absent from /v1/results."`
	Waited      bool        `json:"waited,omitzero" doc:"made_at is the client's word, and no earlier copy's. Absent from /v1/results."`
	CommittedAt time.Time   `json:"committed_at,omitzero" doc:"When it was committed. Absent from commits that an earlier release made."`
	Urgent      bool        `json:"urgent,omitzero" doc:"This copy of a book or an amend was sent as urgent. Absent from /v1/results."`
	Retry       bool        `json:"retry,omitzero" doc:"The client declared this copy to be a retry. Absent from /v1/results."`
	WaitSeconds uint32      `json:"wait_seconds,omitzero" doc:"How long the client would wait for the final result of a copy that records the answer pending. Absent from /v1/results."`
	After       []Position  `json:"after,omitempty" doc:"Only in a write that an earlier release accepted: the session's writes that were on their way."`
	Lines       []Line      `json:"lines,omitempty" doc:"An edit's place among those of its session. In /v1/results only if the write took effect."`
	Places      []Place     `json:"places,omitempty" doc:"Where the accepting replica had the units that the write wants. A search without near measures from there. Absent from /v1/results."`
	AnswerOf    *Position   `json:"answer_of,omitzero" doc:"The copy whose answer this one shares. Absent from /v1/results."`
	Write       *Write      `json:"write,omitzero" doc:"Absent from /v1/results."`
	By          *Author     `json:"by,omitzero" doc:"Absent from /v1/results."`
	Switched    *SwitchHold `json:"switched,omitzero" doc:"In /v1/results: the hold that this write has put in force or stood down."`
	Keepers     []Keeper    `json:"keepers,omitempty" doc:"The keepers of a hold that this write has added or changed."`
	Keeping     *Keeping    `json:"keeping,omitzero" doc:"What the write says of keepers. Absent from /v1/results."`
	Shown       *Shown      `json:"shown,omitzero" doc:"The answer that the write is decided by: this copy's own, or the first copy's if it came with a ticket. Absent from /v1/results."`
	Answered    *Shown      `json:"answered,omitzero" doc:"This copy's own answer, if that differs from shown."`
	Result      Result      `json:"result"`
	Outdated    []int       `json:"outdated,omitempty" doc:"The indexes of a seen's marks that count for nothing, because their replica had since answered an edit of the booking. Absent from /v1/results."`
	Bookings    []Stated    `json:"bookings,omitempty" doc:"The bookings that the write has made or changed, as it leaves them. /v1/results has only those that have ended and keep some time."`
	Row         string      `json:"row,omitzero" doc:"With rows=true: its effects, in a form that only an audit reads."`
	Body        string      `json:"body,omitzero" doc:"With rows=true in the log: its write with all that its replica has added, in such a form."`
}

// A Stated is a booking as one commit leaves it.
type Stated struct {
	ID         string        `json:"id"`
	Version    string        `json:"version" doc:"The write, or the step of its plan, that has left it so."`
	Status     BookingStatus `json:"status" enum:"active,cancelled,diverted"`
	Slots      []Slot        `json:"slots"`
	Owner      string        `json:"owner,omitzero" doc:"Absent, with crew and incident, from an edit that a release before 0.3.0 committed. They then stay as they were."`
	Crew       string        `json:"crew,omitzero"`
	Incident   string        `json:"incident,omitzero"`
	Request    string        `json:"request,omitzero"`
	LabelsFrom time.Time     `json:"labels_from,omitzero" doc:"If the write has changed the owner, the crew or the incident: the time before this stays under the former ones."`
}

// A Line orders the edits of one session. Of two with different CLIENTs, that with the lower epoch on a common line is the earlier.
type Line struct {
	Line  string `json:"line" doc:"16 hexadecimal digits."`
	Epoch uint64 `json:"epoch"`
}

// Shown is what the accepting replica answered a write with.
type Shown struct {
	Outcome    Outcome   `json:"outcome" enum:"booked,applied,rejected,pending"`
	Slots      []Slot    `json:"slots"`
	Cause      Cause     `json:"cause,omitzero" doc:"Why those slots were not the first choice, or why a refusal stands."`
	At         time.Time `json:"at,omitzero" doc:"The moment of the answer, if its slots depend on that."`
	Unsettled  []Slot    `json:"unsettled,omitempty" doc:"The worked time that the booking had only by writes which were still waiting."`
	Stands     bool      `json:"stands,omitzero" doc:"The answer was a refusal, and the write commits as that."`
	CoveredBy  string    `json:"covered_by,omitzero" doc:"The hold that the answer named."`
	HoldOpened uint64    `json:"hold_opened,omitzero" doc:"That hold's opened, as the replica knew it."`

	Alternative *int    `json:"alternative,omitzero" doc:"As in the result of a plan."`
	Steps       []Shown `json:"steps,omitempty" doc:"The answers to the steps of all a plan's alternatives, in order."`
}

// FleetPage is one page of the fleet, by id.
type FleetPage struct {
	Resources []Listing `json:"resources"`
	Next      string    `json:"next,omitzero"`
}

// ClaimsPage is one page of a resource's calendar, by start.
type ClaimsPage struct {
	Bookings []Claim `json:"bookings"`
	Next     string  `json:"next,omitzero"`
}

// A Timeline is the calendars of several resources at one moment.
type Timeline struct {
	Rows []TimelineRow `json:"rows"`
}

// A TimelineRow is one resource's bookings, by start.
type TimelineRow struct {
	Resource       Listing         `json:"resource"`
	Bookings       []Claim         `json:"bookings"`
	ServiceWindows []ServiceWindow `json:"service_windows,omitempty"`
	Holds          []string        `json:"holds,omitempty" doc:"The ids of the holds that have it at some time in the window."`
	More           bool            `json:"more" doc:"Later bookings in the window were left out."`
}

// NearbyPage is one page of free resources, nearest first.
type NearbyPage struct {
	Resources []Nearby `json:"resources"`
	Next      string   `json:"next,omitzero"`
}

// LogPage is a part of the committed log. Next is zero at the end of it.
type LogPage struct {
	Entries []Entry `json:"entries"`
	Next    uint64  `json:"next,omitzero"`
}

// Status is a replica's account of itself.
type Status struct {
	Replica        string    `json:"replica"`
	Site           string    `json:"site"`
	Role           string    `json:"role"`
	Commit         uint64    `json:"commit" doc:"The highest commit number served."`
	Digest         string    `json:"digest" doc:"The same on all replicas at the same commit."`
	Tentative      int       `json:"tentative" doc:"How many writes here await their commit."`
	Truncated      uint64    `json:"truncated" doc:"The highest commit whose write has been dropped."`
	ArchivedBefore time.Time `json:"archived_before,omitzero" doc:"The time before this is closed."`
	ArchivedAt     uint64    `json:"archived_at,omitzero" doc:"The commit of the last archive."`
	AwaitsBackup   bool      `json:"awaits_backup,omitzero" doc:"No backup of this voter has the last archive, so it lets no camp forget that season."`
	Floor          uint64    `json:"floor,omitzero" doc:"This replica has forgotten the archived bookings, and its results start after this commit. Never at a voter."`
	Received       uint64    `json:"received" doc:"The highest commit that is here. With a long backlog, it is served later."`
	Horizon        uint64    `json:"horizon" doc:"The highest commit heard of."`
	Primary        string    `json:"primary" doc:"Empty if unknown."`
	Ready          bool      `json:"ready" doc:"Whether reads are served."`
	OldFolder      string    `json:"old_folder,omitzero" doc:"What the replica once had and its data folder lacks. No reads are served meanwhile."`
	Stalled        string    `json:"stalled,omitzero" doc:"Why commits aren't arriving."`
	Refusing       string    `json:"refusing,omitzero" doc:"Why this replica can't store a write just now, if so."`
	DiskLow        bool      `json:"disk_low,omitzero" doc:"The disk is so full that this replica stores only its own writes."`
	Revoked        bool      `json:"revoked,omitzero" doc:"This replica has been revoked, or is turned away by a peer that says so."`
	Alarm          string    `json:"alarm,omitzero" doc:"A fault that needs an operator."`
	OutOfTouchS    float64   `json:"out_of_touch_s" doc:"Since the primary was last in reach; 0 while it is."`
	Links          []Link    `json:"links"`
	Progress       Progress  `json:"progress"`

	Build
	Level         uint8    `json:"level" doc:"The rules level in force."`
	FirstLevel    uint8    `json:"first_level" doc:"The rules level at which the cluster began."`
	UpgradeNeeded bool     `json:"upgrade_needed,omitzero" doc:"This release is too old to show further commits, or to vote. The alarm says which."`
	Mismatches    []string `json:"mismatches,omitempty" doc:"Explains each peer with which there is no link version in common."`

	Twins [][]string `json:"twins,omitempty" doc:"Groups of resources in service whose ids differ only in spelling, so that one unit may be booked twice. Take all but one of each out of service."`

	Holds []AwaitedHold `json:"holds,omitempty" doc:"The holds that stay in force until some replicas have answered."`

	Cluster  string  `json:"cluster"`
	Uncopied int     `json:"uncopied" doc:"Tentative writes that no peer in reach has confirmed receiving."`
	Sites    []Site  `json:"sites,omitempty" doc:"At a voter: the other camps and offices, by name."`
	Lone     *Lone   `json:"lone,omitzero" doc:"At a voter that knows of lone replicas. They are in neither sites nor links, and /v1/replicas lists them."`
	Voters   []Voter `json:"voters,omitempty" doc:"The commit group, as far as it is known here."`
	Outlives string  `json:"outlives,omitzero" doc:"At a voter that has a primary: in words, the losses after which commits would go on with nobody's help."`

	TentativeSeen  uint64  `json:"tentative_seen"`
	Executions     uint64  `json:"executions"`
	Rollbacks      uint64  `json:"rollbacks"`
	PrimaryChanges uint64  `json:"primary_changes"`
	ReplayS        float64 `json:"replay_s"`
}

// Progress is how far a replica is from having settled.
type Progress struct {
	ToSend  int     `json:"to_send" doc:"Tentative writes here that have no final result yet."`
	ToFetch int     `json:"to_fetch" doc:"Commits that are known to be on their way."`
	LeftS   float64 `json:"left_s,omitzero" doc:"About how long both will take. Absent if little is left, or if the backlog is not shrinking."`
}

// A Site is what the voters last heard from a camp or an office.
type Site struct {
	Site    string  `json:"site"`
	Heard   bool    `json:"heard" doc:"False if this voter has never had word of it; the numbers are then 0."`
	SilentS float64 `json:"silent_s" doc:"Since the last contact."`
	Lag     uint64  `json:"lag" doc:"Commits made since the highest that it reported."`
	Backlog int     `json:"backlog" doc:"Its tentative writes at the last contact."`
}

// Lone sums up the replicas that are each a site by themselves, but for those that are retired or revoked.
type Lone struct {
	Count       int      `json:"count"`
	Linked      int      `json:"linked" doc:"Those with a link to this voter."`
	Silent      int      `json:"silent" doc:"Those of which no voter has had word for 20 s."`
	FirstSilent []string `json:"first_silent,omitempty" doc:"Up to five of those, by name."`
	Backlog     int      `json:"backlog" doc:"The tentative writes of all, each at its last contact."`
}

// A Link is a live connection to a peer.
type Link struct {
	Peer        string `json:"peer"`
	Site        string `json:"site"`
	Commit      uint64 `json:"commit"`
	Version     string `json:"version" doc:"The name of the peer's release."`
	LinkVersion uint16 `json:"link_version"`
	Parent      bool   `json:"parent" doc:"Tentative writes go this way toward the primary."`
	Source      bool   `json:"source" doc:"Commits come from this peer."`
	Sent        uint64 `json:"sent" doc:"Bytes."`
	Received    uint64 `json:"received" doc:"Bytes."`
}

// Malformed is the cause for a write that no honest replica would have accepted.
const Malformed Cause = "malformed"

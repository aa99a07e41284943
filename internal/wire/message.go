// Package wire encodes what replicas send to each other and keep on disk.
//
// Writes and blocks, which are nearly all of the bytes, are packed as rows and
// compressed. A packed form stands alone, so a block is encoded once and then stored and
// forwarded as it is. On far links they go as columns instead, which take a third of
// the bytes but make sense only on their own connection. The few control messages are CBOR.
//
// Every decoder takes its input to be hostile: it returns an error rather than panic,
// and bounds what it allocates.
package wire

import (
	"encoding/binary"
	"fmt"
	"strings"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/release"
	"emberline/internal/schema"
)

// A Role is the part that a replica plays in the cluster.
type Role uint8

const (
	Voter  Role = iota + 1 // an office server in the commit group
	Camp                   // a camp's server, which normally holds its uplink
	Laptop                 // any other replica
)

var roleNames = [...]string{Voter: "voter", Camp: "camp", Laptop: "laptop"}

func (r Role) valid() bool { return Voter <= r && r <= Laptop }

func (r Role) String() string {
	if !r.valid() {
		return fmt.Sprintf("Role(%d)", uint8(r))
	}
	return roleNames[r]
}

// ParseRole is the inverse of Role.String.
func ParseRole(s string) (Role, error) {
	for r := Voter; r <= Laptop; r++ {
		if s == roleNames[r] {
			return r, nil
		}
	}
	return 0, fmt.Errorf("unknown role %q; use voter, camp or laptop", s)
}

// A Message is one of the types below, or Signed, by value.
type Message interface{ kind() kind }

// A Member says where a replica can be found.
type Member struct {
	Name  string `cbor:"1,keyasint,omitempty"`
	Site  string `cbor:"2,keyasint,omitempty"`
	Addr  string `cbor:"3,keyasint,omitempty"`
	Role  Role   `cbor:"4,keyasint,omitempty"`
	Since int64  `cbor:"5,keyasint,omitempty"` // of two records of one name, the higher wins
}

// MembersMax is the most replicas, and so the most sites, that a cluster keeps track of.
const MembersMax = 16384

// IsLone reports whether a replica is a site by itself, as on a truck with its own dish. That is a laptop whose site has
// its name. Only the cluster's authority can give such a name, since a deputy's all end in @ and the deputy's site.
func IsLone(role Role, name, site string) bool {
	return role == Laptop && name == site && !strings.Contains(name, "@")
}

// Lone is IsLone for a member.
func (m Member) Lone() bool { return IsLone(m.Role, m.Name, m.Site) }

// Lone is IsLone for the subject of a report.
func (r Report) Lone() bool { return IsLone(r.Role, r.Name, r.Site) }

// HasRetired reports whether the key that the replica was last known by has said so.
func (r Report) HasRetired() bool { return r.Retired == r.Key && r.Key != [8]byte{} }

// Hello opens each direction of a connection.
type Hello struct {
	Self   Member       `cbor:"1,keyasint"`
	Commit bayou.CSN    `cbor:"2,keyasint,omitempty"`
	Digest bayou.Digest `cbor:"3,keyasint"`
	Tips   []bayou.Name `cbor:"-"` // the highest seq of each stream with tentative writes
	// Sealers is the XOR of the keys whose certificates the sender has. If the receiver's
	// differs, it sends all of its own.
	Sealers uint64 `cbor:"5,keyasint,omitempty"`

	Build release.Build `cbor:"7,keyasint"`
	// Claims is to a Config's Claims as Sealers is to its Sealers.
	Claims     uint64     `cbor:"10,keyasint,omitempty"`
	Generation Generation `cbor:"11,keyasint,omitempty"` // of a voter's machine

	// Camps stands for the sender's records of camp servers. If the receiver's differs, it sends all of its own.
	Camps uint64 `cbor:"13,keyasint,omitempty"`

	// Revoked tells the receiver which Revocations to send.
	Revoked RevokedSum `cbor:"30,keyasint,omitzero"`

	Stream bayou.Stream `cbor:"20,keyasint,omitempty"` // the sender's own, which is new at each start
	Cloned bool         `cbor:"21,keyasint,omitempty"` // the sender has met the receiver's key on two running machines

	Written int64 `cbor:"25,keyasint,omitempty"` // when a carried file was, in milliseconds since 1970
	// Unsure is set in a carried file whose writer served no reads, called nothing final, or had no primary in reach.
	Unsure bool `cbor:"26,keyasint,omitempty"`
}

// Status tells a peer where the sender stands. It is also the heartbeat, so it is tiny.
type Status struct {
	Commit    bayou.CSN `cbor:"1,keyasint,omitempty"`
	Horizon   bayou.CSN `cbor:"2,keyasint,omitempty"`  // the highest commit on its way to the sender, if that is higher
	Hops      uint8     `cbor:"3,keyasint,omitempty"`  // to the primary
	Follow    bool      `cbor:"4,keyasint,omitempty"`  // send commits: the receiver is its source
	Ready     bool      `cbor:"5,keyasint,omitempty"`  // it serves reads
	Full      bool      `cbor:"6,keyasint,omitempty"`  // its disk takes nothing from others
	Dropped   bayou.CSN `cbor:"36,keyasint,omitempty"` // between voters: the commits up to here would come without their bodies
	Primary   string    `cbor:"8,keyasint,omitempty"`
	RebasedAt bayou.CSN `cbor:"9,keyasint,omitempty"`  // the commit that the camp is to rebase at
	Waiting   uint32    `cbor:"10,keyasint,omitempty"` // tentative writes; told to voters and in its own site
	Oldest    int64     `cbor:"11,keyasint,omitempty"` // the first of those, by its stamp, in seconds since 1970
	Unheard   uint8     `cbor:"14,keyasint,omitempty"` // seconds of silence before it gave its parent up; told in its own site only
	Beacon    *Beacon   `cbor:"15,keyasint,omitempty"` // the newest that the sender has, unless it has said so already
	Absence   Absence   `cbor:"20,keyasint,omitempty"`
	Base      BaseID    `cbor:"21,keyasint,omitempty"` // the one that the sender hands out
	Wish      BaseWish  `cbor:"22,keyasint,omitempty"`
	Laden     bool      `cbor:"27,keyasint,omitempty"` // its tail is too long to trade writes with another site
	Relayed   bool      `cbor:"29,keyasint,omitempty"` // the receiver is a camp that is its way to the primary
	Starved   bool      `cbor:"30,keyasint,omitempty"` // its machine hardly runs it, so any other way is better
	Sated     bool      `cbor:"37,keyasint,omitempty"` // from the primary to voters: it has enough writes to decide

	// About sharing the sites among the voters.
	Overloaded bool   `cbor:"38,keyasint,omitempty"` // from a voter: it lags far more than the others, so any of them is better
	Load       Load   `cbor:"39,keyasint,omitzero"`  // between voters
	Refer      string `cbor:"43,keyasint,omitempty"` // from a voter: the one that the receiver had better turn to

	// For the census; told to voters and in its own site.
	Troubles Troubles `cbor:"60,keyasint,omitempty"`
	BackedUp int64    `cbor:"61,keyasint,omitempty"` // between voters: when the sender last was, in seconds since 1970

	// About holds.
	Loan  string `cbor:"50,keyasint,omitempty"` // a server's: for each hold that the receiver may cover under, its Opened in decimal and a space
	Asked Asked  `cbor:"51,keyasint,omitempty"` // of a receiver that is Full
	// Retired says that the sender is being retired. A laptop says so for good: it has no covered write, and will borrow no hold again.
	Retired bool `cbor:"52,keyasint,omitempty"`
	// Backdate is from a server that has no primary: by how many seconds a voter is to take its word for older than it is.
	Backdate uint8 `cbor:"53,keyasint,omitempty"`

	// To a voter that the sender is ahead of.
	Head  *SealedHead `cbor:"33,keyasint,omitempty"`
	Ahead bayou.CSN   `cbor:"34,keyasint,omitempty"` // the last commit that it has called final, if it lacks the log up to there

	// Laptops is from a server to a voter without a primary: how many it knows of. Release 0.4.0 doesn't send it.
	Laptops int `cbor:"55,keyasint,omitempty"`
}

// A Load is what a voter's sites ask of it.
type Load struct {
	Sites uint32 `cbor:"1,keyasint,omitempty"` // that get their commits from it
	Pace  uint32 `cbor:"2,keyasint,omitempty"` // the most bytes a second that it has lately sent to one which was far behind
	Takes bool   `cbor:"3,keyasint,omitempty"` // others may refer sites to it

	Lag time.Duration `cbor:"4,keyasint,omitempty"` // for which it has known of a commit that it has yet to apply

	Queue uint32 `cbor:"5,keyasint,omitempty"` // its sites that wait for a turn at its uplink
	Fit   bool   `cbor:"6,keyasint,omitempty"` // others may refer such sites to it
}

// Troubles are the reasons for which a replica needs somebody, a bit for each. Their words stay at the
// replica, since every heartbeat would carry them, and a thief could have an office show any text.
type Troubles uint16

const (
	DiskLow Troubles = 1 << iota
	DiskFull
	DiskHangs
	OldFolder
	Stopped // it can't apply the commits
	TwoLogs
	Damage
	Salvaged
	WrongClock
	Cloned
	Crashed
)

// A SealedHead is the end of a block without its entries. It proves that a commit was made.
type SealedHead struct {
	_      struct{} `cbor:",toarray"`
	Commit bayou.CSN
	Digest bayou.Digest
	Seal   bayou.Seal
}

// An Absence is what a camp's server says for the sake of its site's holds.
type Absence uint8

const (
	Present Absence = iota
	Behind          // below rules level 4: it is not ready for its holds to be stood down
	CutOff          // it has been out of touch for so long that those holds must be in force
	Unsure          // it has started, and has yet to find out whether an earlier run may have relied on a dormant hold
)

// A Beacon is the primary's signed word that it is alive, on how far the commits have come, and on the time.
// Anybody can claim a way to the primary, but only who has one can pass on a new beacon.
type Beacon struct {
	_           struct{} `cbor:",toarray"`
	Term, Count uint64   // which order the beacons of all primaries
	Commit      bayou.CSN
	Time        int64 // by the primary's wall clock, in seconds since 1970
	Sealer      [8]byte
	Signature   bayou.Signature
}

// Statement returns what a beacon's signature covers. It is shorter than a block's, so that
// neither can pass for the other.
func (b *Beacon) Statement() []byte {
	statement, _ := binary.Append(nil, binary.BigEndian, [...]uint64{b.Term, b.Count, uint64(b.Commit), uint64(b.Time)}) // numbers always encode
	return statement
}

// After reports whether b was made later than o, which may be nil.
func (b *Beacon) After(o *Beacon) bool {
	return o == nil || b.Term > o.Term || b.Term == o.Term && b.Count > o.Count
}

// Have answers Hello.Tips with the highest seq that the sender holds of those streams.
// Later ones confirm what has arrived since.
type Have struct{ Names []bayou.Name }

// Config passes on what the sender knows of the cluster, or what is new in that.
type Config struct {
	Members []Member `cbor:"1,keyasint,omitempty"`
	// Sealers are certificates of voters, past or present. They go ahead of what those have signed.
	Sealers [][]byte `cbor:"2,keyasint,omitempty"`
	// Roster says who is in the commit group. Only a voter may send it. Package commit encodes it.
	Roster []byte `cbor:"3,keyasint,omitempty"`
	// Claims say which machines hold the voters' keys, of those that have had more than one.
	Claims []Claim `cbor:"4,keyasint,omitempty"`
}

// Sites tells a voter which sites another voter has heard from.
type Sites []Site

// A Site is what a replica of that site said last, and how long ago.
type Site struct {
	Name    string        `cbor:"1,keyasint,omitempty"`
	Commit  bayou.CSN     `cbor:"2,keyasint,omitempty"`
	Waiting uint32        `cbor:"3,keyasint,omitempty"`
	Ago     time.Duration `cbor:"4,keyasint,omitempty"`
	// These are sent only while there are holds.
	Server bool      `cbor:"5,keyasint,omitempty"`  // it is news of the site's server alone, without Commit and Waiting
	Behind bool      `cbor:"6,keyasint,omitempty"`  // that server's Absence was not Present
	Key    [8]byte   `cbor:"10,keyasint,omitzero"`  // of that server; zero stands for any
	Relied bayou.CSN `cbor:"11,keyasint,omitempty"` // the site may have covers under the holds that were dormant at this commit
}

// Clocks tells a voter the time by the sender's wall clock. A voter adds those of the camp servers that it is linked to.
type Clocks []Clock

// A Clock is what one wall clock says.
type Clock struct {
	_     struct{} `cbor:",toarray"`
	Name  string   // of its replica; empty for the sender
	Milli int64    // since 1970
}

// Census tells a voter of replicas that it may have no link to.
type Census []Report

// A Report is what a replica said of itself last, and how long ago.
type Report struct {
	Name      string        `cbor:"1,keyasint,omitempty"`
	Site      string        `cbor:"2,keyasint,omitempty"`
	Role      Role          `cbor:"3,keyasint,omitempty"`
	Release   string        `cbor:"4,keyasint,omitempty"`
	Level     release.Level `cbor:"5,keyasint,omitempty"` // the highest that it supports
	Commit    bayou.CSN     `cbor:"6,keyasint,omitempty"`
	Tentative uint32        `cbor:"7,keyasint,omitempty"`
	Ago       time.Duration `cbor:"8,keyasint,omitempty"`
	Oldest    int64         `cbor:"9,keyasint,omitempty"` // as in Status
	// Linked says that the sender hears from the replica all the time, and will tell when that ends.
	Linked bool `cbor:"10,keyasint,omitempty"`
	// Key and Issuer are the replica's credential, as a server or a voter has seen it proved. Without them the last stand.
	Key    [8]byte `cbor:"11,keyasint,omitzero"`
	Issuer [8]byte `cbor:"12,keyasint,omitzero"`
	// Retired is a key whose Status has said so. A voter tells a server of it without a Name or Key, which release 0.3.1 passes over.
	Retired [8]byte `cbor:"13,keyasint,omitzero"`

	// As in Status.
	Troubles Troubles `cbor:"14,keyasint,omitempty"`
	BackedUp int64    `cbor:"15,keyasint,omitempty"`

	// Known, between voters, is for how long the key had been known when it was last heard. The greatest value is for one that release 0.4.0 listed.
	Known time.Duration `cbor:"16,keyasint,omitempty"`
	// Visiting, between voters, says that it is a lone replica, whatever its site is now.
	Visiting bool `cbor:"17,keyasint,omitempty" json:"-"`
}

// Hashes asks another voter for the hashes of some commits' requests, or gives them.
type Hashes struct {
	Commits []bayou.CSN      `cbor:"1,keyasint,omitempty"`
	Hashes  []bayou.BodyHash `cbor:"2,keyasint,omitempty"` // none in a question, and otherwise one for each
}

// HashesMax bounds the commits in one such message.
const HashesMax = 256

// Optional stands for a message of a later release that its receiver may ignore. Like any message it
// shows that its sender runs, so a replica that is too busy for its heartbeats sends an empty one.
type Optional struct{}

// Garbled is the last message of a link whose sender has got a frame that it could not decode.
type Garbled struct{}

// Revoked takes the place of a Hello, to tell a peer why it gets no link.
type Revoked struct{}

// Group is a message between voters. Only the commit group can read it.
type Group []byte

// Arbitration is a voter's question to a camp's server, or its reply. Package commit encodes both.
type Arbitration []byte

// Writes are at most bayou.BlockEntriesMax tentative writes, in tentative order.
type Writes []*bayou.Write

// Commits carries the next block of the committed log.
type Commits struct{ bayou.Block }

// A kind is the first byte of a frame. The numbers are part of the format.
type kind byte

const (
	kindHello kind = iota + 1
	kindStatus
	kindHave
	kindConfig
	kindSites
	kindRevoked
	kindGroup
	kindWrites
	kindColumnWrites
	kindSigned
	kindCommits
	kindColumnCommits
	kindVoterCommits
	kindCensus
	kindAsk
	kindReceipts
	kindColumnReceipts
	kindColumnCommitsLess // without the entries that have gone as receipts
	kindPart
	kindClocks
	kindOffer
	kindRangeRequest
	kindAfter
	kindFetch
	kindFetched
	kindSharedCommits
	kindArbitration
	kindNumberedCommits
	kindPatternCommits // from link version 4 on

	// These kinds are ignored by a release that doesn't know them, so they need
	// no new link version. They must not use the column coder, whose two ends would fall out of
	// step. Any other unknown kind ends the link, so send it only if the link's version allows.
	kindOptional, kindOptionalLast kind = 128, 191

	kindHashes   = kindOptional + 1
	kindEvidence = kindOptional + 2
	kindGarbled  = kindOptional + 3
)

func (Hello) kind() kind    { return kindHello }
func (Status) kind() kind   { return kindStatus }
func (Have) kind() kind     { return kindHave }
func (Config) kind() kind   { return kindConfig }
func (Sites) kind() kind    { return kindSites }
func (Hashes) kind() kind   { return kindHashes }
func (Clocks) kind() kind   { return kindClocks }
func (Evidence) kind() kind { return kindEvidence }
func (Census) kind() kind   { return kindCensus }
func (Ask) kind() kind      { return kindAsk }
func (Receipts) kind() kind { return kindReceipts }
func (Optional) kind() kind { return kindOptional }
func (Garbled) kind() kind  { return kindGarbled }
func (Revoked) kind() kind  { return kindRevoked }
func (Group) kind() kind    { return kindGroup }
func (Writes) kind() kind   { return kindWrites }
func (Signed) kind() kind   { return kindSigned }
func (Commits) kind() kind  { return kindCommits }

func (Arbitration) kind() kind { return kindArbitration }

// Credential returns the replica's key and issuer, which are zero if they are not known.
func (r Report) Credential() schema.Credential { return schema.Credential{ID: r.Key, Issuer: r.Issuer} }

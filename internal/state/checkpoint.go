package state

import (
	"errors"
	"io"
	"maps"
	"slices"

	"emberline/internal/release"
	"emberline/internal/schema"
	"emberline/internal/state/calendar"
	"emberline/internal/state/fleet"
	"emberline/internal/state/ids"
	"emberline/internal/state/ledger"
	"emberline/internal/state/names"
	"emberline/internal/state/spill"
	"emberline/internal/state/tape"
)

// checkpointVersion must rise with any change to what is written here, a record's bits included.
const checkpointVersion = 160

var errCheckpoint = errors.New("state: malformed checkpoint, or one of another version")

// WriteCheckpoint writes a copy of the state's memory and of its spill file, which only LoadCheckpoint can read.
func (t *Tables) WriteCheckpoint(w io.Writer) error {
	out := tape.NewWriter(w)
	transferTables(out, t.withoutCrowds())
	return out.Close()
}

// LoadCheckpoint returns the state that WriteCheckpoint was given. It is bounded, but doesn't
// check that the parts fit together: the caller guards the bytes with a checksum.
func LoadCheckpoint(in *io.LimitedReader, spilling spill.Policy) (*Tables, error) {
	s, t := New(), tape.NewReader(in)
	s.SetSpilling(spilling)
	if transferTables(t, s); !t.Done() {
		return nil, errCheckpoint
	}
	return s, nil
}

func transferTables(t *tape.Tape, s *Tables) {
	version := uint32(checkpointVersion)
	if tape.Word(t, &version); version != checkpointVersion {
		t.Fail()
	}
	// A release with another highest level may have made something else of the same commits.
	known := release.LevelMax
	if tape.Word(t, &known); known != release.LevelMax {
		t.Fail()
	}
	tape.Word(t, &s.level)
	transferSeason(t, s)
	ids.Transfer(t, s.names.ids)
	ledger.Transfer(t, &s.ledger)
	names.TransferOwners(t, s.names.owners)
	transferRevocations(t, &s.revoked)
	transferPassed(t, s.passed)
	t.Long(&s.head)
	names.TransferSources(t, s.names.sources)
	transferByHash(t, s.clients)
	transferByHash(t, s.turnedAway)
	tape.List(t, &s.deferred, t.Bytes)
	t.Bytes(&s.names.lines.lines)
	t.Flag(&s.names.numbered)
	spill.Transfer(t, &s.shortages, s.ledger.File)
	spill.Transfer(t, &s.edits, s.ledger.File)
	resources := uint32(s.fleet.Len())
	tape.Word(t, &resources)
	for n := 0; n < int(min(resources, FleetMax)) && !t.Failed(); n++ {
		if transferResource(t, s, n); !t.Failed() {
			calendar.Transfer(t, &s.calendars[n])
			tape.Word(t, &s.fleet.Members()[n].Outage.Hash)
			tape.Word(t, &s.fleet.Members()[n].Outage.By)
		}
	}
	transferWindows(t, s)
	transferHolds(t, s)
	transferEntries(t, s)
	t.Long(&s.sum) // last, since loading those adds to it
}

func transferRevocations(t *tape.Tape, rs *schema.Revocations) {
	all := rs.All()
	tape.List(t, &all, func(r *schema.Revoked) {
		row := string(schema.AppendRevocation(nil, &r.Revocation))
		for _, text := range [...]*string{&row, &r.ID, &r.By, &r.Note} {
			t.Text(text)
		}
		if in := schema.ReadRow(row); t.Loading() {
			in.Revocation(&r.Revocation)
			rs.Add(*r)
		}
	})
}

func transferPassed(t *tape.Tape, passed map[uint64]uint64) {
	streams := slices.Sorted(maps.Keys(passed))
	tape.List(t, &streams, func(stream *uint64) {
		seq := passed[*stream]
		t.Long(stream)
		if t.Long(&seq); t.Loading() {
			passed[*stream] = seq
		}
	})
}

func transferResource(t *tape.Tape, s *Tables, n int) {
	f := s.fleet
	if !t.Loading() {
		t.Text(new(string(schema.AppendResource(nil, &f.Members()[n].Resource))))
		return
	}
	var row string
	var r schema.Resource
	t.Text(&row)
	in := schema.ReadRow(row)
	in.Resource(&r)
	if _, twice := f.Find(r.ID); in.Failed() || twice {
		t.Fail()
		return
	}
	s.putMember(fleet.NewMember(&r, &fleet.Member{}, s.names.tagLists))
}

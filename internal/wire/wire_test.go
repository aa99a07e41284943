package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
)

func someWrites(n int) []*bayou.Write {
	ws := make([]*bayou.Write, n)
	for i := range ws {
		ws[i] = &bayou.Write{
			Name:  bayou.Name{Stream: math.MaxUint64 - bayou.Stream(i%7), Seq: uint64(i + 1)},
			Stamp: bayou.Stamp(1<<50 + i*i),
			ID:    fmt.Sprint("e41-tablet:", i),
			Body:  fmt.Sprint("book T-", i*31%4000, " for Engine 41"),
		}
	}
	return ws
}

var someSeal = bayou.Seal{EndsSegment: true, Sealer: [8]byte{1, 7: 2}, Signature: [64]byte{3, 63: 4}}

func someBlock(first bayou.CSN, n int) bayou.Block {
	b := bayou.Block{First: first, Digest: bayou.Digest{1, 2, 31: 3}, Seal: someSeal}
	for i, w := range someWrites(n) {
		b.Entries = append(b.Entries, bayou.Entry{Name: w.Name, ID: fmt.Sprint("e41:", i), Result: "booked"})
	}
	return b
}

// withRequests gives the entries a body, a hash and neither, in turn.
func withRequests(b bayou.Block) bayou.Block {
	for i := range b.Entries {
		b.Requests = append(b.Requests, []bayou.Request{{Body: "book T-14"}, {Hash: bayou.BodyHash{1, 15: 2}}, {}}[i%3])
	}
	return b
}

func someMessages() []Message {
	self := Member{Name: "camp-1-server", Site: "camp-1", Addr: "10.0.0.1:7400", Role: Camp, Since: -5}
	names := []bayou.Name{{Stream: math.MaxUint64, Seq: 1}, {Stream: 2, Seq: math.MaxUint64}}
	return []Message{
		Hello{},
		Hello{Self: self, Commit: 9, Digest: bayou.Digest{31: 1}, Tips: names, Sealers: 1 << 63},
		Revoked{},
		Status{},
		Status{Base: BaseID{7, 8}, Wish: BaseWish{BaseID{9, 10}, 2}},
		Part{PartHeader{Base: Base{BaseID: BaseID{7, 8}, Level: 2, Parts: 3}, Index: 2, Through: 7, Signature: someSeal.Signature}, PackRows([]byte("rows"))},
		Status{Commit: 7, Horizon: 9, Hops: 2, Follow: true, Ready: true, Full: true, Primary: "voter-1"},
		Status{RebasedAt: 5, Waiting: 3, Unheard: 8, Beacon: &Beacon{Term: 2, Count: 3, Commit: 7, Time: 1.8e9, Sealer: someSeal.Sealer, Signature: someSeal.Signature}},
		Offer{Path: Path{{1}}, Range: 3, Spans: []Span{{Stream: math.MaxUint64, First: 7, Count: 2}}},
		RangeRequest{Path: Path{{1}, {2}}, Range: 3, Skip: []uint64{0, 2}, Held: names},
		After{Names: names},
		Fetch{After: 9},
		Fetched{Path: Path{{1}}, Block: []byte("packed"), Sealer: someSeal.Sealer, Signature: someSeal.Signature},
		Have{},
		Have{Names: names},
		Ask{Names: append(names, bayou.Name{Stream: 3})},
		someReceipts(1),
		someReceipts(2, 3, 4, 300),
		Revocations{Final: true, Rows: AppendRevoked(nil, schema.Revoked{ID: "ada:1", By: "ada", Revocation: schema.Revocation{Name: "e41", Before: 9}}), Stream: 7, Credentials: []byte("p")},
		Laptops{Answer: true, Stream: 7, Term: 2, Count: 3, List: Census{{Name: "e41", Key: [8]byte{1}}}, Credentials: []byte("p"), Path: Path{{1}}},
		Sites{{Name: "camp-1", Commit: 7, Waiting: 3, Ago: 1500}},
		Hashes{Commits: []bayou.CSN{7, 9}},
		Hashes{Commits: []bayou.CSN{7, 9}, Hashes: []bayou.BodyHash{{1}, {}}},
		Config{},
		Config{Members: []Member{self, {Name: "voter-1", Role: Voter}}, Sealers: [][]byte{[]byte("a certificate"), []byte("another")}, Roster: []byte("opaque")},
		Group("opaque"),
		Writes{},
		Writes{{Stamp: math.MaxUint64}, {Stamp: 1}},
		Writes(someWrites(40)),
		Commits{someBlock(1, 1)},
		Commits{withRequests(someBlock(4000, 30))},
	}
}

func withoutPacked(m Message) Message {
	if c, ok := m.(Commits); ok {
		c.Packed, c.PackedRequests, c.Lent = nil, nil, nil
		return c
	}
	if r, ok := m.(Receipts); ok {
		r.Packed = nil
		return r
	}
	return m
}

func TestMessagesRoundTripWithoutAliasing(t *testing.T) {
	e, d := NewEncoder(), NewDecoder()
	largest := []Message{Writes(someWrites(bayou.BlockEntriesMax)), Commits{someBlock(1, bayou.BlockEntriesMax)}}
	for _, want := range append(someMessages(), largest...) {
		frame := e.Encode(want)
		got, err := d.Decode(frame)
		clear(frame)
		if err != nil || !reflect.DeepEqual(withoutPacked(got), want) {
			t.Errorf("sent %+v, got %+v, %v", want, got, err)
		}
	}
}

func TestEveryCutOfAFrameIsRefused(t *testing.T) {
	for _, m := range someMessages() {
		frame := NewEncoder().Encode(m)
		for n := range frame {
			if _, err := NewDecoder().Decode(frame[:n]); err == nil && m.kind() != kindGroup { // which is opaque here
				t.Errorf("accepted %d of the %d bytes of %+v", n, len(frame), m)
			}
		}
	}
}

func TestPackedBlocksAreForwardedAsTheyAre(t *testing.T) {
	frame := NewEncoder().Encode(Commits{someBlock(1, 50)})
	m, err := NewDecoder().Decode(frame)
	if err != nil {
		t.Fatal(err)
	}
	if again := NewEncoder().Encode(Commits{bayou.Block{Packed: m.(Commits).Packed}}); !bytes.Equal(again, frame) {
		t.Error("the forwarded frame differs")
	}
}

func TestHeartbeatIsTiny(t *testing.T) {
	frame := NewEncoder().Encode(Status{Commit: 2e6, Horizon: 2e6, Hops: 1, Follow: true, Ready: true, Primary: "voter-1"})
	if len(frame) > 32 {
		t.Errorf("a heartbeat takes %d bytes", len(frame))
	}
}

func TestOtherVersionsAreNamed(t *testing.T) {
	for _, m := range []Message{Writes(someWrites(1)), Commits{someBlock(1, 1)}} {
		frame := NewEncoder().Encode(m)
		frame[1] = Version + 1
		if _, err := NewDecoder().Decode(frame); !errors.Is(err, ErrVersion) {
			t.Errorf("%T: got %v", m, err)
		}
	}
}

func TestHostileFramesAreRefused(t *testing.T) {
	encode := NewEncoder().Encode
	zeros := func(k kind, stated uint64, size int) []byte {
		return compressor().EncodeAll(make([]byte, size), binary.AppendUvarint([]byte{byte(k), Version, methodZstd}, stated))
	}
	skippable := append([]byte{0x50, 0x2a, 0x4d, 0x18, 0, 0, 1, 0}, make([]byte, 1<<16)...) // a zstd frame
	padded := append(encode(Commits{someBlock(1, 50)}), skippable...)
	for name, frame := range map[string][]byte{
		"unknown kind":         {99},
		"unknown method":       {byte(kindWrites), Version, 9, 0},
		"too few requests":     encode(Commits{bayou.Block{First: 1, Entries: someBlock(1, 2).Entries, Requests: make([]bayou.Request, 1)}}),
		"empty block":          encode(Commits{bayou.Block{First: 1}}),
		"commit 0":             encode(Commits{someBlock(0, 1)}),
		"overflowing commit":   encode(Commits{someBlock(math.MaxUint64, 1)}),
		"too many entries":     encode(Commits{someBlock(1, bayou.BlockEntriesMax+1)}),
		"too many writes":      encode(Writes(someWrites(bayou.BlockEntriesMax + 1))),
		"too large a write":    encode(Writes{{Body: strings.Repeat("x", writeRowsMax)}}),
		"count without rows":   binary.AppendUvarint([]byte{byte(kindWrites), Version, methodPlain}, 4000),
		"bytes after the rows": append(encode(Writes(someWrites(1))), 0),
		"honest bomb":          zeros(kindCommits, 1<<40, 1),
		"lying bomb":           zeros(kindCommits, 100, 8<<20),
		"overstated size":      zeros(kindWrites, 100, 1),
		"padded rows":          padded,
		"too many signers":     encode(Config{Sealers: make([][]byte, SealersMax+1)}),
		"absurd list":          {byte(kindHave), 0x9b, 0x7f, 0, 0, 0, 0, 0, 0, 0},
		"too long a list":      encode(Have{Names: make([]bayou.Name, ListMax+1)}),
		"too long a name":      encode(Config{Members: []Member{{Name: strings.Repeat("x", textBytesMax+1)}}}),
	} {
		if _, err := NewDecoder().Decode(frame); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

// A block that did not fit could be neither sent nor read back from disk.
func TestTheLargestBlockFits(t *testing.T) {
	noise := make([]byte, booking.AcceptedBodyMax)
	rand.NewChaCha8([32]byte{}).Read(noise)
	b := bayou.Block{First: csnMax - bayou.BlockEntriesMax + 1, Entries: make([]bayou.Entry, bayou.BlockEntriesMax)}
	for i := range b.Entries {
		b.Entries[i] = bayou.Entry{Name: bayou.Name{Seq: math.MaxUint64}, ID: "x", Result: string(noise[:bayou.BlockBytesMax/bayou.BlockEntriesMax-1])}
	}
	b.Entries[0].Result += string(noise[:bayou.BlockBytesMax%bayou.BlockEntriesMax])
	b.Packed = appendBlockRows([]byte{Version, methodPlain}, b)
	b.Requests = slices.Repeat([]bayou.Request{{Body: string(noise)}}, len(b.Entries))
	if _, err := NewDecoder().Decode(NewEncoder().Encode(Commits{b})); err != nil {
		t.Fatal(err)
	}
	b.Entries[0].ID += "x"
	if _, err := UnpackBlock(PackBlock(b)); err == nil {
		t.Error("a larger block was accepted")
	}
}

func TestPackingIsSafeForConcurrentUse(t *testing.T) {
	var wg sync.WaitGroup
	for n := range 16 {
		wg.Go(func() {
			want := someWrites(n * 50)
			for range 10 {
				if got, err := UnpackWrites(PackWrites(want)); err != nil || !reflect.DeepEqual(got, want) {
					t.Errorf("%d writes came back changed: %v", len(want), err)
				}
			}
		})
	}
	wg.Wait()
}

func TestRolesRoundTrip(t *testing.T) {
	for r := range Role(5) {
		if got, err := ParseRole(r.String()); (err == nil) != r.valid() || err == nil && got != r {
			t.Errorf("%v parses as %v, %v", r, got, err)
		}
	}
}

// FuzzDecode reaches the packed forms too, as the bodies of Writes and Commits.
func FuzzDecode(f *testing.F) {
	for _, m := range someMessages() {
		f.Add(NewEncoder().Encode(m))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		m, err := NewDecoder().Decode(frame)
		if err != nil {
			return
		}
		m = withoutPacked(m)
		again, err := NewDecoder().Decode(NewEncoder().Encode(m))
		if err != nil || !reflect.DeepEqual(withoutPacked(again), m) {
			t.Fatalf("%+v came back as %+v, %v", m, again, err)
		}
	})
}

func BenchmarkPackSegment(b *testing.B) {
	block := someBlock(1, bayou.BlockEntriesMax)
	b.ReportAllocs()
	for b.Loop() {
		PackBlock(block)
	}
}

func BenchmarkUnpackSegment(b *testing.B) {
	packed := PackBlock(someBlock(1, bayou.BlockEntriesMax))
	b.ReportAllocs()
	for b.Loop() {
		if _, err := UnpackBlock(packed); err != nil {
			b.Fatal(err)
		}
	}
}

func TestWhatALaterReleaseAddsIsIgnored(t *testing.T) {
	later := map[int]any{1: 7, 40: "text", 41: []any{map[int]any{1: []any{[]byte("deep")}}}}
	if m, err := NewDecoder().Decode(appendControl([]byte{byte(kindStatus)}, later)); err != nil || m != (Status{Commit: 7}) {
		t.Errorf("a Status with new fields: got %+v, %v", m, err)
	}
	later[1] = Member{Name: "ana"}
	if m, err := NewDecoder().Decode(appendControl([]byte{byte(kindHello)}, later)); err != nil || m.(Hello).Self.Name != "ana" {
		t.Errorf("a Hello with new fields: got %+v, %v", m, err)
	}
	if m, err := NewDecoder().Decode([]byte{byte(kindOptional + 5), 1, 2, 3}); err != nil || m != (Optional{}) {
		t.Errorf("an optional message: got %+v, %v", m, err)
	}
}

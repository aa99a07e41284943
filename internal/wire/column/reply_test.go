package column_test

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"weak"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
	"emberline/internal/wire"
)

// connection returns both directions between a camp and a voter.
func connection() (up, down *link) {
	up, down = new(link), new(link)
	wire.Pair(&up.encoder, &down.decoder)
	wire.Pair(&down.encoder, &up.decoder)
	return up, down
}

// reply sends each write up, and then each result down as its own.
func reply(t *testing.T, up, down *link, ws []*bayou.Write, results []string) {
	t.Helper()
	entries := make([]bayou.Entry, len(ws))
	for i, w := range ws {
		entries[i] = bayou.Entry{Name: w.Name, ID: w.ID, Result: results[i]}
	}
	up.carry(t, asWrites(ws, 128)...)
	down.carry(t, asCommits(entries, 100)...)
}

func TestAnyResultMayReplyToAnyRequest(t *testing.T) {
	w := season(2000)
	ordinary := w.offered(w.writes(w.away, 60, 1))
	bodies, results := oddBodies("a:1"), []string{"no result"}
	for _, write := range slices.Concat(addedWrites(), ordinary) {
		bodies = append(bodies, write.Body)
	}
	for _, r := range slices.Concat(oddResults("a:1"), oddResults("7"), oddResults("?")) {
		results = append(results, r.Encode())
	}
	for _, e := range w.entries(ordinary) {
		results = append(results, e.Result)
	}
	up, down := connection()
	seq := uint64(0)
	for _, body := range bodies {
		ws := make([]*bayou.Write, len(results))
		for i := range ws {
			seq++
			ws[i] = &bayou.Write{Name: bayou.Name{Stream: bayou.Stream(seq % 3), Seq: seq}, ID: oddIDs[seq%uint64(len(oddIDs))], Body: body}
		}
		reply(t, up, down, ws, results)
	}
}

func TestRepliesMixWithOtherCommitsAndReceipts(t *testing.T) {
	w := season(2000)
	backlog := w.offered(w.writes(w.away, 3000, 1))
	var log []bayou.Entry
	var receipts wire.Receipts
	for i, write := range backlog {
		if log = append(log, w.decide(write)); i < 400 {
			receipts.List = append(receipts.List, bayou.Receipt{Commit: bayou.CSN(len(log)), Entry: log[len(log)-1]})
		}
		log = append(log, w.inTouch(w.writes(w.others, i%3, 1))...)
	}
	log[len(log)-3].ID = "a twin's"
	up, down := connection()
	// Some go by another way, and some go twice.
	up.carry(t, wire.Writes(backlog[100:1000]), wire.Writes(backlog[2000:]), wire.Writes(backlog[500:2500]))
	down.encoder.Far = true
	got, err := down.decoder.Decode(down.encoder.Encode(receipts))
	if err != nil || !slices.Equal(got.(wire.Receipts).List, receipts.List) {
		t.Fatalf("the receipts arrive changed: %v", err)
	}
	down.carry(t, asCommits(log, 300)...)
}

func TestBothEndsLetGoOfWritesThatHaveCommitted(t *testing.T) {
	for _, shared := range []bool{false, true} {
		w := season(0)
		ws := w.offered(w.writes(w.away, 100, 1))
		var commits wire.Message = asCommits(w.entries(ws), len(ws))[0]
		if shared {
			commits = new(wire.SharedEncoder).Encode(commits.(wire.Commits).Block)
		}
		up, down := connection()
		up.encoder.Far, down.encoder.Far = true, true
		got, _ := up.decoder.Decode(up.encoder.Encode(wire.Writes(ws)))
		sent, received := weak.Make(ws[0]), weak.Make(got.(wire.Writes)[0])
		kept := func() string {
			runtime.GC()
			return fmt.Sprint(sent.Value() != nil, received.Value() != nil)
		}
		before := kept()
		if _, err := down.decoder.Decode(down.encoder.Encode(commits)); err != nil || before != "true true" || kept() != "false false" {
			t.Errorf("shared %t: the ends keep the write: %s, and after its commit: %s; %v", shared, before, kept(), err)
		}
		runtime.KeepAlive([]*link{up, down})
	}
}

// FuzzReply sends an arbitrary result as the reply to an arbitrary write, and then an arbitrary frame in the place of more replies.
func FuzzReply(f *testing.F) {
	w := season(2000)
	ws := w.offered(w.writes(w.away, 40, 1))
	entries := w.entries(ws)
	up, down := connection()
	up.encoder.Far, down.encoder.Far = true, true
	_, _ = up.decoder.Decode(up.encoder.Encode(wire.Writes(ws)))
	frame := down.encoder.Encode(asCommits(entries, len(entries))[0])
	for i := range ws {
		f.Add(ws[i].Body, entries[i].Result, frame)
	}
	f.Fuzz(func(t *testing.T, body, result string, frame []byte) {
		if len(body) > booking.BodyMax || len(result) > schema.ResultMax {
			t.Skip()
		}
		copies := make([]*bayou.Write, 16)
		for i := range copies {
			copies[i] = &bayou.Write{Name: bayou.Name{Seq: uint64(1 + i)}, ID: oddIDs[i], Body: body}
		}
		up, down := connection()
		reply(t, up, down, copies, slices.Repeat([]string{result}, len(copies)))
		up.carry(t, wire.Writes(ws))
		_, _ = down.decoder.Decode(frame)
	})
}

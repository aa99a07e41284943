package state

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"emberline/internal/expect"
	"emberline/internal/schema"
	"emberline/internal/schema/numbered"
	"emberline/internal/state/ids"
	"emberline/internal/state/ledger"
	"emberline/internal/state/paging"
)

type textCommit struct {
	schema.Position
	id, result string
}

func numberAll(t testing.TB, nr *numbered.Numberer, commits []textCommit) *numbered.Commits {
	n := new(numbered.Commits)
	nr.Number(n, len(commits), func(i int) (schema.Position, string, string) {
		return commits[i].Position, commits[i].id, commits[i].result
	})
	return n
}

func spellAll(n *numbered.Commits) (commits []textCommit) {
	for i := range n.Len() {
		commits = append(commits, textCommit{n.Position(i), string(n.AppendID(nil, i)), string(n.AppendResult(nil, i))})
	}
	return commits
}

// throughRows checks that commits come back from their numbers, and from the bytes of those and of the dictionary.
func throughRows(t *testing.T, nr *numbered.Numberer, commits []textCommit) {
	t.Helper()
	n, read := numberAll(t, nr, commits), new(numbered.Commits)
	expect.Equal(t, "spelled", spellAll(n), commits)
	rows, ok := n.AppendRows(nil)
	g, err := (*numbered.Dictionary)(nil).Extend(string(n.Dictionary().Definitions()))
	expect.Equal(t, "errors", []any{ok, err, read.ReadRows(g, n.Len(), rows, n.Texts())}, []any{true, nil, nil})
	expect.Equal(t, "read", spellAll(read), commits)
}

const someUUID = "0a77c38a-795c-4461-a8a6-552c81857785"

// usualCommits can all be applied, from the first commit on.
func usualCommits() (commits []textCommit) {
	slot := func(hour schema.Minute, choice int) schema.Slot {
		return schema.Slot{Resource: "A", Window: schema.Window{Start: 60 * hour, End: 60*hour + 50}, Choice: choice}
	}
	order := schema.Effect{Kind: schema.Order, Parts: 1, Lines: []schema.Line{{ID: schema.LineID(1, 3), Epoch: 2}, {ID: 8, Epoch: 1}}}
	notice := schema.Effect{Kind: schema.PutNotice, Notice: schema.Notice{Booking: "w:2", Kind: schema.Moved, Answers: []schema.Answer{{Own: true, Slots: []schema.Slot{slot(9, 0)}}, {Position: schema.Position{Stream: 7, Seq: 3}, Stands: true}}}}
	noted := book(slot(2, 1), slot(3, 30))
	noted.Crew, noted.Incident, noted.Note = "Engine 4", "Ridge", "by the gate"
	for i, c := range [][2]string{
		{"w:0", resultOf(put("A"))}, {"w:1", resultOf(put("A"), order)}, {"w:2", resultOf(book(slot(1, 0)))}, {someUUID, resultOf(noted)},
		{"v:99999999999", (&schema.Result{By: "ana", At: 77, Given: schema.Credentials{Issued: 5}, Effects: []schema.Effect{edit("w:2", slot(4, 0)), order, notice}}).Encode()},
		{"plain", resultOf(edit(someUUID))}, {"w:3", resultOf(edit("w:2"))}, {"", (&schema.Result{Outcome: schema.Declined}).Encode()},
		{"w:4", resultOf(schema.Effect{Kind: schema.MakeBooking, Slots: []schema.Slot{slot(5, 0)}})}, {"w:2", (&schema.Result{Outcome: schema.Duplicate}).Encode()},
		{"w:5", resultOf(schema.Effect{Kind: schema.PutBooking, Booking: "w:2", Status: schema.StatusCancelled, Version: "w:3"}, notice)},
	} {
		commits = append(commits, textCommit{schema.Position{Stream: uint64(1 + i%2), Seq: uint64(1 + i/2)}, c[0], c[1]})
	}
	return commits
}

func FuzzNumbersSpellOutToTheirTexts(f *testing.F) {
	for _, c := range usualCommits() {
		f.Add(c.id, c.result)
	}
	long := strings.Repeat("x", 300)
	f.Add(long+":1", resultOf(book(schema.Slot{Resource: "A", Window: schema.Window{Start: 1, End: 2}, Choice: 0})))
	f.Add("w:01", resultOf(edit(long+":1", schema.Slot{Resource: long, Window: schema.Window{Start: 0, End: schema.MinuteMax}, Choice: 0})))
	f.Fuzz(func(t *testing.T, id, result string) {
		throughRows(t, new(numbered.Numberer), append(usualCommits(), textCommit{schema.Position{Stream: 9, Seq: 9}, id, result}))
	})
}

func TestPiecesOfEveryLengthAreSpelled(t *testing.T) {
	var commits []textCommit
	add := func(id string, e schema.Effect) {
		commits = append(commits, textCommit{schema.Position{Stream: 1, Seq: uint64(1 + len(commits))}, id, resultOf(e)})
	}
	for size := range numbered.TermBytesMax + 2 {
		name, start := strings.Repeat("n", size), schema.Minute(1)<<(size/2%32)-schema.Minute(size%2)
		e := book(schema.Slot{Resource: name + "r", Window: schema.Window{Start: start, End: start + 1<<(size%29)}, Choice: 0})
		e.Crew, e.Incident = name, name[size/2:]
		add(name+":7", e)
	}
	for power := 1; power <= 99_999_999_999; power *= 10 {
		for _, counter := range []int{power - 1, power, 98765432109 / power} {
			add(fmt.Sprint("w:", counter), edit(fmt.Sprint("v:", counter)))
		}
	}
	throughRows(t, new(numbered.Numberer), commits)
	n := numberAll(t, new(numbered.Numberer), commits[:1])
	for half := range uint64(10_000) {
		expect.Equal(t, "id", string(n.Dictionary().AppendCounted(nil, 0, half*10_001)), fmt.Sprint(":", half*10_001))
	}
}

// No seal covers the numbers. So whatever a neighbour sends must do just what the texts that it spells out to would.
func FuzzNumbersMeanWhatTheySpell(f *testing.F) {
	first, rest := usualCommits()[0], usualCommits()[1:]
	for count := range len(rest) {
		n := numberAll(f, new(numbered.Numberer), rest[:count+1])
		rows, _ := n.AppendRows(nil)
		f.Add(string(n.Dictionary().Definitions()), uint8(n.Len()), rows, n.Texts())
	}
	portray := func(s *Tables) (all []string) {
		s.settleOrder(schema.Target{Table: schema.ResourceTable, ID: "A"})
		for k := range ids.Key(s.names.ids.Count()) {
			var e ledger.Entry
			if s.ledger.Load(k, &e); e != (ledger.Entry{}) {
				all = append(all, fmt.Sprint(s.appendRecord(nil, k), s.History(s.names.ids.ID(k))))
			}
		}
		slices.Sort(all)
		changes := s.Changes(Filter{Window: schema.Window{End: schema.MinuteMax}}, 300, paging.Cursor{}, 99)
		return append(all, fmt.Sprint(s.Sum(), s.Resources("", 99), s.clients, changes.Changes, len(s.shortages.Latest()) > 0))
	}
	f.Fuzz(func(t *testing.T, definitions string, count uint8, rows, texts []byte) {
		var n numbered.Commits
		if g, err := (*numbered.Dictionary)(nil).Extend(definitions); err != nil || n.ReadRows(g, int(count), rows, texts) != nil {
			return
		}
		short, long := New(), New()
		for _, s := range []*Tables{short, long} {
			expect.Equal(t, "error", s.Apply(1, 1, 1, first.id, first.result), nil)
		}
		applied, failure := short.ApplyNumbered(2, &n)
		for i, c := range spellAll(&n) {
			if err := long.applyText(uint64(2+i), c.Position, c.id, c.result); i == applied || err != nil {
				expect.Equal(t, "failure", fmt.Sprint(applied, failure), fmt.Sprint(i, err))
				break
			}
			long.head++
		}
		expect.Equal(t, "state", portray(short), portray(long))
	})
}

func TestAFullDictionaryGivesWayToANewEdition(t *testing.T) {
	for _, name := range []string{"c", strings.Repeat("c", 200)} { // it runs out of numbers, or of bytes
		var nr numbered.Numberer
		tables, editions := New(), map[*numbered.Edition]bool{}
		for first := 0; len(editions) < 2; first += 1000 {
			var commits []textCommit
			for i := first; i < first+1000; i++ {
				refused := schema.Effect{Kind: schema.PutBooking, Status: schema.StatusRefused, Changed: true, Crew: fmt.Sprint("crew ", i/3)}
				commits = append(commits, textCommit{schema.Position{Stream: 1, Seq: uint64(1 + i)}, fmt.Sprint(name, i, ":1"), resultOf(refused)})
			}
			throughRows(t, &nr, commits)
			n := numberAll(t, &nr, commits)
			_, err := tables.ApplyNumbered(uint64(1+first), n)
			row, _ := tables.Row(commits[999].id)
			expect.Equal(t, "error and crew", []any{err, row.Crew}, []any{nil, fmt.Sprint("crew ", (first+999)/3)})
			editions[n.Dictionary().Edition()] = true
		}
	}
}

package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"emberline/internal/bayou"
)

// Ask asks a voter for the receipts of some streams, for as long as the sender is far behind.
// Each name is the last write whose result the sender has. Its Seq may be zero.
type Ask struct{ Names []bayou.Name }

// Receipts are entries of the log that go ahead of their turn, under a voter's signature. They are
// no more than fit into a block, in the order of their commits.
type Receipts struct {
	List      []bayou.Receipt
	Sealer    [8]byte
	Signature bayou.Signature

	// Packed is what PackReceipts makes of the rest. Whoever receives the message has it.
	Packed []byte
}

// Statement returns what the signature covers. No block's or beacon's statement has its length.
func (m Receipts) Statement() []byte {
	hash := sha256.New()
	row := make([]byte, 0, 256)
	for _, r := range m.List {
		row = appendName(binary.AppendUvarint(row[:0], uint64(r.Commit)), r.Name)
		row = appendText(appendText(row, r.ID), r.Result)
		hash.Write(row)
	}
	return hash.Sum([]byte("receipts of commits"))
}

// Last returns the highest commit among them.
func (m Receipts) Last() bayou.CSN { return m.List[len(m.List)-1].Commit }

// Receipts are coded as their commit numbers and then as a block, which borrows the seal's place
// for the signature. The numbers mostly come in runs:
//
//	commits = count of runs, (commits passed over, length)...

func (m Receipts) asBlock() bayou.Block {
	b := bayou.Block{First: 1, Seal: bayou.Seal{Sealer: m.Sealer, Signature: m.Signature}, Entries: make([]bayou.Entry, len(m.List))}
	for i, r := range m.List {
		b.Entries[i] = r.Entry
	}
	return b
}

func appendCommitRuns(b []byte, list []bayou.Receipt) []byte {
	var runs []uint64
	var last bayou.CSN
	for _, r := range list {
		if len(runs) == 0 || r.Commit != last+1 {
			runs = append(runs, uint64(r.Commit-last-1), 0)
		}
		runs[len(runs)-1]++
		last = r.Commit
	}
	b = binary.AppendUvarint(b, uint64(len(runs)/2))
	for _, n := range runs {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

var errReceipts = errors.New("the commit numbers don't fit the receipts")

func cutCommitRuns(data []byte) (list []bayou.Receipt, rest []byte, err error) {
	number := func(most uint64) uint64 {
		v, n := binary.Uvarint(data)
		if n <= 0 || v > most {
			err = errReceipts
			return 0
		}
		data = data[n:]
		return v
	}
	var last uint64
	for range number(bayou.BlockEntriesMax) {
		last += number(csnMax - min(last, csnMax))
		for range number(uint64(bayou.BlockEntriesMax - len(list))) {
			last++
			list = append(list, bayou.Receipt{Commit: bayou.CSN(last)})
		}
	}
	return list, data, err
}

func receiptsOf(list []bayou.Receipt, b bayou.Block) (Receipts, error) {
	if len(list) == 0 || len(list) != len(b.Entries) {
		return Receipts{}, errReceipts
	}
	for i := range list {
		list[i].Entry = b.Entries[i]
	}
	return Receipts{List: list, Sealer: b.Seal.Sealer, Signature: b.Seal.Signature, Packed: b.Packed}, nil
}

// PackReceipts encodes m for a disk or a near link, whatever m.Packed holds.
func PackReceipts(m Receipts) []byte {
	return append(appendCommitRuns(nil, m.List), PackBlock(m.asBlock())...)
}

// UnpackReceipts is the inverse of PackReceipts.
func UnpackReceipts(packed []byte) (Receipts, error) {
	list, rest, err := cutCommitRuns(packed)
	if err != nil {
		return Receipts{}, err
	}
	b, err := UnpackBlock(rest)
	if err != nil {
		return Receipts{}, err
	}
	b.Packed = packed
	return receiptsOf(list, b)
}

// sentAhead is the receipts that have crossed a far link, until the commits catch up with them. Both
// ends keep it in step, and a block then leaves those entries out. So receipts cost next to no bytes.
type sentAhead struct {
	commits []bayou.CSN
	entries []bayou.Entry // at the receiver only
}

// add keeps the receipts that follow those which it has.
func (a *sentAhead) add(list []bayou.Receipt, withEntries bool) {
	for _, r := range list {
		if n := len(a.commits); n == 0 || r.Commit > a.commits[n-1] {
			if a.commits = append(a.commits, r.Commit); withEntries {
				a.entries = append(a.entries, r.Entry)
			}
		}
	}
}

// before counts the receipts of commits below c.
func (a *sentAhead) before(c bayou.CSN) int {
	n, _ := slices.BinarySearch(a.commits, c)
	return n
}

func (a *sentAhead) dropUpTo(c bayou.CSN) {
	if n := a.before(c + 1); n == len(a.commits) {
		*a = sentAhead{}
	} else {
		a.commits, a.entries = a.commits[n:], a.entries[min(n, len(a.entries)):]
	}
}

// leaveOut returns the entries of a block that have not gone ahead.
func (a *sentAhead) leaveOut(b bayou.Block) []bayou.Entry {
	sent := a.commits[a.before(b.First):a.before(b.Last()+1)]
	if len(sent) == 0 {
		return b.Entries
	}
	rest := make([]bayou.Entry, 0, len(b.Entries)-len(sent))
	for i, e := range b.Entries {
		if len(sent) > 0 && sent[0] == b.First+bayou.CSN(i) {
			sent = sent[1:]
		} else {
			rest = append(rest, e)
		}
	}
	return rest
}

// putBack is the inverse of leaveOut, given how many entries that left out.
func (a *sentAhead) putBack(first bayou.CSN, rest []bayou.Entry, leftOut int) ([]bayou.Entry, error) {
	if leftOut == 0 {
		return rest, nil
	}
	entries, next := make([]bayou.Entry, len(rest)+leftOut), a.before(first)
	for i := range entries {
		switch {
		case next < len(a.commits) && a.commits[next] == first+bayou.CSN(i):
			entries[i], next = a.entries[next], next+1
		case len(rest) == 0:
			return nil, errReceipts
		default:
			entries[i], rest = rest[0], rest[1:]
		}
	}
	if len(rest) > 0 {
		return nil, errReceipts
	}
	return entries, nil
}

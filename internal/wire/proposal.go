package wire

import (
	"encoding/binary"
	"errors"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/release"
	"emberline/internal/wire/column"
)

// A proposal is a block with its requests, as the commit group's log has it. It is either what
// AppendWithRequests makes, which never starts with a zero, or columns with a model of their own:
//
//	0, first, digest, seal, size of the writes, writes, entries

// ProposalAsColumns takes under a third of the bytes of AppendWithRequests, and several times as long. It
// reads its work back, since an entry that no voter could apply would stop them all. It returns nil if that fails.
func ProposalAsColumns(b bayou.Block) []byte {
	writes, ws := make([]bayou.Write, len(b.Entries)), make([]*bayou.Write, len(b.Entries))
	for i, e := range b.Entries {
		writes[i], ws[i] = bayou.Write{Name: e.Name, ID: e.ID, Body: b.Requests[i].Body}, &writes[i]
	}
	coder := column.Encoder{Link: release.LinkStored, Requests: ownRequests()}
	coded, ok := coder.AppendWrites(nil, ws)
	if !ok {
		return nil
	}
	data := b.Seal.Append(append(binary.AppendUvarint([]byte{0}, uint64(b.First)), b.Digest[:]...))
	data = append(binary.AppendUvarint(data, uint64(len(coded))), coded...)
	if data, ok = coder.AppendEntries(data, b.Entries); !ok {
		return nil
	}
	back, err := UnpackProposal(data)
	sameBody := func(a, b bayou.Request) bool { return a.Body == b.Body }
	if err != nil || !slices.Equal(back.Entries, b.Entries) || !slices.EqualFunc(back.Requests, b.Requests, sameBody) {
		return nil
	}
	return data
}

// ownRequests let a coder code results against the writes that it has just coded itself.
func ownRequests() column.Requests {
	both := new(column.Crossed)
	return column.Requests{Sent: both, Received: both}
}

// IsColumns tells the two forms of a proposal apart.
func IsColumns(proposal []byte) bool { return len(proposal) > 0 && proposal[0] == 0 }

// UnpackProposal reads either form.
func UnpackProposal(data []byte) (b bayou.Block, err error) {
	if !IsColumns(data) {
		return UnpackWithRequests(data)
	}
	r := rowReader{rest: string(data[1:])}
	b.First = bayou.CSN(r.uvarint())
	copy(b.Digest[:], r.take(uint64(len(b.Digest))))
	b.Seal = bayou.DecodeSeal(r.take(bayou.SealSize))
	coded := r.text()
	if r.err != nil {
		return bayou.Block{}, r.err
	}
	coder := column.Decoder{Requests: ownRequests()}
	writes, err := coder.Writes([]byte(coded))
	if err == nil {
		b.Entries, err = coder.Entries(data[len(data)-len(r.rest):], new(bayou.Loan))
	}
	if err != nil {
		return bayou.Block{}, err
	} else if len(writes) != len(b.Entries) {
		return bayou.Block{}, errors.New("a proposal needs one request for each entry")
	}
	b.Requests = make([]bayou.Request, len(writes))
	for i, w := range writes {
		b.Requests[i].Body = w.Body
	}
	return b, checkBounds(b)
}

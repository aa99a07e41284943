package wire

import (
	"slices"
	"testing"

	"emberline/internal/bayou"
)

func someProposal(n int) bayou.Block {
	b := someBlock(4000, n)
	for _, w := range someWrites(n) {
		b.Requests = append(b.Requests, bayou.Request{Body: w.Body})
	}
	return b
}

func TestAProposalReadsTheSameInEitherForm(t *testing.T) {
	want := someProposal(200)
	for columns, data := range map[bool][]byte{true: ProposalAsColumns(want), false: AppendWithRequests(nil, want)} {
		got, err := UnpackProposal(data)
		if err != nil || IsColumns(data) != columns || got.First != want.First || got.Digest != want.Digest || got.Seal != want.Seal ||
			!slices.Equal(got.Entries, want.Entries) || !slices.Equal(got.Requests, want.Requests) {
			t.Errorf("columns %v: got %+v, %v", columns, got, err)
		}
	}
}

func FuzzUnpackProposal(f *testing.F) {
	f.Add(ProposalAsColumns(someProposal(20)))
	f.Add(AppendWithRequests(nil, someProposal(2)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if b, err := UnpackProposal(data); err == nil && (len(b.Requests) != len(b.Entries) || checkBounds(b) != nil) {
			t.Errorf("%d requests for commits %d to %d", len(b.Requests), b.First, b.Last())
		}
	})
}

package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/wire"
)

// A stored piece is a count, that many proofs, and then its packed writes. The count is zero
// at a voter, except for hearsay. Proofs are stored whole, so that a start neither hashes nor verifies.
//
//	proof = chain before, hash of the papers, 1 and the signature or else 0
//
// Papers are deleted with the last piece of their stream. They are stored twice, on either side of the
// pieces, since all of an author's writes are useless without them.

const proofBytesMin = len(bayou.Digest{}) + 8 + 1

func packPiece(ws []*bayou.Write) []byte {
	if ws[0].Proof == nil {
		return append([]byte{0}, wire.PackWrites(ws)...)
	}
	b := binary.AppendUvarint(nil, uint64(len(ws)))
	for _, w := range ws {
		b = appendNumbers(append(b, w.Proof.Before[:]...), w.Proof.Papers.ID.Hash)
		if w.EndsRun() {
			b = append(append(b, 1), w.Proof.Signature[:]...)
		} else {
			b = append(b, 0)
		}
	}
	return append(b, wire.PackWrites(ws)...)
}

func unpackPiece(b []byte, papers map[bayou.PapersID]*bayou.Papers) ([]*bayou.Write, error) {
	count, n := binary.Uvarint(b)
	if n <= 0 || count > bayou.BlockEntriesMax {
		return nil, errors.New("a bad count of proofs")
	}
	b = b[n:]
	proofs, hashes := make([]bayou.Proof, count), make([]uint64, count)
	for i := range proofs {
		if len(b) < proofBytesMin {
			return nil, errors.New("a proof is cut short")
		}
		b = b[copy(proofs[i].Before[:], b):]
		hashes[i] = binary.BigEndian.Uint64(b)
		signed := b[8] != 0
		if b = b[9:]; signed {
			b = b[copy(proofs[i].Signature[:], b):]
		}
	}
	ws, err := wire.UnpackWrites(b)
	if err != nil {
		return nil, err
	}
	if len(ws) == 0 || count != 0 && len(ws) != len(proofs) {
		return nil, fmt.Errorf("%d proofs for %d writes", count, len(ws))
	}
	for i := range proofs {
		if proofs[i].Papers = papers[bayou.PapersID{Stream: ws[i].Stream, Hash: hashes[i]}]; proofs[i].Papers == nil {
			return nil, errors.New("a write's papers are missing")
		}
		ws[i].Proof = &proofs[i]
	}
	return ws, nil
}

func papersKey(prefix byte, id bayou.PapersID) string { return key(prefix, uint64(id.Stream), id.Hash) }

func putPapers(prefix byte, p *bayou.Papers) Edit {
	return put(papersKey(prefix, p.ID), []byte(p.Text))
}

func parsePapers(p Pair) (*bayou.Papers, error) {
	var id bayou.PapersID
	err := readNumbers([]byte(p.Key[1:]), (*uint64)(&id.Stream), &id.Hash)
	return &bayou.Papers{ID: id, Text: string(p.Value)}, err
}

func loadPapers(kv KV) (map[bayou.PapersID]*bayou.Papers, error) {
	all := map[bayou.PapersID]*bayou.Papers{}
	for p, err := range scan(kv, key(papersPrefix), key(papersPrefix+1)) {
		if err != nil {
			return nil, err
		}
		papers, err := parsePapers(p)
		if err != nil {
			return nil, err
		}
		all[papers.ID] = papers
	}
	return all, nil
}

// storedPapers are those on disk or on their way there, each with the number of writes that have used it.
type storedPapers map[bayou.Stream]map[bayou.PapersID]int

func (s storedPapers) add(id bayou.PapersID) (uses int) {
	if s[id.Stream] == nil {
		s[id.Stream] = map[bayou.PapersID]int{}
	}
	s[id.Stream][id]++
	return s[id.Stream][id]
}

// addThoseOf adds the papers of some writes, and returns those that are to be written. That is whenever their
// uses have doubled, since copies that are written together may share a sector of the log.
func (s storedPapers) addThoseOf(ws []*bayou.Write) (due []*bayou.Papers) {
	for _, w := range ws {
		if w.Proof == nil {
			continue
		}
		if uses := s.add(w.Proof.Papers.ID); uses&(uses-1) == 0 && !slices.Contains(due, w.Proof.Papers) {
			due = append(due, w.Proof.Papers)
		}
	}
	return due
}

// remove takes a stream's papers out, and returns their keys in no order.
func (s storedPapers) remove(stream bayou.Stream) (keys []string) {
	for id := range s[stream] {
		keys = append(keys, papersKey(papersPrefix, id), papersKey(sparePapersPrefix, id))
	}
	delete(s, stream)
	return keys
}

package store

import (
	"encoding/binary"
	"errors"
	"fmt"

	"emberline/internal/bayou"
	"emberline/internal/wire"
)

// A stored piece is a count, that many proofs, and then its packed writes. The count is zero
// at a voter, except for hearsay. Proofs are stored whole, so that a start neither hashes nor verifies.
//
//	proof = chain before, hash of the papers, 1 and the signature or else 0
//
// Papers are stored once, and deleted with the last piece of their stream.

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

func papersKey(id bayou.PapersID) string { return key(papersPrefix, uint64(id.Stream), id.Hash) }

func loadPapers(kv KV) (map[bayou.PapersID]*bayou.Papers, error) {
	papers := map[bayou.PapersID]*bayou.Papers{}
	for p, err := range scan(kv, key(papersPrefix), key(papersPrefix+1)) {
		var id bayou.PapersID
		if err == nil {
			err = readNumbers([]byte(p.Key[1:]), (*uint64)(&id.Stream), &id.Hash)
		}
		if err != nil {
			return nil, err
		}
		papers[id] = &bayou.Papers{ID: id, Text: string(p.Value)}
	}
	return papers, nil
}

// storedPapers are those on disk or on their way there.
type storedPapers map[bayou.Stream]map[bayou.PapersID]bool

func (s storedPapers) add(id bayou.PapersID) {
	if s[id.Stream] == nil {
		s[id.Stream] = map[bayou.PapersID]bool{}
	}
	s[id.Stream][id] = true
}

// addThoseOf adds the papers of some writes, and returns the new ones.
func (s storedPapers) addThoseOf(ws []*bayou.Write) (fresh []*bayou.Papers) {
	for _, w := range ws {
		if w.Proof != nil && !s[w.Stream][w.Proof.Papers.ID] {
			s.add(w.Proof.Papers.ID)
			fresh = append(fresh, w.Proof.Papers)
		}
	}
	return fresh
}

// remove takes a stream's papers out, and returns their keys in no order.
func (s storedPapers) remove(stream bayou.Stream) (keys []string) {
	for id := range s[stream] {
		keys = append(keys, papersKey(id))
	}
	delete(s, stream)
	return keys
}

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
// at a voter, except for secondhand writes. Proofs are stored whole, so that a start neither hashes nor verifies.
//
//	proof = chain before, hash of the credentials, 1 and the signature or else 0
//
// Credentials are deleted with the last piece of their stream. They are stored twice, on either side of the
// pieces, since all of an author's writes are useless without them.

const proofBytesMin = len(bayou.Digest{}) + 8 + 1

func packPiece(ws []*bayou.Write) []byte {
	if ws[0].Proof == nil {
		return append([]byte{0}, wire.PackWrites(ws)...)
	}
	b := binary.AppendUvarint(nil, uint64(len(ws)))
	for _, w := range ws {
		b = appendNumbers(append(b, w.Proof.Before[:]...), w.Proof.Credentials.ID.Hash)
		if w.EndsRun() {
			b = append(append(b, 1), w.Proof.Signature[:]...)
		} else {
			b = append(b, 0)
		}
	}
	return append(b, wire.PackWrites(ws)...)
}

func unpackPiece(b []byte, credentials map[bayou.CredentialsID]*bayou.Credentials) ([]*bayou.Write, error) {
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
		if proofs[i].Credentials = credentials[bayou.CredentialsID{Stream: ws[i].Stream, Hash: hashes[i]}]; proofs[i].Credentials == nil {
			return nil, errors.New("a write's credentials are missing")
		}
		ws[i].Proof = &proofs[i]
	}
	return ws, nil
}

func credentialsKey(prefix byte, id bayou.CredentialsID) string {
	return key(prefix, uint64(id.Stream), id.Hash)
}

func putCredentials(prefix byte, p *bayou.Credentials) Edit {
	return put(credentialsKey(prefix, p.ID), []byte(p.Text))
}

func parseCredentials(p Pair) (*bayou.Credentials, error) {
	var id bayou.CredentialsID
	err := readNumbers([]byte(p.Key[1:]), (*uint64)(&id.Stream), &id.Hash)
	return &bayou.Credentials{ID: id, Text: string(p.Value)}, err
}

func loadCredentials(kv KV) (map[bayou.CredentialsID]*bayou.Credentials, error) {
	all := map[bayou.CredentialsID]*bayou.Credentials{}
	for p, err := range scan(kv, key(credentialsPrefix), key(credentialsPrefix+1)) {
		if err != nil {
			return nil, err
		}
		credentials, err := parseCredentials(p)
		if err != nil {
			return nil, err
		}
		all[credentials.ID] = credentials
	}
	return all, nil
}

// storedCredentials are those on disk or on their way there, each with the number of writes that have used it.
type storedCredentials map[bayou.Stream]map[bayou.CredentialsID]int

func (s storedCredentials) add(id bayou.CredentialsID) (uses int) {
	if s[id.Stream] == nil {
		s[id.Stream] = map[bayou.CredentialsID]int{}
	}
	s[id.Stream][id]++
	return s[id.Stream][id]
}

// addThoseOf adds the credentials of some writes, and returns those that are to be written. That is whenever their
// uses have doubled, since copies that are written together may share a sector of the log.
func (s storedCredentials) addThoseOf(ws []*bayou.Write) (due []*bayou.Credentials) {
	for _, w := range ws {
		if w.Proof == nil {
			continue
		}
		if uses := s.add(w.Proof.Credentials.ID); uses&(uses-1) == 0 && !slices.Contains(due, w.Proof.Credentials) {
			due = append(due, w.Proof.Credentials)
		}
	}
	return due
}

// remove takes a stream's credentials out, and returns their keys in no order.
func (s storedCredentials) remove(stream bayou.Stream) (keys []string) {
	for id := range s[stream] {
		keys = append(keys, credentialsKey(credentialsPrefix, id), credentialsKey(spareCredentialsPrefix, id))
	}
	delete(s, stream)
	return keys
}

package store

import "emberline/internal/bayou"

// A voter that takes a commit from a camp gets no hash with it, and may come upon that later. Such
// hashes are a few blocks' worth after the loss of a voter, so they lie apart, and all are in memory.

// MendHash buffers a commit's hash, which from now on stands for the one that it was appended with.
func (h *History) MendHash(csn bayou.CSN, hash bayou.BodyHash) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.mended[csn] = hash
	h.extras = append(h.extras, put(key(mendedPrefix, uint64(csn)), hash[:]))
	h.point++
}

func loadMended(kv KV) (map[bayou.CSN]bayou.BodyHash, error) {
	mended := map[bayou.CSN]bayou.BodyHash{}
	for p, err := range scan(kv, key(mendedPrefix), key(mendedPrefix+1)) {
		if err != nil {
			return nil, err
		}
		var csn uint64
		if readNumbers([]byte(p.Key[1:]), &csn) != nil || len(p.Value) != hashSize {
			return nil, corruptf("no hash at key %q", p.Key)
		}
		mended[bayou.CSN(csn)] = bayou.BodyHash(p.Value)
	}
	return mended, nil
}

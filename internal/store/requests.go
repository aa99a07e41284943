package store

import (
	"cmp"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/wire"
)

// The Requests that come with a block are stored as two records, since hashes are kept for
// ever and bodies are not. A replica that is no voter has no hashes, and only some bodies.

// A requestRecord has the requests of consecutive commits. Without any, it stands for a gap.
type requestRecord struct {
	first, last bayou.CSN
	requests    []bayou.Request
	packed      []byte // as they came, if they came packed
}

func (r requestRecord) holds(csn bayou.CSN) bool { return r.first <= csn && csn <= r.last }

func (r requestRecord) at(csn bayou.CSN) bayou.Request {
	if r.requests == nil {
		return bayou.Request{}
	}
	return r.requests[csn-r.first]
}

const hashSize = len(bayou.BodyHash{})

// appendEdits leaves the bodies out if they would all be dropped at once.
func (r requestRecord) appendEdits(edits []Edit, dropped bayou.CSN) []Edit {
	if r.requests[0].Hash != (bayou.BodyHash{}) {
		hashes := make([]byte, 0, hashSize*len(r.requests))
		for i := range r.requests {
			hashes = append(hashes, r.requests[i].Hash[:]...)
		}
		edits = append(edits, put(recordKey(hashesPrefix, r.first, r.last), hashes))
	}
	if r.last > dropped && slices.ContainsFunc(r.requests, func(r bayou.Request) bool { return r.Body != "" }) {
		if r.packed == nil && r.requests[0].Hash == (bayou.BodyHash{}) { // only a voter keeps them for long
			r.packed = wire.PackRequestsLightly(r.requests)
		} else if r.packed == nil {
			r.packed = wire.PackRequests(r.requests)
		}
		edits = append(edits, put(recordKey(bodiesPrefix, r.first, r.last), r.packed))
	}
	return edits
}

// recentRequests holds the latest records, all that are not yet durable, and the last that
// was read from the disk.
type recentRequests struct {
	records []requestRecord
	read    requestRecord
}

func (q *recentRequests) add(b bayou.Block) {
	if b.Requests != nil {
		q.records = append(q.records, requestRecord{b.First, b.Last(), b.Requests, b.PackedRequests})
	}
}

func (q *recentRequests) dropWhile(drop func(last bayou.CSN) bool) {
	for len(q.records) > 0 && drop(q.records[0].last) {
		q.records[0], q.records = requestRecord{}, q.records[1:]
	}
}

func (q *recentRequests) from(csn bayou.CSN) []requestRecord {
	i, _ := slices.BinarySearchFunc(q.records, csn, func(r requestRecord, c bayou.CSN) int { return cmp.Compare(r.last, c) })
	return q.records[i:]
}

func (q *recentRequests) after(csn bayou.CSN) []requestRecord { return slices.Clone(q.from(csn + 1)) }

func (q *recentRequests) find(csn bayou.CSN) (requestRecord, bool) {
	if records := q.from(csn); len(records) > 0 && records[0].holds(csn) {
		return records[0], true
	}
	return q.read, q.read.holds(csn)
}

// Request returns what is kept of a committed write's body, which may be nothing.
func (h *History) Request(csn bayou.CSN) (bayou.Request, error) {
	h.mu.Lock()
	r, inMemory := h.requests.find(csn)
	durable, now := h.durable.last, h.now
	hash, mended := h.mended[csn]
	h.mu.Unlock()
	if !inMemory {
		if csn > durable {
			return bayou.Request{}, nil
		}
		var err error
		if r, err = loadRequests(h.kv, csn, durable); err != nil {
			return bayou.Request{}, asDamage(err)
		}
		h.mu.Lock()
		h.requests.read, now = r, h.now // truncation may have moved on during the read
		h.mu.Unlock()
	}
	request := r.at(csn)
	if mended {
		request.Hash = hash
	}
	if csn <= now.hashed && request.Hash == (bayou.BodyHash{}) || csn > now.truncated && request.Body == "" {
		return bayou.Request{}, asDamage(corruptf("the request of commit %d is missing", csn))
	}
	if csn <= now.dropped {
		request.Body = ""
	}
	return request, nil
}

// Hash returns the hash of a committed write's body. Only a voter has those.
func (h *History) Hash(csn bayou.CSN) (bayou.BodyHash, error) {
	h.mu.Lock()
	r, inMemory := h.requests.find(csn)
	hash, mended := h.mended[csn]
	h.mu.Unlock()
	if mended {
		return hash, nil
	}
	if inMemory && r.requests != nil {
		return r.at(csn).Hash, nil
	}
	hashes, err := fetch(h.kv, hashesPrefix, csn)
	if err != nil {
		return bayou.BodyHash{}, asDamage(err)
	}
	hash, err = hashIn(hashes, csn)
	return hash, asDamage(err)
}

func hashIn(hashes record, csn bayou.CSN) (bayou.BodyHash, error) {
	if len(hashes.packed) != hashSize*int(hashes.last-hashes.first+1) {
		return bayou.BodyHash{}, corruptf("commits %d to %d have %d bytes of hashes", hashes.first, hashes.last, len(hashes.packed))
	}
	return bayou.BodyHash(hashes.packed[hashSize*int(csn-hashes.first):]), nil
}

// loadRequests returns the record that holds csn, or else the gap from there on.
func loadRequests(kv KV, csn, durable bayou.CSN) (requestRecord, error) {
	r := requestRecord{first: csn, last: durable}
	bodies, err := seekRecord(kv, bodiesPrefix, csn)
	switch {
	case err != nil:
		return r, err
	case bodies.holds(csn):
		r.first, r.last = bodies.first, bodies.last
		if r.requests, err = wire.UnpackRequests(bodies.packed); err != nil || len(r.requests) != int(r.last-r.first+1) {
			return r, corruptf("the bodies of commits %d to %d can't be read: %v", r.first, r.last, err)
		}
	case bodies.first > csn:
		r.last = bodies.first - 1
	}
	hashes, err := seekRecord(kv, hashesPrefix, csn)
	if err != nil || !hashes.holds(csn) {
		return r, err
	}
	if r.first != hashes.first || r.last != hashes.last || r.requests == nil {
		r = requestRecord{first: hashes.first, last: hashes.last, requests: make([]bayou.Request, hashes.last-hashes.first+1)}
	}
	for i := range r.requests {
		if r.requests[i].Hash, err = hashIn(hashes, r.first+bayou.CSN(i)); err != nil {
			return r, err
		}
	}
	return r, nil
}

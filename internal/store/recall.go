package store

import (
	"slices"
	"strings"

	"emberline/internal/bayou"
)

// To read one entry is to decode its whole segment. Whoever will want many that lie far apart,
// and under a lock, recalls them first.

// A recalled commit stays in memory for as long as anybody wants it.
type recalled struct {
	entry   bayou.Entry
	request bayou.Request
	wanted  int
}

// Commit returns one entry, and what is kept of its body.
func (h *History) Commit(csn bayou.CSN) (bayou.Entry, bayou.Request, error) {
	h.mu.Lock()
	r, ok := h.recalled[csn]
	h.mu.Unlock()
	if ok {
		return r.entry, r.request, nil
	}
	if 0 < csn && csn <= h.bases.floor.Commit {
		e, err := h.bases.entry(csn)
		return e, bayou.Request{}, err
	}
	b, err := h.Read(csn)
	if err != nil {
		return bayou.Entry{}, bayou.Request{}, err
	}
	request, err := h.Request(csn)
	return b.Entries[csn-b.First], request, err
}

// Recall reads commits, each segment once, and keeps them for Commit until forget is called. It
// stops at an error, which Commit will meet again.
func (h *History) Recall(commits []bayou.CSN) (forget func()) {
	var kept []bayou.CSN
	for _, csn := range slices.Sorted(slices.Values(commits)) {
		e, request, err := h.Commit(csn)
		if err != nil {
			break
		}
		e.ID, e.Result, request.Body = strings.Clone(e.ID), strings.Clone(e.Result), strings.Clone(request.Body) // or they keep their block alive
		kept = append(kept, csn)
		h.mu.Lock()
		h.recalled[csn] = recalled{e, request, h.recalled[csn].wanted + 1}
		h.mu.Unlock()
	}
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		for _, csn := range kept {
			if r := h.recalled[csn]; r.wanted > 1 {
				h.recalled[csn] = recalled{r.entry, r.request, r.wanted - 1}
			} else {
				delete(h.recalled, csn)
			}
		}
	}
}

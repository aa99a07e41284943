package store

import (
	"slices"
	"strings"

	"emberline/internal/bayou"
)

// To read one entry is to decode its whole unit, which takes milliseconds. Whoever will want
// many that lie far apart, and under a lock, recalls them first.

// A recalled entry stays in memory for as long as anybody wants it.
type recalled struct {
	bayou.Entry
	wanted int
}

// Entry returns one commit, with its body if that is still served.
func (h *History) Entry(csn bayou.CSN) (bayou.Entry, error) {
	h.mu.Lock()
	r, ok := h.recalled[csn]
	h.mu.Unlock()
	if ok {
		return r.Entry, nil
	}
	b, err := h.Read(csn, true)
	if err != nil {
		return bayou.Entry{}, err
	}
	return b.Entries[csn-b.First], nil
}

// Recall reads commits, each unit once, and keeps them for Entry until forget is called. It
// stops at an error, which Entry will meet again.
func (h *History) Recall(commits []bayou.CSN) (forget func()) {
	var kept []bayou.CSN
	for _, csn := range slices.Sorted(slices.Values(commits)) {
		e, err := h.Entry(csn)
		if err != nil {
			break
		}
		e.ID, e.Body, e.Verdict = strings.Clone(e.ID), strings.Clone(e.Body), strings.Clone(e.Verdict) // or they keep their block alive
		kept = append(kept, csn)
		h.mu.Lock()
		h.recalled[csn] = recalled{e, h.recalled[csn].wanted + 1}
		h.mu.Unlock()
	}
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		for _, csn := range kept {
			if r := h.recalled[csn]; r.wanted > 1 {
				h.recalled[csn] = recalled{r.Entry, r.wanted - 1}
			} else {
				delete(h.recalled, csn)
			}
		}
	}
}

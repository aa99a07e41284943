// Package changes decides what a crew must be told. It compares a set of answers with what stands.
//
// Each copy of a crew's book or edit records the answer that it was given, and so does each mark that the crew
// acknowledges. An answer is named by its copy. A successful edit and a mark replace the answers that were open in
// the view which gave them. An answer is open until another replaces it, and a booking is listed while an open one
//
//  1. says "unknown", or other slots than the booking has;
//  2. differs from its request's result, which the crew may have waited for;
//  3. belongs to an edit that has more than one answer; or
//  4. has replaced others, and was given to a token or a replica that has since been revoked.
//
// Nothing goes untold. Take the last answer that the crew heard. If it is open, 1 and 2 apply. Otherwise its
// replacements lead to an open answer that was given later, and so was never heard. That request was heard
// through another copy, so 3 applies. The order in which the copies commit plays no part.
//
// The last three conditions are known when a write commits, and set Answer.Doubtful for good. Answer.Differs is the test.
package changes

import (
	"encoding/binary"
	"slices"

	"emberline/internal/schema"
)

// A Scope names the answers about one booking that some view had.
type Scope struct {
	Through uint64            // all that were recorded up to this commit
	Named   []schema.Position // and these
}

// ScopeOf returns the scope of some open answers, in a view whose log ends at head. It leaves out those of one stream.
// Its Through is the lowest that will do, so that it stays the same while the answers do.
func ScopeOf(open []schema.Answer, head, exceptStream uint64) (s Scope) {
	for i := range open {
		switch a := &open[i]; {
		case a.Stream == exceptStream && exceptStream != 0:
		case a.Commit != 0 && a.Commit <= head:
			s.Through = max(s.Through, a.Commit)
		default:
			s.Named = append(s.Named, a.Position)
		}
	}
	return s
}

// Has reports whether an answer is in the scope.
func (s *Scope) Has(a *schema.Answer) bool {
	return a.Commit != 0 && a.Commit <= s.Through || slices.Contains(s.Named, a.Position)
}

// Add names one more answer, if there is room.
func (s *Scope) Add(name schema.Position) {
	if len(s.Named) < schema.AnswersMax && !slices.Contains(s.Named, name) {
		s.Named = append(s.Named, name)
	}
}

// IsZero reports whether the scope names nothing.
func (s *Scope) IsZero() bool { return s.Through == 0 && len(s.Named) == 0 }

// Append appends the row of s.
func (s *Scope) Append(b []byte) []byte {
	return schema.AppendPositions(binary.AppendUvarint(b, s.Through), s.Named)
}

// ReadScope reads what Scope.Append wrote.
func ReadScope(in *schema.RowReader) Scope {
	return Scope{in.Uint64(), in.Positions(nil, schema.AnswersMax)}
}

// A Word is an answer as a write brings it.
type Word struct {
	schema.Answer
	Replaces Scope
	// ReplacesEarlier adds the answers that came before it in its stream. An edit's view has all of those, so they need no names.
	ReplacesEarlier bool
	// ReplacesBook adds the answer to the book, if it has only one. It is for a write of an earlier release, which names none.
	ReplacesBook bool
	// SparesLabels is for an edit that leaves the booking standing. Its answer shows no labels, so the news of those stays open.
	SparesLabels bool
	// Repeats is set if the write is a later copy of an edit.
	Repeats bool
	// Steps has the other Requests under which an earlier copy of its plan may have answered.
	Steps []uint32
}

// IsOfLabels reports whether an answer stands for labels that its owner has not been shown.
func IsOfLabels(a schema.Answer) bool { return a.Says == schema.SaysRelabelled }

func (w *Word) replaces(a *schema.Answer) bool {
	if w.SparesLabels && IsOfLabels(*a) || w.Aside && !a.Aside {
		return false
	}
	return w.Replaces.Has(a) || w.ReplacesEarlier && a.Stream == w.Stream && a.Seq < w.Seq || w.ReplacesBook && a.OfBook
}

func answersToBook(n *schema.Notice) (count int) {
	for i := range n.Answers {
		if n.Answers[i].OfBook {
			count++
		}
	}
	return count
}

// A Log says how far each stream has come before the write at hand.
type Log interface{ Passed(stream uint64) uint64 }

// Record adds a word to a notice, for the write at some position. That is the word's own, unless the write shares another copy's answer.
func Record(n *schema.Notice, w Word, at schema.Position, log Log) {
	toCome := func(p schema.Position) bool { return p.Seq > log.Passed(p.Stream) }
	w.ReplacesBook = w.ReplacesBook && answersToBook(n) == 1
	n.Answers = slices.DeleteFunc(n.Answers, func(a schema.Answer) bool {
		replaced := a.Position != w.Position && w.replaces(&a)
		if replaced && w.Doubtful { // the crew may have heard that it failed
			w.Until = max(w.Until, a.Until, schema.EndOf(a.Slots))
		}
		return replaced
	})
	if w.Repeats {
		w.Repeat()
		for i := range n.Answers {
			if a := &n.Answers[i]; (a.Request == w.Request || slices.Contains(w.Steps, a.Request)) && a.Position != w.Position && (a.Aside || !w.Aside) {
				a.Repeat()
			}
		}
	}

	// Answers that replace each other can only be a thief's guess, and must not leave none open.
	// A later edit that has come ahead knew the answer to its author's relabel, but not that it would come out otherwise.
	if !slices.Contains(n.Awaited, w.Position) || len(n.Answers) == 0 || IsOfLabels(w.Answer) && w.Request != 0 {
		w.Own = w.Position == at
		n.Answers = append(n.Answers, w.Answer)
	} else if last, end := &n.Answers[len(n.Answers)-1], schema.EndOf(w.Slots); end > schema.EndOf(last.Slots) {
		last.Until = max(last.Until, end) // the crew goes by it after all, if a thief has replaced it
	}
	n.Awaited = slices.DeleteFunc(n.Awaited, func(p schema.Position) bool { return p == at || !toCome(p) })
	for _, p := range append(slices.Clip(w.Replaces.Named), w.Position) {
		if p != at && toCome(p) && !slices.Contains(n.Awaited, p) {
			n.Awaited = append(n.Awaited, p)
		}
	}
	n.Condense()
}

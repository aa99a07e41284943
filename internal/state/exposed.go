package state

// This file gives the coder of far links the parts of a result that no rule needs to see.

// These are the attributes of a result whose values seldom repeat.
const (
	TagBooking = tagBooking // an id
	TagPlaces  = tagPlaces  // a point for each first choice of the result's want that names a unit
)

// A KeptWord is what a RequestRow remembers of a Word. Its CLIENT and its line are hashes.
type KeptWord struct {
	Parts          Parts
	Client, Line   uint32
	Counter, Epoch uint64
	Until          Minute
}

// KeptWordsMax is the most that a row has.
const KeptWordsMax = wordsMax

// KeptWords appends the words of the row.
func (q *RequestRow) KeptWords(words []KeptWord) []KeptWord {
	for _, w := range q.words {
		words = append(words, KeptWord{w.parts, w.client, w.line, w.counter, w.epoch, w.until})
	}
	return words
}

// SetKeptWords is the inverse of KeptWords.
func (q *RequestRow) SetKeptWords(words []KeptWord) {
	q.words = make([]lastWord, len(words))
	for i, w := range words {
		q.words[i] = lastWord{latest{w.Parts, w.Client, w.Line, w.Counter, w.Epoch}, w.Until}
	}
}

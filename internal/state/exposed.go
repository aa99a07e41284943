package state

import "encoding/binary"

// This file gives the coder of far links the parts of a result that no rule needs to see.

// These are the attributes of a result whose values seldom repeat.
const (
	TagBooking = tagBooking // an id
	TagPlaces  = tagPlaces  // a point for each first choice of the result's want that names a unit
	TagSighted = tagSighted // a time
)

// These flags say which fields a result, a booking's row, a notice and an answer have.
const (
	ResultTimed, ResultGiven                            = resultTimed, resultGiven
	RowRare, RowNumbered                                = rowRare, rowNumbered
	NoticeGivesUp                                       = noticeGivesUp
	AnswerOwn, AnswerStands, AnswerRequest, AnswerUntil = answerOwn, answerStands, answerRequest, answerUntil
)

// AppendWord is a quick binary.AppendUvarint, which may write beyond what it returns.
func AppendWord(b []byte, word uint32) []byte { return appendWord(b, word) }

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

// KeptWords reads those of a request's row, into the memory of words.
func (in *RowReader) KeptWords(words []KeptWord) []KeptWord {
	words = resize(words, in.Count(wordsMax))
	for i := range words {
		l := in.latest()
		words[i] = KeptWord{l.parts, l.client, l.line, l.counter, l.epoch, Minute(in.Uint32())}
	}
	return words
}

// AppendKeptWords is the inverse of RowReader.KeptWords.
func AppendKeptWords(b []byte, words []KeptWord) []byte {
	b = append(b, byte(len(words)))
	for _, w := range words {
		b = binary.AppendUvarint((&latest{w.Parts, w.Client, w.Line, w.Counter, w.Epoch}).append(b), uint64(w.Until))
	}
	return b
}

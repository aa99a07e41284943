package column

import (
	"math"
	"slices"
	"strings"

	"emberline/internal/booking"
	"emberline/internal/schema"
)

// This file codes the row of a request, from link version 4 on. Results have one for the time that an amend has lost, and for a book that its cancel has overtaken.

// cutPlaces returns the shortage of a request's row as a PutShortage would have it, and its places. It reports false for an unusual row.
func cutPlaces(q *schema.RequestRow) (w schema.Shortage, places string, ok bool) {
	if slices.ContainsFunc(q.Asked, func(s schema.Slot) bool { return s.Resource == "" }) {
		return w, "", false
	}
	var short schema.Shortage
	booking.SetNeeds(&short, booking.NeedsOf(&q.Shortage))
	places, ok = strings.CutPrefix(q.Searches, short.Searches)
	w = q.Shortage
	w.Searches = short.Searches
	return w, places, ok && q.MovedTo == nil && len(q.Others) == 0 && shortageHasColumns(&w) && (places == "" || arePlaces(places, &w))
}

func (m *entryModel) requestRow(e *schema.Effect, h shortageHead, id string, from *sender) {
	var places string
	if m.decoding {
		e.RequestRow = new(schema.RequestRow)
	} else {
		e.RequestRow.Shortage, places, _ = cutPlaces(e.RequestRow)
	}
	q := e.RequestRow
	q.Number = m.reference(q.Number, from)
	if m.flag(colRequestRow, q.Owner == m.result.By) {
		q.Owner = m.repeat(m.result.By)
	} else {
		q.Owner = m.person(true, q.Owner)
	}
	q.Crew, q.Incident = m.labelsBesideRow(colRequestRow.by(1), from, q.Crew, q.Incident)
	m.keptWords(q, from)
	if m.want(&q.Shortage, h, id, from); len(q.Asked) > 0 && m.flag(colRequestRow.by(2), places != "") {
		m.scratch = m.wantedPlaces(append(m.scratch[:0], q.Searches...), places, &q.Shortage)
		q.Searches = string(m.scratch)
	}
}

// A speaker is the part of a word that its neighbours in a row mostly share.
type speaker struct {
	client uint32
	parts  schema.Parts
	until  schema.Minute
}

type (
	wordLine     = term[uint32, wordLineMemo]
	wordLineMemo struct {
		epoch uint64
		next  *term[uint32, wordLineMemo] // that has followed it last
	}
)

func spellHash(m *model, hash uint32) uint32 { return uint32(m.bits(uint64(hash), 32)) }

func spellSpeaker(m *model, s speaker) speaker {
	return speaker{spellHash(m, s.client), small(m, s.parts, math.MaxUint8), schema.Minute(m.number(m.rare(), uint64(s.until)))}
}

// keptWords codes what a row remembers of some writes. That is mostly one of the same sender, with a word for each of its lines.
func (m *entryModel) keptWords(q *schema.RequestRow, from *sender) {
	words := append(m.spoken[:0], q.Words...)
	words = resize(words, m.count(colKeptWord.by(1), len(words), schema.KeptWordsMax))
	m.expand(len(words))
	memo := &from.memo
	counter, next, rise := from.key.client.memo.counter, &memo.firstLine, uint64(0)
	for i := range words {
		w, later := &words[i], min(i, 1)
		memo.speaker = m.speakers.code(m.model, colKeptWord.by(2+later), speaker{w.Client, w.Parts, w.Until}, memo.speaker, spellSpeaker)
		if w.Client, w.Parts, w.Until = memo.speaker.key.client, memo.speaker.key.parts, memo.speaker.key.until; w.Client == 0 {
			counter = 0
		}
		counter = m.near(colKeptWord.by(4+later), counter, w.Counter)
		line := m.wordLines.code(m.model, colKeptWord.by(6+later), w.Line, *next, spellHash)
		if *next, next = line, &line.memo.next; line.memo.epoch == 0 {
			line.memo.epoch = m.number(colKeptWord.by(8), w.Epoch)
		} else {
			rise = m.near(colKeptWord.by(9+later), rise, w.Epoch-line.memo.epoch)
			line.memo.epoch += rise
		}
		w.Counter, w.Line, w.Epoch = counter, line.key, line.memo.epoch
	}
	if m.spoken = words; m.decoding {
		q.Words = append([]schema.KeptWord{}, words...)
	}
}

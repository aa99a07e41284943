package column

import (
	"emberline/internal/bayou"
	"emberline/internal/state"
)

// A camp's server stores, applies and passes on whole segments as numbers; see state.Numbered. A decoder has just found each name in
// one of its own dictionaries, so that term also keeps the name's number. No result is then written out, read again or looked up.

// numbering is set while a decoder makes numbers.
type numbering struct {
	by    *state.Numberer
	into  *state.Numbered
	memos state.Memos // of the entry at hand
}

// noteRow takes the memos of the row that has just been coded.
func (m *entryModel) noteRow() {
	memos := &m.numbering.memos
	memos.Crew, memos.Incident, memos.Target, memos.Resources = &m.rowCrew.known, &m.rowIncident.known, nil, memos.Resources[:0]
	if m.rowClient != nil {
		memos.Target = &m.rowClient.known
	}
	for _, c := range m.granted {
		memos.Resources = append(memos.Resources, &c.resource.known)
	}
}

// addNumbers adds the entry at hand.
func (m *entryModel) addNumbers(e *bayou.Entry, h *resultHead, from *sender) {
	n, at := &m.numbering, state.Position{Stream: uint64(e.Stream), Seq: e.Seq}
	memos := &n.memos
	if memos.Stream, memos.Client, memos.Author, memos.Given = &m.lastStream.known, nil, nil, nil; m.reply.asked == nil { // a reply has no sender
		if memos.Author = &from.key.author.known; h.id == idCounted {
			memos.Client = &from.key.client.known
		}
		if from.memo.given != nil { // which is used only if the result has any
			memos.Given = &from.memo.given.known
		}
	}
	if h.opaque {
		n.by.AddText(n.into, at, e.ID, e.Result)
	} else {
		n.by.Add(n.into, at, e.ID, &m.result, memos)
	}
	m.require(len(n.into.Texts()) <= messageBytesMax, "too large")
}

package model

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"emberline/client"
)

// otherCause stands for every cause that the model doesn't tell apart.
const otherCause client.Cause = "other"

// explains reports whether a recorded cause is one of those that the model found. The API
// doesn't say which is given when several hold. A caller that leaves it out is not judged by it.
func explains(found []client.Cause, recorded client.Cause) bool {
	switch recorded {
	case "":
		return true
	case client.Changed, client.Superseded, client.NotArrived, client.Archived:
		return slices.Contains(found, recorded)
	}
	return found == nil || slices.Contains(found, otherCause)
}

// objections lists every cause for which a write is rejected, whatever is free.
func (m *Model) objections(e *client.Entry, by *client.Author) (causes []client.Cause) {
	object := func(cause client.Cause, holds bool) {
		if holds {
			causes = append(causes, cause)
		}
	}
	w := e.Write
	object(otherCause, !m.allows(*by, w))
	object(client.Archived, m.isLate(w))
	object(client.Superseded, m.superseded(e, by))
	object(otherCause, m.guardsTooMany(e, by))
	switch {
	case w.Archive != nil:
		object(otherCause, w.Archive.SpareHolds && m.closesAHold(minuteOf(w.Archive.Before)))
	case w.SwitchHold != nil:
		object(client.Changed, !m.maySwitch(w.SwitchHold))
	case w.Book != nil, w.OutOfService != nil:
		own := m.record(w.ID)
		object(otherCause, own.cancelled || slices.Contains(own.cancelledBy, by.Name))
	case w.Amend != nil:
		booking := m.record(w.Amend.Booking)
		// Only a write that knows of earlier ones under way can be sure that its booking is among them.
		object(otherCause, booking.slots == nil && (booking.write != nil || booking.cancelled || e.After == nil))
		object(client.NotArrived, booking.write == nil)
		object(client.Changed, m.changed(w.Amend.Booking, w.Amend.IfVersion))
	case w.Cancel != nil:
		object(client.Changed, m.changed(w.Cancel.Booking, w.Cancel.IfVersion))
	}
	return causes
}

// changed reports whether a booking has another version than a write names. An id that
// is no booking, or not yet, has no version that could differ.
func (m *Model) changed(booking, ifVersion string) bool {
	version := m.record(booking).version
	return ifVersion != "" && version != "" && ifVersion != version
}

// A subject is what a write overwrites: the slots of a booking, a hold, or a resource but for some fields.
type subject struct {
	booking, resource, hold string
	but                     fields
}

// fields picks among those of a resource.
type fields struct{ kind, tags, service bool }

var butPosition = fields{kind: true, tags: true, service: true}

func leftBy(w *client.Write) fields {
	return fields{tags: slices.Contains(w.Leave, "tags"), service: slices.Contains(w.Leave, "in_service")}
}

func subjectOf(w *client.Write) (s subject, overwrites bool) {
	switch {
	case w.Amend != nil:
		return subject{booking: w.Amend.Booking}, true
	case w.PutResource != nil:
		return subject{resource: w.PutResource.ID, but: leftBy(w)}, true
	case w.Move != nil:
		return subject{resource: w.Move.Resource, but: butPosition}, true
	case w.PutHold != nil:
		return subject{hold: w.PutHold.ID}, true
	}
	return subject{}, false
}

// A lastWord says that an author has changed a subject while earlier writes of the session were under way.
type lastWord struct {
	author, id string
	after      []client.Position
	lost       bool // it is a seen that has lost its id
}

// noteLastWord takes a write that has had its effect. It replaces those of its client that guard against nothing more.
func (m *Model) noteLastWord(e *client.Entry, by *client.Author) {
	s, ok := subjectOf(e.Write)
	if !ok || !m.underWay(e.After) {
		return
	}
	beyond := func(p client.Position) bool {
		return p.Seq > m.passed[p.Stream] && !slices.ContainsFunc(e.After, func(own client.Position) bool { return own.Stream == p.Stream && own.Seq >= p.Seq })
	}
	m.lastWords[s] = append(slices.DeleteFunc(m.lastWords[s], func(l lastWord) bool {
		return l.author == by.Name && countedBefore(l.id, e.Write.ID) && !slices.ContainsFunc(l.after, beyond)
	}), lastWord{by.Name, e.Write.ID, e.After, false})
}

// lastWordsLike returns the last words that a write's own would join.
func (m *Model) lastWordsLike(w *client.Write) []lastWord {
	if w.Seen != nil {
		return m.seens
	}
	s, _ := subjectOf(w)
	return m.lastWords[s]
}

// guardedStreamsMax is how many streams one author's last words on a subject may wait for.
const guardedStreamsMax = 256

// guardsTooMany reports whether a write's last word would exceed that.
func (m *Model) guardsTooMany(e *client.Entry, by *client.Author) bool {
	if e.After == nil {
		return false
	}
	streams := map[string]bool{}
	for _, l := range append(slices.Clip(m.lastWordsLike(e.Write)), lastWord{author: by.Name, after: e.After}) {
		for i := 0; l.author == by.Name && i < len(l.after); i++ {
			if p := l.after[i]; p.Seq > m.passed[p.Stream] {
				streams[p.Stream] = true
			}
		}
	}
	return len(streams) > guardedStreamsMax
}

// NoteFirstCopy takes a duplicate. If the last word with its id was sent with a session that already had this copy,
// or a later write of its stream, then this copy says what the write really came after.
func (m *Model) NoteFirstCopy(e *client.Entry) {
	words := m.lastWordsLike(e.Write)
	for i, l := range words {
		if l.id != e.Write.ID || !m.covers(l, e) {
			continue
		}
		if _, counted := counterOf(l.id, clientOf(l.id)); e.After != nil || !m.FromResults {
			words[i].after = e.After
		} else if !counted { // results of level 1 don't say, so only this stream is known
			words[i].after = slices.DeleteFunc(slices.Clone(l.after), func(p client.Position) bool { return p.Stream == e.Stream })
		}
	}
}

func (m *Model) underWay(after []client.Position) bool {
	return slices.ContainsFunc(after, func(p client.Position) bool { return p.Seq > m.passed[p.Stream] })
}

// superseded goes by the positions of all the author's last words, and by their ids.
func (m *Model) superseded(e *client.Entry, by *client.Author) bool {
	s, _ := subjectOf(e.Write)
	if s.resource == "" {
		return m.followed(s, e, by)
	}
	stay, position := m.staying(s, e, by)
	return position && stay == butPosition
}

// staying returns the fields of a resource that a write doesn't set: those that it leaves, and those that its session has set since.
func (m *Model) staying(s subject, e *client.Entry, by *client.Author) (stay fields, position bool) {
	stay = s.but
	for _, but := range []fields{{}, {tags: true}, {service: true}, {tags: true, service: true}, butPosition} {
		if m.followed(subject{resource: s.resource, but: but}, e, by) {
			stay, position = fields{stay.kind || !but.kind, stay.tags || !but.tags, stay.service || !but.service}, true
		}
	}
	return stay, position
}

// put sets the other fields.
func (m *Model) put(e *client.Entry, by *client.Author) {
	r := *e.Write.PutResource
	s, _ := subjectOf(e.Write)
	stay, position := m.staying(s, e, by)
	if old, known := m.fleet.get(r.ID); known {
		if position {
			r.Lat, r.Lon = old.Lat, old.Lon
		}
		if stay.kind {
			r.Kind = old.Kind
		}
		if stay.tags {
			r.Tags = old.Tags
		}
		if stay.service {
			r.InService = old.InService
		}
	}
	m.fleet.put(r)
}

// followed reports whether an entry's session has since changed a subject, with a write that committed first.
func (m *Model) followed(s subject, e *client.Entry, by *client.Author) bool {
	return slices.ContainsFunc(m.lastWords[s], func(l lastWord) bool { return m.follows(l, e, by) })
}

// followedBy is like followed, for the write with one id.
func (m *Model) followedBy(id string, s subject, e *client.Entry, by *client.Author) bool {
	return slices.ContainsFunc(m.lastWords[s], func(l lastWord) bool { return l.id == id && m.follows(l, e, by) })
}

func (m *Model) follows(l lastWord, e *client.Entry, by *client.Author) bool {
	return l.author == by.Name && (m.covers(l, e) && !countedBefore(l.id, e.Write.ID) || m.underWay(l.after) && countedBefore(e.Write.ID, l.id))
}

// sessionSeq is where the positions in a numbered session begin.
const sessionSeq = 1 << 52

// covers reports whether an entry is within the positions of a last word, in its stream or in its session.
func (m *Model) covers(l lastWord, e *client.Entry) bool {
	return slices.ContainsFunc(l.after, func(p client.Position) bool {
		if p.Seq < sessionSeq {
			return p.Stream == e.Stream && e.Seq <= p.Seq
		}
		earlier := func(own client.Position) bool { return own.Stream == p.Stream && own.Seq < p.Seq }
		return slices.ContainsFunc(e.After, earlier) || m.FromResults && e.After == nil && e.Result.Cause == client.Superseded
	})
}

// countedBefore reports whether two ids are CLIENT:COUNTER with one client, and the first has the lower counter.
func countedBefore(first, second string) bool {
	a, okA := counterOf(first, clientOf(first))
	b, okB := counterOf(second, clientOf(first))
	return okA && okB && a < b
}

// isOwnable reports whether an id has a counter, and a CLIENT that belongs to the first name to use it.
func isOwnable(id string) bool {
	_, counted := counterOf(id, clientOf(id))
	dots := strings.Count(id, ".")
	return counted && (dots > 1 || dots == 1 && !strings.HasPrefix(id, "auto."))
}

// namedClient matches an id whose CLIENT says whose it is.
var namedClient = regexp.MustCompile(`\.by=([^=]+):[^:]*$`)

// isForeign reports whether the CLIENT of a write's id is another name's.
func (m *Model) isForeign(e *client.Entry) bool {
	if named := namedClient.FindStringSubmatch(e.Write.ID); named != nil {
		return e.By != nil && named[1] != e.By.Name
	}
	owner, owned := m.clients[clientOf(e.Write.ID)]
	return owned && isOwnable(e.Write.ID) && e.By != nil && owner != e.By.Name
}

func clientOf(id string) string { return id[:strings.LastIndex(id, ":")+1] }

func counterOf(id, client string) (n uint64, counted bool) {
	n, _ = strconv.ParseUint(strings.TrimPrefix(id, client), 10, 64)
	return n, client != "" && n < counterLimit && id == client+strconv.FormatUint(n, 10)
}

// counterLimit is the first number with more digits than the API allows a counter.
const counterLimit = 1e11

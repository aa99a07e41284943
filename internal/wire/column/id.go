package column

import (
	"encoding/binary"
	"slices"
	"strconv"
	"strings"

	"emberline/internal/schema"
)

// An idForm is how an ID is coded.
type idForm uint8

const (
	idCounted idForm = iota // a client and a decimal counter
	idUUID                  // in lower case
	idCapitalUUID
	idText
	idRecent // of a target, one of the last IDs without a counter; of a write, a retry's
	idAsked  // of a reply's target, the request's
	idOwn    // of anything that an entry names, its own; from link version 4 on
	idAgain  // likewise, the last that it or its request has named
)

// A parsedID is an ID as the encoder sees it.
type parsedID struct {
	form   idForm
	text   string
	client string
	number uint64 // the counter, or for idRecent its place among those, or for a retry how far back its original is
	uuid   schema.UUID
}

func parseID(text string) parsedID {
	id := parsedID{text: text, form: idText}
	if len(text) == schema.UUIDLength {
		if uuid, ok := schema.ParseUUID(text); ok {
			id.form, id.uuid = idUUID, uuid
			return id
		}
		lower := strings.ToLower(text)
		if uuid, ok := schema.ParseUUID(lower); ok {
			if text == strings.ToUpper(lower) {
				id.form, id.uuid = idCapitalUUID, uuid
			}
			return id
		}
	}
	end := len(text)
	for end > 0 && isDigit(text[end-1]) {
		end--
	}
	// A random ID may end in digits by chance, and would pass for a new client each time.
	if end > 0 && isLetter(text[end-1]) && strings.ContainsAny(text[:end], "0123456789") {
		return id
	}
	for end < len(text)-1 && text[end] == '0' {
		end++
	}
	if counter, err := strconv.ParseUint(text[end:], 10, 64); err == nil {
		id.form, id.client, id.number = idCounted, text[:end], counter
	}
	return id
}

func isDigit(c byte) bool  { return '0' <= c && c <= '9' }
func isLetter(c byte) bool { return 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' }

func (m *model) parseTarget(text string) parsedID {
	if i := slices.Index(m.named[:], text); i >= 0 && m.v4 {
		return parsedID{form: idOwn + idForm(i)}
	}
	id := parseID(text)
	if id.form == idCounted {
		return id
	}
	// A write's target may be added before its version is coded, and so push out the oldest.
	if at, ok := m.recentIDs.positions[text]; ok && (!m.v4 || m.recentIDs.count-at < recentIDsMax) {
		return parsedID{form: idRecent, number: at}
	}
	return id
}

// id codes an entry's own ID.
func (m *model) id(form idForm, id *parsedID, from *sender) string {
	if form != idCounted {
		return m.uncounted(form, id)
	}
	c := from.key.client
	next := c.memo.counter + 1
	if c.memo.counter = m.near(colIDStep.by(c.memo.skipped), next, id.number); m.v4 {
		c.memo.skipped = c.memo.skipped&3<<1 | oneIf(c.memo.counter != next)
	}
	return m.counted(id, c, c.memo.counter)
}

// target codes the ID that an amend or a cancel refers to.
func (m *model) target(form idForm, id *parsedID, from *sender, cancels bool) string {
	if form >= idOwn {
		return m.named[form-idOwn]
	}
	m.named[1] = m.newTarget(form, id, from, cancels)
	return m.named[1]
}

// lastTarget returns the highest form of a target.
func (m *model) lastTarget(before4 idForm) idForm {
	if m.v4 {
		return idAgain
	}
	return before4
}

func (m *model) newTarget(form idForm, id *parsedID, from *sender, cancels bool) string {
	switch form {
	case idCounted:
		c := m.clients.code(m, colTargetClient.by(m.edit), id.client, from.key.client, (*model).spell)
		if c == from.key.client {
			if counter, ok := c.memo.standing.code(m, id.number, cancels); ok {
				return m.counted(id, c, counter)
			}
		}
		return m.counted(id, c, m.near(colOtherTarget, c.memo.counter, id.number))
	case idRecent:
		text, ok := m.recentIDs.back(m.number(colRecentTarget, m.recentIDs.count-1-id.number))
		m.require(ok, "no such recent ID")
		return text
	}
	text := m.uncounted(form, id)
	if m.v4 && form != idText { // a booking that is edited once may well be again
		m.recentIDs.add(text, !m.decoding)
	}
	return text
}

// reference codes any other ID that a row names.
func (m *model) reference(text string, from *sender) string {
	var id parsedID
	if !m.decoding {
		id = m.parseTarget(text)
	}
	return m.repeat(m.target(idForm(m.count(colReference, int(id.form), int(m.lastTarget(idRecent)))), &id, from, false))
}

func (m *model) counted(id *parsedID, c *client, counter uint64) string {
	if !m.decoding {
		return id.text
	}
	m.row = strconv.AppendUint(append(m.row[:0], c.key...), counter, 10)
	return m.keepRow()
}

func (m *model) uncounted(form idForm, id *parsedID) string {
	if form != idUUID && form != idCapitalUUID {
		return m.text(id.text, parsedBytesMax)
	}
	switch uuid := m.uuid(id.uuid); {
	case !m.decoding:
		return id.text
	case form == idCapitalUUID:
		return strings.ToUpper(uuid.String())
	default:
		m.row = uuid.Append(m.row[:0])
		return m.keepRow()
	}
}

// uuid puts the version and the variant into a column. The other 122 bits are noise,
// unless the version says that the first 48 are a time.
func (m *model) uuid(u schema.UUID) schema.UUID {
	const timedVersion = 7
	high, low := binary.BigEndian.Uint64(u[:8]), binary.BigEndian.Uint64(u[8:])
	fixed := uint64(m.symbol(colUUID, u[6]>>4<<2|u[8]>>6))
	first := high >> 16
	if fixed>>2 == timedVersion {
		first = m.near(colUUIDTime, m.lastUUIDTime, first)
		m.lastUUIDTime = first
	} else {
		first = m.bits(first, 48)
	}
	binary.BigEndian.PutUint64(u[:8], first<<16|(fixed>>2&0xf)<<12|m.bits(high, 12))
	binary.BigEndian.PutUint64(u[8:], fixed<<62|m.bits(low, 62))
	return u
}

const recentIDsMax = 1 << 15

// recentIDs is a ring of the last bookings whose IDs have no counter.
type recentIDs struct {
	ring      []string
	chunk     strings.Builder // has copies of the latest, since a message's memory is only lent
	count     uint64
	positions map[string]uint64 // only an encoder has it
}

func (r *recentIDs) add(id string, indexed bool) {
	const chunkIDsMax = 128
	if r.chunk.Cap()-r.chunk.Len() < len(id) {
		r.chunk.Reset()
		r.chunk.Grow(len(id) + schema.UUIDLength*min(len(r.ring), chunkIDsMax))
	}
	r.chunk.WriteString(id)
	if id = r.chunk.String()[r.chunk.Len()-len(id):]; len(r.ring) < recentIDsMax {
		r.ring = append(r.ring, "")
	}
	slot := &r.ring[r.count%recentIDsMax]
	if indexed {
		if r.positions == nil {
			r.positions = map[string]uint64{}
		}
		delete(r.positions, *slot)
		r.positions[id] = r.count
	}
	*slot = id
	r.count++
}

func (r *recentIDs) back(distance uint64) (string, bool) {
	if distance >= uint64(len(r.ring)) {
		return "", false
	}
	return r.ring[(r.count-1-distance)%recentIDsMax], true
}

package drive

import (
	"bytes"
	"crypto/sha3"
	"encoding/base64"
	"fmt"
	"regexp"
	"slices"
	"time"

	"check/record"
)

// Results come ahead of the log only while that is more than six seconds away. Notes that can't be compressed put it so far.
// The record has just the start of such a note. The rest follows from that, and is added on the way out and checked on the way in.

// ballastWrites is how many of those notes each link takes about twelve seconds to bring.
var ballastWrites = map[string]int{"thin": 800, "geo": 18000}

// lateLog has a camp return to a log that it takes a while to fetch.
func (s scene) lateLog(site string) {
	s.await(s.Duration, func() bool {
		return s.play("return to a long log", []string{site}, func() {
			s.do("cut", site)
			s.rest(2, 4)
			s.ballast()
			s.do("heal", site)
			s.rest(8, 10)
		})
	})
}

func (s scene) ballast() {
	c := s.newVisitor("ballast", "crew")
	for left := ballastWrites[s.Link]; left > 0 && sleep(s.busy, 20*time.Millisecond); {
		writes := make([]record.Write, min(left, 1000))
		for i := range writes {
			n := int(s.ballasts.Add(1))
			start := season.End + record.Minute(n/len(s.fleet.bulk))
			need := record.Need{Resource: s.fleet.bulk[n%len(s.fleet.bulk)].ID, Window: record.Window{Start: start, End: start + 1}}
			writes[i] = record.Write{ID: c.newID(), Book: &record.Book{Wish: record.Wish{Needs: []record.Need{need}}, Note: fmt.Sprint("ballast ", n, ";")}}
		}
		if c.call(s.primary(), record.Request{Route: record.PostBatch, Writes: writes, NoSession: true}).OK() {
			left -= len(writes)
		} else {
			s.rest(1, 2)
		}
	}
}

var ballastNote = regexp.MustCompile(`"ballast \d+;`)

func filling(start []byte) []byte {
	return base64.RawURLEncoding.AppendEncode(nil, sha3.SumSHAKE256(start, 730))
}

func fillNotes(body []byte) []byte {
	return ballastNote.ReplaceAllFunc(body, func(start []byte) []byte { return slices.Concat(start, filling(start)) })
}

// shortenNotes undoes fillNotes. A note that has been altered gets a sign of that, which the judge will find.
func shortenNotes(body []byte) (short []byte) {
	for {
		found := ballastNote.FindIndex(body)
		if found == nil {
			return append(short, body...)
		}
		rest, whole := bytes.CutPrefix(body[found[1]:], filling(body[found[0]:found[1]]))
		if short, body = append(short, body[:found[1]]...), rest; !whole {
			short = append(short, " altered: "...)
		}
	}
}

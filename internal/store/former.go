package store

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"emberline/internal/bayou"
	"emberline/internal/wire"
)

// FormerBodies are the sound bodies in a history that was set aside. The commits come back from the
// other voters, but those may keep fewer bodies than this one did. It is not safe for concurrent use.
type FormerBodies struct {
	places []formerPlace // by their last commits
	read   requestRecord
}

// A formerPlace is where a record of bodies lies in a table. One from a log has its value at hand.
type formerPlace struct {
	Pair
	first, last bayou.CSN
	path        string
	at, size    int
}

// FormerBodies reads through the history that was last set aside, if any. That is slow.
func (h *History) FormerBodies() *FormerBodies {
	f := new(FormerBodies)
	files, _ := os.ReadDir(h.aside) // what can't be read is no help
	for _, file := range files {
		path, kind := filepath.Join(h.aside, file.Name()), filepath.Ext(file.Name())
		if carvers[kind] == nil {
			continue
		}
		data, _ := readAroundBadSectors(vfs.Default, path)
		carvers[kind](data, func(r Pair) {
			p := formerPlace{Pair: r, path: path, size: len(r.Value)}
			if r.Key == "" || r.Key[0] != bodiesPrefix || readNumbers([]byte(r.Key[1:]), (*uint64)(&p.last), (*uint64)(&p.first)) != nil {
				return
			}
			if kind == ".sst" { // whose values are slices of data
				p.at, p.Value = cap(data)-cap(r.Value), nil
			}
			f.places = append(f.places, p)
		})
	}
	slices.SortFunc(f.places, func(a, b formerPlace) int { return cmp.Compare(a.last, b.last) })
	return f
}

// Body returns the body that a commit of that number had, or "". The caller must compare its hash.
func (f *FormerBodies) Body(csn bayou.CSN) string {
	if !f.read.holds(csn) {
		i, _ := slices.BinarySearchFunc(f.places, csn, func(p formerPlace, c bayou.CSN) int { return cmp.Compare(p.last, c) })
		if i == len(f.places) || f.places[i].first > csn {
			return ""
		}
		p := f.places[i]
		f.read = requestRecord{first: p.first, last: p.last, requests: p.load()}
	}
	return f.read.at(csn).Body
}

// load returns nil if the record can no longer be read.
func (p formerPlace) load() []bayou.Request {
	if p.Value == nil {
		file, err := os.Open(p.path)
		if err != nil {
			return nil
		}
		defer file.Close()
		p.Value = make([]byte, p.size)
		_, _ = file.ReadAt(p.Value, int64(p.at)) // the checksum tells
	}
	sound, _ := verify(p.Pair) // or else it is empty, and does not unpack
	if requests, err := wire.UnpackRequests(sound.Value); err == nil && len(requests) == int(p.last-p.first+1) {
		return requests
	}
	return nil
}

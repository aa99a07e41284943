package enrol

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"emberline/internal/disk"
)

// A claim is what two machines can't both have, in lower case. A code with a count claims only its stem.
type claim struct {
	name     string
	numbered bool
}

func (o Offer) claim() claim { return claim{strings.ToLower(o.Subject.Name), o.Count > 1} }

// A siteUse says of a site that it is a lone replica, or that it is not.
type siteUse struct {
	site string
	lone bool
}

func (o Offer) siteUse() siteUse { return siteUse{strings.ToLower(o.Subject.Site), o.Subject.IsLone()} }

// rivals returns by their paths the earlier codes and answers that some offers are to withdraw: those for the same names,
// and the codes that would make a camp and a lone replica share a site. It fails if such a machine has joined already.
func (in *Inviter) rivals(offers ...Offer) (map[string]Offer, error) {
	claims, sites := map[claim]bool{}, map[siteUse]bool{}
	for _, o := range offers {
		claims[o.claim()], sites[o.siteUse()] = true, true
	}
	if err := in.list(); err != nil {
		return nil, err
	}
	rivals := map[string]Offer{}
	for path, o := range in.listed {
		other := o.siteUse()
		other.lone = !other.lone
		if claims[o.claim()] || sites[other] && !isAnswer(path) {
			rivals[path] = o
		} else if sites[other] && in.isTaken(o.Subject.Name) {
			return nil, fmt.Errorf("%s has joined at the site %s, and a lone replica is a site by itself; choose another", o.Subject.Name, o.Subject.Site)
		}
	}
	return rivals, nil
}

// list brings listed up to date, and deletes the files that are older than any code. A file's offer never changes, so it is read once.
func (in *Inviter) list() error {
	listed := map[string]Offer{}
	for _, dir := range []string{invitationsDir, answersDir} {
		entries, err := os.ReadDir(filepath.Join(in.Dir, dir))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		for _, entry := range entries {
			path := filepath.Join(in.Dir, dir, entry.Name())
			o, known := in.listed[path]
			if !known {
				if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > LoneLifeMax+LifeMax {
					_ = os.Remove(path) // only tidying
				}
				data, err := os.ReadFile(path)
				if err != nil && !errors.Is(err, fs.ErrNotExist) {
					return err
				} else if json.Unmarshal(data, &o) != nil { // it has just been used, or is still being written
					continue
				}
			}
			listed[path] = o
		}
	}
	in.listed = listed
	return nil
}

// withdraw deletes rivals durably.
func (in *Inviter) withdraw(rivals map[string]Offer) (err error) {
	dirs := map[string]bool{}
	for path, o := range rivals {
		if failure := os.Remove(path); failure != nil && !errors.Is(failure, fs.ErrNotExist) {
			return failure
		} else if failure == nil && in.Withdrawn != nil && !isAnswer(path) {
			in.Withdrawn(o.Subject.Name)
		}
		dirs[filepath.Dir(path)] = true
	}
	for dir := range dirs {
		err = errors.Join(err, disk.SyncDir(dir))
	}
	return err
}

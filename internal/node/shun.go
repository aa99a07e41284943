package node

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"emberline/internal/disk"
	"emberline/internal/release"
)

// shunFile lies in the data folder, and lists the requests and peers whose steps have ended the process.
// Clients and peers try again, so without it one such input would end every start too.
const shunFile = "SHUNNED"

// The fault may have been a fluke, so a suspect is shunned only for a time. That doubles with each further crash.
const (
	shunMin          = time.Minute
	shunDoublingsMax = 10
	suspectsMax      = 64
)

// A suspect is a request or a peer that has ended the process.
type suspect struct {
	Name    string    `json:"name"`
	Release string    `json:"release"` // another may have mended the fault
	Crashes int       `json:"crashes"`
	Last    time.Time `json:"last"`
}

func (s suspect) isShunned() bool {
	return time.Since(s.Last).Abs() < shunMin<<min(max(s.Crashes-1, 0), shunDoublingsMax)
}

func loadSuspects(dir string) (all []suspect) {
	file, err := disk.ReadFile(filepath.Join(dir, shunFile))
	if err != nil || json.Unmarshal(file, &all) != nil {
		return nil // at worst one more crash writes it again
	}
	return slices.DeleteFunc(all, func(s suspect) bool { return s.Release != release.Name })
}

func suspectPeer(name string) string { return "links with " + name }

// Shun has the next starts refuse what has just caused a Crash.
func (n *Node) Shun(name string) { n.cfg.shun(name) }

func (c *Config) shun(name string) {
	all, latest := slices.Clone(c.suspects), suspect{Name: name, Release: release.Name, Crashes: 1, Last: time.Now()}
	if i := slices.IndexFunc(all, func(s suspect) bool { return s.Name == name }); i >= 0 {
		latest.Crashes += all[i].Crashes
		all = slices.Delete(all, i, i+1)
	}
	all = append(all, latest)
	file, _ := json.Marshal(all[max(0, len(all)-suspectsMax):]) // strings and numbers always encode
	if err := disk.WriteFile(filepath.Join(c.Dir, shunFile), file); err != nil {
		c.Log.Error("can't record what has ended the process", "suspect", name, "err", err)
	}
}

// Shunned returns the names of what is to be refused just now. It takes no lock.
func (n *Node) Shunned() []string { return n.cfg.shunned() }

func (c *Config) shunned() (names []string) {
	for _, s := range c.suspects {
		if s.isShunned() {
			names = append(names, s.Name)
		}
	}
	return names
}

// shunAlarm is empty unless something is shunned.
func (c *Config) shunAlarm() string {
	names := c.shunned()
	if names == nil {
		return ""
	}
	return fmt.Sprintf("a fault in the program has ended this replica, so for a while it refuses %s. Please report the panic in its log. "+
		"To try again at once, delete %s and restart it", strings.Join(names, ", "), filepath.Join(c.Dir, shunFile))
}

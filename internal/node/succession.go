package node

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"emberline/internal/disk"
	"emberline/internal/replica"
	"emberline/internal/trust"
)

// successionFile lies beside a voter's key, and holds its replica.Succession and a checksum.
const successionFile = "succession"

// SaveSuccession implements replica.Files.
func (f files) SaveSuccession(s replica.Succession) error {
	data, _ := json.Marshal(s) // strings and numbers always encode
	return trust.WriteSecret(filepath.Join(f.cfg.KeyDir, successionFile), withChecksum(data))
}

// keptSuccession returns a zero one if there is none to be trusted. The data folder has a copy.
func (c *Config) keptSuccession() (s replica.Succession) {
	if !c.isVoter() {
		return s
	}
	path := filepath.Join(c.KeyDir, successionFile)
	file, err := disk.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(withoutChecksum(file), &s)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.Log.Warn("ignoring a damaged file, of which the data folder has a copy", "file", path, "err", err)
		return replica.Succession{}
	}
	return s
}

// Disputed says why the replica calls nothing final, or is empty. It takes no lock.
func (n *Node) Disputed() string {
	if why := n.shell.Load().disputed.Load(); why != nil {
		return *why
	}
	return ""
}

// AwaitedSites names the sites for which a voter waits after a cold start.
func (n *Node) AwaitedSites() (names []string) {
	n.shell.Load().look(func(r replica.Reporter) {
		if _, group := r.Inspect(); group != nil {
			names = group.AwaitedSites()
		}
	})
	return names
}

// Reclaim has a stopped voter count as restored, so that at its next start it takes its key back from any other machine.
func Reclaim(dir, keyDir string, id *trust.Identity) error {
	if id.Role != trust.Voter {
		return fmt.Errorf("%s is a %s, and only a voter's machine can be replaced", id.Name, id.Role)
	}
	if err := (&Config{Dir: dir, KeyDir: keyDir}).checkMounted(); err != nil {
		return err
	}
	// To open it would make a new folder, and leave the true one as it is.
	if entries, err := os.ReadDir(dir); len(entries) == 0 {
		return fmt.Errorf("there is no data folder to go on from in %s: %w", dir, cmp.Or(err, errors.New("it is empty")))
	}
	folder, err := openFolder(dir, id, keepAll)
	if err != nil {
		return err
	}
	replica.NoteRestored(folder.Tail)
	_, err = folder.Tail.Flush()
	return errors.Join(err, folder.Close())
}

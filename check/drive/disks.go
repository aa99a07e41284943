package drive

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"syscall"

	"check/record"
)

// This file alters the files of replicas, for the scenes of aimed.go.

// storeFiles gives the content of each file that has data of one of a replica's two stores.
func storeFiles(r *replica, store string) (map[string][]byte, error) {
	entries, err := os.ReadDir(filepath.Join(r.Dir, store))
	files := map[string][]byte{}
	for _, entry := range entries {
		if extension := filepath.Ext(entry.Name()); err == nil && (extension == ".log" || extension == ".sst" || extension == ".spare") {
			path := filepath.Join(r.Dir, store, entry.Name())
			files[path], err = os.ReadFile(path)
		}
	}
	return files, err
}

// flipBitIn damages every copy of a tentative book's note. It looks for several parts of that, since a block may end inside one.
func (l *lab) flipBitIn(r *replica, w record.Write) {
	l.step(record.Step{Kind: record.Damage, Target: r.Name, Write: w.ID}, func() error {
		files, err := storeFiles(r, "writes")
		missing := fmt.Errorf("no file has the note of %s", w.ID)
		for path, content := range files {
			for _, part := range []string{w.Book.Note[:20], w.Book.Note[20:40]} {
				if at := bytes.Index(content, []byte(part)); at >= 0 {
					content[at] ^= 1
					missing, err = nil, errors.Join(err, os.WriteFile(path, content, 0o600))
					break
				}
			}
		}
		return errors.Join(err, missing)
	})
}

// flipBitInHistory damages the largest log file, at some share of its length. A start reads all of that, whereas damage
// to a table could come to light much later, when another voter has lost its disk.
func (l *lab) flipBitInHistory(r *replica, share float64) {
	l.step(record.Step{Kind: record.DamageHistory, Target: r.Name}, func() error {
		files, err := storeFiles(r, "history")
		largest, size := "", 0
		for path, content := range files {
			if used := len(bytes.TrimRight(content, "\x00")); used > size && filepath.Ext(path) == ".log" {
				largest, size = path, used
			}
		}
		if size == 0 {
			return errors.Join(err, errors.New("it has no history"))
		}
		files[largest][int(share*float64(size))] ^= 1
		return os.WriteFile(largest, files[largest], 0o600)
	})
}

// endSalvageAlarm deletes the damaged store, as the guide for operators says.
func (l *lab) endSalvageAlarm(r *replica) {
	l.step(record.Step{Kind: record.Tidy, Target: r.Name}, func() error {
		kept, err := filepath.Glob(filepath.Join(r.Dir, "writes.damaged.*"))
		for _, folder := range kept {
			err = errors.Join(err, os.RemoveAll(folder))
		}
		return err
	})
}

// withLowDisks has the replicas that start meanwhile keep twice the free space in reserve. They all read one file of settings.
func (l *lab) withLowDisks(start func()) {
	settings := l.path("home", "emberline.toml")
	l.step(record.Step{Kind: record.Reserve}, func() error {
		var disk syscall.Statfs_t
		if err := errors.Join(syscall.Statfs(l.dir, &disk), os.MkdirAll(l.path("home"), 0o700)); err != nil {
			return err
		}
		return os.WriteFile(settings, fmt.Appendf(nil, "reserve = %d\n", 2*disk.Bavail*uint64(disk.Bsize)), 0o600)
	})
	start()
	l.step(record.Step{Kind: record.Reserve}, func() error { return os.Remove(settings) })
}

// confirmLowDisk spoils the run unless that has worked.
func (l *lab) confirmLowDisk(r *replica) {
	l.step(record.Step{Kind: record.LowDisk, Target: r.Name}, func() error {
		answer, err := (&http.Client{Timeout: patience}).Get(r.URL + "/metrics")
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		if metrics, err := io.ReadAll(answer.Body); !bytes.Contains(metrics, []byte("\nemberline_disk_low 1")) {
			return errors.Join(err, errors.New("it is not low on disk"))
		}
		return nil
	})
}

// saveMachines is save for several replicas, with a copy of each one's identity. It returns nil if that fails.
func (s scene) saveMachines(replicas []*replica, kind string) (all []*snapshot) {
	for _, r := range replicas {
		saved := s.save(r, kind)
		if saved == nil || !s.insist(record.Step{Kind: record.CopyIdentity, Target: r.Name}, func() error { // A running replica renames files there.
			copied := s.path(saved.name + "-identity")
			return errors.Join(os.RemoveAll(copied), os.CopyFS(copied, os.DirFS(s.path("identities", r.Name))))
		}) {
			return nil
		}
		all = append(all, saved)
	}
	return all
}

func (l *lab) restoreMachines(replicas []*replica, saved []*snapshot) {
	for n, r := range replicas {
		l.restore(r, saved[n])
		l.step(record.Step{Kind: record.RestoreIdentity, Target: r.Name, Copy: saved[n].name}, func() error {
			identity := l.path("identities", r.Name)
			// The file "instance" would tell the replica that it is a copy, which a snapshot of a disk does not.
			return errors.Join(os.RemoveAll(identity), os.Rename(l.path(saved[n].name+"-identity"), identity), os.RemoveAll(filepath.Join(identity, "instance")))
		})
	}
}

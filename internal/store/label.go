package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"emberline/internal/disk"

	"emberline/internal/release"
)

// folderFormat numbers the layout of a folder, its keys and its values.
const folderFormat = release.Folder

const labelBytesMax = 4 << 10

// A label says whose data a folder holds. Only its format ever changes.
type label struct {
	Format  int    `json:"format"`
	Cluster string `json:"cluster"`
	Replica string `json:"replica"`
}

func (l label) write(w io.Writer) error { return json.NewEncoder(w).Encode(l) }

// harmless are the names that an otherwise empty folder may hold.
var harmless = []string{lockName, "lost+found", ".DS_Store", "desktop.ini"}

// checkLabel returns the format of dir if it has the wanted replica's label. If it has none, it must be
// missing, empty or left unfinished by beginFolder, and the format is zero.
func checkLabel(dir string, want label) (format int, err error) {
	path := filepath.Join(dir, labelName)
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		if err = checkUnused(dir); err != nil && exists(filepath.Join(historyStore.in(dir), restoredName)) {
			err = errors.New("a restore into it was cut short; move it aside, and restore again")
		} else if err != nil && exists(writesStore.in(dir)) {
			err = want.withRemedy(err)
		}
		return 0, err
	}
	if err != nil {
		return 0, err
	}
	if info.Size() > labelBytesMax {
		return 0, want.withRemedy(fmt.Errorf("its %s is damaged: it has %d bytes", labelName, info.Size()))
	}
	data, err := os.ReadFile(path)
	if err != nil && !isCorruption(err) {
		return 0, err
	}
	if err == nil {
		format, err = want.check(data)
	}
	if err != nil {
		format = want.formatByCopy(dir, data)
	}
	if format == 0 {
		return 0, want.withRemedy(err)
	}
	return format, nil
}

// withRemedy is for any refusal of a label. It has no checksum, so a damaged one may look like another's.
func (want label) withRemedy(refusal error) error {
	text, _ := json.Marshal(want) // strings and numbers always encode
	return fmt.Errorf("%w. But if this replica last ran on this very folder, with this release, only %s is damaged: "+
		"keep the folder, and replace that file by one with the line %s", refusal, labelName, text)
}

// check returns the format of a label that this release may open.
func (want label) check(data []byte) (int, error) {
	// A later release's label may differ in anything but this.
	var format struct {
		Format int `json:"format"`
	}
	switch err := json.Unmarshal(data, &format); {
	case err != nil: // it is reported below
	case format.Format < release.FolderMin:
		return 0, fmt.Errorf("has format %d, from before release 0.1.0, which no release reads; it is left untouched. "+
			"Let the build that wrote it hand over its writes, or start on an empty folder", format.Format)
	case format.Format > want.Format:
		return 0, fmt.Errorf("has format %d, from a later release than %s, which reads up to %d; it is left untouched. "+
			"Run the release that wrote it, or a later one", format.Format, release.Name, want.Format)
	}
	var got label
	switch err := json.Unmarshal(data, &got); {
	case err != nil:
		return 0, fmt.Errorf("its %s is damaged: %w", labelName, err)
	case got.Cluster != want.Cluster:
		return 0, fmt.Errorf("belongs to another cluster (%q, not %q); choose another folder",
			got.Cluster, want.Cluster)
	case got.Replica != want.Replica:
		return 0, fmt.Errorf("belongs to another replica (%q, not %q); use its identity, or choose another folder",
			got.Replica, want.Replica)
	}
	return got.Format, nil
}

func checkUnused(dir string) error {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.Name() == newLabelName }) {
		return nil
	}
	for _, e := range entries {
		if !slices.Contains(harmless, e.Name()) {
			return fmt.Errorf("not an Emberline folder: it holds %q but no %s; choose an empty folder", e.Name(), labelName)
		}
	}
	return nil
}

// beginFolder prepares dir for new stores. The label gets its real name only once they
// exist, so a labelled folder without tentative writes has lost them, and an unlabelled
// one has never acknowledged anything.
func beginFolder(dir string, l label) error {
	for _, name := range []string{writesName, historyName} {
		if err := os.RemoveAll(filepath.Join(dir, name)); err != nil {
			return err
		}
	}
	file, err := os.Create(filepath.Join(dir, newLabelName))
	if err != nil {
		return err
	}
	if err := errors.Join(l.write(file), file.Sync(), file.Close()); err != nil {
		return err
	}
	return disk.SyncDir(dir)
}

func finishFolder(dir string) error {
	if err := disk.Rename(filepath.Join(dir, newLabelName), filepath.Join(dir, labelName)); err != nil {
		return err
	}
	return disk.SyncDir(dir)
}

// syncParents makes the way to a folder durable. Whoever has made or moved it may have been killed
// first, so each start does that. A parent that can't be read is no reason not to start.
func syncParents(dir string) {
	for dir, _ = filepath.Abs(dir); dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		_ = disk.SyncDir(filepath.Dir(dir))
	}
}

package disk

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// Save is Replace for a file that a user has named. It follows symbolic links, and keeps the
// permissions of the file that it replaces. It writes straight to a pipe or a device.
func Save(path string, write func(io.Writer) error) error {
	mode := ownerOnly
	switch old, err := os.Stat(path); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case !old.Mode().IsRegular():
		return writeThrough(path, old.Mode(), write)
	default:
		mode = old.Mode().Perm()
	}
	path, err := followLinks(path)
	if err != nil {
		return err
	}
	return replace(path, mode, write)
}

func writeThrough(path string, mode fs.FileMode, write func(io.Writer) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	err = write(file)
	if err == nil && mode.Type() == fs.ModeDevice { // a disk; pipes and terminals have nothing to sync
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// followLinks returns the name that a path leads to, even if no file has that name yet.
// The path must have no loop, which os.Stat would report.
func followLinks(path string) (string, error) {
	for {
		dir, name := filepath.Split(path)
		dir, err := filepath.EvalSymlinks(dir + ".")
		if err != nil {
			return "", err
		}
		path = filepath.Join(dir, name)
		target, err := os.Readlink(path)
		if err != nil {
			return path, nil // it is no link
		}
		if path = target; !filepath.IsAbs(target) {
			path = dir + string(filepath.Separator) + target // Join would drop a ".." that follows a link
		}
	}
}

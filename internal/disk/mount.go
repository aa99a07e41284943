package disk

import "path/filepath"

// resolve returns a path's longest start that exists, without links, and the rest.
func resolve(path string) (existing, rest string) {
	path, _ = filepath.Abs(path) // without a working folder nothing can be opened either
	for path != filepath.Dir(path) {
		if existing, err := filepath.EvalSymlinks(path); err == nil {
			return existing, rest
		}
		path, rest = filepath.Dir(path), filepath.Join(filepath.Base(path), rest)
	}
	return path, rest
}

// IsUnder reports whether a path leads to dir, or into it. Neither need exist.
func IsUnder(path, dir string) bool {
	within, err := filepath.Rel(filepath.Join(resolve(dir)), filepath.Join(resolve(path)))
	return err == nil && filepath.IsLocal(within)
}

// MountPoint returns where the file system begins that has a path, or would get it.
func MountPoint(path string) string {
	path, _ = resolve(path)
	for path != filepath.Dir(path) && onOneDevice(path, filepath.Dir(path)) {
		path = filepath.Dir(path)
	}
	return path
}

package node

import (
	"bytes"
	"encoding/hex"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// This file turns what strace has seen a process do into the files that a power cut could have left.
// It grants only what POSIX does: a file's data lasts once that file is synced, and its name once its folder is.

const tracedCalls = "openat,close,write,pwrite64,ftruncate,fsync,fdatasync,mkdirat,unlinkat,renameat,renameat2,statfs"

// A call is a system call that has succeeded.
type call struct {
	name   string
	args   []string
	result int
	began  int // the number of calls that had ended by then
}

func (c call) isSync() bool { return c.name == "fsync" || c.name == "fdatasync" }

func (c call) number(arg int) int {
	n, _ := strconv.Atoi(c.args[arg]) // AT_FDCWD gives zero, which is no file of ours
	return n
}

func (c call) bytes(arg int) []byte {
	data, _ := hex.DecodeString(strings.ReplaceAll(strings.Trim(c.args[arg], `"`), `\x`, ""))
	return data
}

var (
	callBegins = regexp.MustCompile(`^(\d+) +(?:(\w+)\(|<\.\.\. (\w+) resumed>)`)
	callEnds   = regexp.MustCompile(`\) += (\d+)( \(.*\))?$`)
)

// parseTrace returns the calls in the order of their ends. A close counts from its start, when its number is free again.
func parseTrace(trace string) (calls []call) {
	unfinished := map[string]call{} // by thread
	for line := range strings.SplitSeq(trace, "\n") {
		head := callBegins.FindStringSubmatch(line[:min(len(line), 64)])
		if head == nil {
			continue
		}
		c, rest := call{name: head[2], began: len(calls)}, line[len(head[0]):]
		if c.name == "" {
			c = unfinished[head[1]]
			rest = c.args[0] + rest
		}
		if start, ok := strings.CutSuffix(rest, " <unfinished ...>"); ok {
			c.args = []string{start}
			if unfinished[head[1]] = c; c.name == "close" {
				calls = append(calls, c)
			}
		} else if end := callEnds.FindStringSubmatch(rest[max(0, len(rest)-96):]); end != nil && head[3] != "close" {
			c.args = strings.Split(strings.TrimSuffix(rest, end[0]), ", ")
			c.result, _ = strconv.Atoi(end[1])
			calls = append(calls, c)
		}
	}
	return calls
}

// An image has the contents of files by their paths. The path of a folder ends in a slash.
type image map[string][]byte

// The ballast is large, and nobody reads it. So an image has only its name.
const ballast, ballastBytes = "BALLAST", 8 << 20

func readImage(t *testing.T, root string) image {
	files := image{}
	mustDo(t, fs.WalkDir(os.DirFS(root), ".", func(path string, e fs.DirEntry, err error) error {
		switch {
		case err != nil || path == ".":
		case e.IsDir():
			files[path+"/"] = nil
		case e.Name() == ballast:
			files[path] = nil
		default:
			files[path], err = os.ReadFile(filepath.Join(root, path))
		}
		return err
	}))
	return files
}

func (files image) paths() []string { return slices.Sorted(maps.Keys(files)) }

func (files image) write(t *testing.T) (root string) {
	root = t.TempDir()
	for _, name := range files.paths() {
		path := filepath.Join(root, name)
		if strings.HasSuffix(name, "/") {
			mustDo(t, os.Mkdir(path, 0o700))
		} else if mustDo(t, os.WriteFile(path, files[name], 0o600)); filepath.Base(name) == ballast {
			mustDo(t, os.Truncate(path, ballastBytes))
		} else if filepath.Base(name) == InstanceFile { // an image stands for the same disk, and not for a copy
			mustDo(t, os.Truncate(path, 0))
		}
	}
	return root
}

// An inode is a file or a folder.
type inode struct {
	synced, now contents
	unsynced    []change
}

type contents struct {
	data  []byte
	names map[string]*inode // nil in a file
}

func (c contents) clone() contents { return contents{bytes.Clone(c.data), maps.Clone(c.names)} }

type changeKind int

const (
	ofData changeKind = iota
	naming
	removal
)

// A change reaches the disk whole or not at all.
type change struct {
	at    int // the number of its call
	kind  changeKind
	apply func(*contents)
}

func newInode(isDir bool) *inode {
	if isDir {
		return &inode{synced: contents{names: map[string]*inode{}}, now: contents{names: map[string]*inode{}}}
	}
	return new(inode)
}

// A pageCache knows what is on the disk, and what may yet get there.
type pageCache struct {
	root  *inode
	calls int // so far, over all processes
}

func newPageCache(files image) *pageCache {
	p := &pageCache{root: newInode(true)}
	for _, path := range files.paths() {
		dir, name := walk(p.root, path)
		n := newInode(strings.HasSuffix(path, "/"))
		n.synced.data, n.now.data = bytes.Clone(files[path]), bytes.Clone(files[path])
		dir.synced.names[name], dir.now.names[name] = n, n
	}
	return p
}

// walk returns the folder that a relative path ends in, and the name there.
func walk(dir *inode, path string) (*inode, string) {
	parts := strings.Split(filepath.Clean(path), "/")
	for _, part := range parts[:len(parts)-1] {
		dir = dir.now.names[part]
	}
	return dir, parts[len(parts)-1]
}

func (p *pageCache) change(n *inode, kind changeKind, apply func(*contents)) {
	apply(&n.now)
	n.unsynced = append(n.unsynced, change{p.calls, kind, apply})
}

func resize(c *contents, size int) {
	c.data = append(c.data[:min(size, len(c.data))], make([]byte, max(0, size-len(c.data)))...)
}

const sectorBytes = 4096

func (p *pageCache) write(n *inode, offset int, data []byte) {
	for len(data) > 0 {
		at, sector := offset, data[:min(len(data), sectorBytes-offset%sectorBytes)]
		p.change(n, ofData, func(c *contents) {
			resize(c, max(len(c.data), at+len(sector)))
			copy(c.data[at:], sector)
		})
		offset, data = offset+len(sector), data[len(sector):]
	}
}

type openFile struct {
	*inode
	name   string
	offset int
}

// play follows one process, for which the files lay at root. It tells of what that wrote to its standard
// output, and of each moment just before a sync ends. Those have the most at stake, and the least on disk.
func (p *pageCache) play(root string, calls []call, said func([]byte), atRisk func(call int, syncing string)) {
	first, open := p.calls, map[int]*openFile{}
	resolve := func(c call, arg int) (*inode, string) {
		path := string(c.bytes(arg + 1))
		if rest, ours := strings.CutPrefix(path, root+"/"); ours {
			return walk(p.root, rest)
		} else if from := open[c.number(arg)]; from != nil && !filepath.IsAbs(path) {
			return walk(from.inode, path)
		}
		return nil, ""
	}
	for i, c := range calls {
		switch file := open[c.number(0)]; {
		case c.name == "openat" || c.name == "mkdirat":
			dir, name := resolve(c, 0)
			if dir == nil {
				break
			}
			n := dir.now.names[name]
			if n == nil && c.name == "openat" && !strings.Contains(c.args[2], "O_CREAT") {
				break // another thread has removed it, and was quicker to return
			} else if n == nil {
				n = newInode(c.name == "mkdirat")
				p.change(dir, naming, func(c *contents) { c.names[name] = n })
			} else if strings.Contains(c.args[2], "O_TRUNC") {
				p.change(n, ofData, func(c *contents) { c.data = nil })
			}
			if c.name == "openat" {
				open[c.result] = &openFile{inode: n, name: name}
			}
		case c.name == "unlinkat":
			if dir, name := resolve(c, 0); dir != nil {
				p.change(dir, removal, func(c *contents) { delete(c.names, name) })
			}
		case strings.HasPrefix(c.name, "renameat"):
			if dir, from := resolve(c, 0); dir != nil {
				_, to := resolve(c, 2) // nothing is moved to another folder
				n := dir.now.names[from]
				p.change(dir, naming, func(c *contents) { delete(c.names, from); c.names[to] = n })
			}
		case c.name == "write" && c.number(0) == 1:
			said(c.bytes(1))
		case file == nil:
		case c.name == "close":
			delete(open, c.number(0))
		case file.name == ballast:
		case c.name == "write":
			p.write(file.inode, file.offset, c.bytes(1)[:c.result])
			file.offset += c.result
		case c.name == "pwrite64":
			p.write(file.inode, c.number(3), c.bytes(1)[:c.result])
		case c.name == "ftruncate":
			p.change(file.inode, ofData, func(f *contents) { resize(f, c.number(1)) })
		case c.isSync():
			atRisk(i, file.name)
			for ; len(file.unsynced) > 0 && file.unsynced[0].at < first+c.began; file.unsynced = file.unsynced[1:] {
				file.unsynced[0].apply(&file.synced)
			}
		}
		p.calls++
	}
}

// A loss says which of the changes that were not synced have reached the disk all the same.
type loss struct {
	name  string
	keeps func(change, *rand.Rand) bool
}

var (
	lossOfNothing = loss{"nothing lost", func(change, *rand.Rand) bool { return true }}
	lossOfSome    = loss{"some lost", func(_ change, rng *rand.Rand) bool { return rng.IntN(2) == 0 }}
	losses        = []loss{
		{"all lost", func(change, *rand.Rand) bool { return false }},
		{"data lost", func(c change, _ *rand.Rand) bool { return c.kind != ofData }},
		{"only removals kept", func(c change, _ *rand.Rand) bool { return c.kind == removal }},
		lossOfSome,
		lossOfNothing,
	}
)

// after returns what a power cut would leave now.
func (p *pageCache) after(l loss, seed int) image {
	files, rng := image{}, rand.New(rand.NewPCG(uint64(seed), 0))
	var visit func(path string, n *inode)
	visit = func(path string, n *inode) {
		left := n.synced.clone()
		for _, c := range n.unsynced {
			if l.keeps(c, rng) {
				c.apply(&left)
			}
		}
		if left.names != nil && path != "" {
			path += "/"
		}
		files[path] = left.data
		for _, name := range slices.Sorted(maps.Keys(left.names)) {
			visit(path+name, left.names[name])
		}
	}
	visit("", p.root)
	delete(files, "")
	return files
}

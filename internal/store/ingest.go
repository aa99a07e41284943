package store

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble copies a batch into its write-ahead log, and later into tables. A flood of commits is spared
// that: its edits are written as tables at once, and Pebble takes those in, all or none.

// ingestBytesMin is about where Pebble would give a batch tables of its own anyway.
const ingestBytesMin = memTableBytes / 2

// asTables sorts edits into one table for each prefix, so that most tables overlap nothing that is there.
// It returns nil if the order of the edits could matter.
func asTables(edits []Edit) (tables [][]Edit) {
	edits = slices.SortedFunc(slices.Values(edits), func(a, b Edit) int { return strings.Compare(a.Key, b.Key) })
	for i, e := range edits {
		withinPrefix := e.Key != "" && e.Key < tallyKey && (e.Value != nil || e.End > e.Key && e.End[0] == e.Key[0] && e.End <= tallyKey)
		if !withinPrefix || i > 0 && (e.Key == edits[i-1].Key || e.Key < edits[i-1].End) {
			return nil
		} else if i == 0 || e.Key[0] != edits[i-1].Key[0] {
			tables = append(tables, nil)
		}
		tables[len(tables)-1] = append(tables[len(tables)-1], e)
	}
	return tables
}

// ingest commits tables as the batch with a number. A crash may leave their files, which the next one replaces.
func (kv *pebbleKV) ingest(db *pebble.DB, number uint64, tables [][]Edit) error {
	var paths []string
	buffer := tableBuffers.Get().(*bufio.Writer)
	defer tableBuffers.Put(buffer)
	for i, edits := range tables {
		paths = append(paths, kv.options.FS.PathJoin(kv.dir, fmt.Sprint("INCOMING-", i)))
		file, err := kv.options.FS.Create(paths[i], vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		buffer.Reset(file)
		w := sstable.NewWriter(objstorageprovider.NewFileWritable(gathered{file, buffer}), kv.options.MakeWriterOptions(0, db.TableFormat()))
		for _, e := range edits {
			if e.Value != nil {
				err = errors.Join(err, w.Set([]byte(e.Key), e.Value))
			} else {
				err = errors.Join(err, w.DeleteRange([]byte(e.Key), []byte(e.End)))
			}
		}
		if i == len(tables)-1 {
			err = errors.Join(err, w.Merge([]byte(tallyKey), tally{count: 1, highest: number}.encode()))
		}
		if err := errors.Join(err, w.Close()); err != nil { // which syncs the file
			return err
		}
	}
	return db.Ingest(context.Background(), paths)
}

// A gathered file is written in large pieces, for which the kernel takes under half of the time that it does for Pebble's own.
type gathered struct {
	vfs.File
	buffer *bufio.Writer
}

var tableBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 256<<10) }}

func (f gathered) Write(p []byte) (int, error) { return f.buffer.Write(p) }

func (f gathered) Sync() error {
	if err := f.buffer.Flush(); err != nil {
		return err
	}
	return f.File.Sync()
}

package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"emberline/internal/disk"
)

// A guard turns Pebble's fatal errors into returned ones.
//
// When a write or a sync fails, Pebble panics, or calls Fatalf and counts on it not to
// return, or retries for ever; often on a goroutine of its own and with its locks held.
// If Fatalf did return, a batch that is not on disk would be reported as committed. So
// the guard halts the store: it blocks that goroutine for good, and every call into Pebble
// runs on a goroutine that its caller can walk away from. A halted store changes no file
// again, just as after a crash, so its folder may be opened anew. It keeps its files open until the process exits.
type guard struct {
	mu      sync.Mutex
	err     error // the first failure; no call starts after it
	haltErr error
	halted  chan struct{} // closed once haltErr is set

	changing sync.RWMutex // read-locked by each change to a file, and locked for good by a halt

	room atomic.Pointer[room] // nil until the store is open, and unless it is a Folder's
}

func newGuard() *guard { return &guard{halted: make(chan struct{})} }

func (g *guard) fail(err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.err == nil {
		g.err = err
	}
}

func (g *guard) halt(cause error) {
	err := fmt.Errorf("the store has stopped: %w", cause)
	g.fail(err)
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.haltErr == nil {
		g.haltErr = err
		g.changing.Lock()
		close(g.halted)
	}
}

// haltHere halts the store, and never returns.
func (g *guard) haltHere(cause error) {
	g.halt(cause)
	select {}
}

// change makes a change to a file, when there is room for it. In a store that has halted it never returns.
func (g *guard) change(operation func() error) error {
	return g.room.Load().await(func() error {
		g.changing.RLock()
		defer g.changing.RUnlock()
		return operation()
	})
}

// haltOn returns only if err is nil.
func (g *guard) haltOn(err error) error {
	if err != nil {
		g.haltHere(err)
	}
	return nil
}

func (g *guard) do(call func() error) error {
	_, err := guarded(g, func() (struct{}, error) { return struct{}{}, call() })
	return err
}

// guarded makes a call into Pebble, unless the store has failed.
func guarded[T any](g *guard, call func() (T, error)) (zero T, err error) {
	g.mu.Lock()
	err = g.err
	g.mu.Unlock()
	if err != nil {
		return zero, err
	}
	return unlessHalted(g, call)
}

// unlessHalted makes a call into Pebble, and gives up on it if the store halts.
func unlessHalted[T any](g *guard, call func() (T, error)) (zero T, err error) {
	select {
	case <-g.halted:
		return zero, g.haltErr
	default:
	}
	var result T
	done := make(chan error, 1)
	go func() {
		defer func() {
			if cause := recover(); cause != nil {
				g.halt(fmt.Errorf("panic: %v", cause))
			}
		}()
		var err error
		result, err = call()
		done <- err
	}()
	select {
	case <-g.halted:
		return zero, g.haltErr
	case err := <-done:
		if isCorruption(err) {
			return zero, corruptf("%w", err)
		}
		return result, err
	}
}

// isCorruption counts a read that the disk has failed too. That is how a bad sector shows, and
// any wrong checksum on a file system that keeps its own. A read that ends early has met a file that was cut short.
func isCorruption(err error) bool {
	failed, ok := errors.AsType[*fs.PathError](err)
	return ok && failed.Op == "read" && disk.IsBadSector(failed.Err) || pebble.IsCorruptionError(err) ||
		errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

// backgroundError hears of failed flushes and compactions. Corruption fails the store
// without halting it, so that it can be closed and set aside.
func (g *guard) backgroundError(err error) {
	if isCorruption(err) {
		g.fail(corruptf("%w", err))
		return
	}
	g.haltHere(err)
}

// Fatalf implements pebble.Logger.
func (g *guard) Fatalf(format string, args ...any) { g.haltHere(fmt.Errorf(format, args...)) }

// Errorf implements pebble.Logger. Errors that matter also arrive by another way.
func (g *guard) Errorf(string, ...any) {}

// Infof implements pebble.Logger.
func (g *guard) Infof(string, ...any) {}

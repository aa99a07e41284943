package cluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shirou/gopsutil/v4/process"
)

const strayTimeout = 30 * time.Second

// A child is a process that this one started and will reap, so that signalling
// it can never hit a stranger with the same pid.
type child struct {
	process *os.Process
	logPath string
	silent  atomic.Bool // its end needs no note
	exited  chan struct{}
	state   *os.ProcessState // set before exited is closed
}

// startChild appends the child's output to a log, and calls onExit before it closes exited.
func startChild(binary string, args []string, logPath string, attributes *syscall.SysProcAttr, onExit func()) (*child, error) {
	log, err := openLog(logPath)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd := exec.Command(binary, args...)
	// A voter's counter stays with the cluster's own files, which no fault puts back.
	counters := filepath.Join(filepath.Dir(logPath), "..", "counters")
	if err := os.MkdirAll(counters, 0o700); err != nil {
		return nil, err
	}
	cmd.Env = append(os.Environ(), "EMBERLINE_COUNTER_DIR="+counters)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, attributes

	c := &child{logPath: logPath, exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// Linux kills the child when the thread that started it ends, not the process.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := cmd.Start()
		c.process = cmd.Process
		started <- err
		if err != nil {
			return
		}
		_ = cmd.Wait() // ProcessState tells the same
		c.state = cmd.ProcessState
		c.noteEnd()
		onExit()
		close(c.exited)
	}()
	return c, <-started
}

// noteEnd puts into the log how the child ended, unless the lab killed it or has let it go. A signal leaves no other trace.
func (c *child) noteEnd() {
	if c.silent.Load() {
		return
	}
	if log, err := openLog(c.logPath); err == nil {
		defer log.Close()
		fmt.Fprintf(log, "lab: process %d ended: %v\n", c.process.Pid, c.state)
	}
}

// kill returns once the child is gone.
func (c *child) kill() error {
	select {
	case <-c.exited:
		return nil
	default:
	}
	c.silent.Store(true)
	if err := c.process.Kill(); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	<-c.exited
	return nil
}

func openLog(path string) (*os.File, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return nil, err
	}
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
}

// sweep ends whatever is left of a lab whose owner is gone or stuck.
func sweep(m manifest) error {
	var errs []error
	if m.PID != os.Getpid() { // a new daemon may have been given the old one's pid
		errs = append(errs, killStray(m.PID, daemonArgs(m.Dir)))
	}
	for _, r := range m.Replicas {
		errs = append(errs, killStray(r.PID, serveArgs(r.Dir)))
	}
	return errors.Join(errs...)
}

// killStray ends a process known only from lab.json, if the pid is still that process's.
func killStray(pid int, args []string) error {
	stray := &process.Process{Pid: int32(pid)}
	for deadline := time.Now().Add(strayTimeout); runsWith(stray, args); time.Sleep(pollEvery) {
		err := stray.Kill() // fails if it has just ended by itself
		if time.Now().After(deadline) {
			return errors.Join(fmt.Errorf("process %d does not end", pid), err)
		}
	}
	return nil
}

// runsWith reports whether a process's arguments begin with args. A zombie has none.
func runsWith(p *process.Process, args []string) bool {
	if p.Pid <= 0 {
		return false
	}
	line, err := p.CmdlineSlice()
	return err == nil && argsBegin(line, args)
}

func argsBegin(line, args []string) bool {
	return len(line) > len(args) && slices.Equal(line[1:1+len(args)], args)
}

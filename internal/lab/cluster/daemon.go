package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
)

const daemonLog = "lab.log"

// daemonArgs is the command line under which the running executable must call Daemon.
func daemonArgs(dir string) []string { return []string{"daemon", dir} }

// Detach is Up for a lab that outlives this process. It runs the current
// executable again as `daemon DIR`, which must call Daemon.
func Detach(ctx context.Context, spec Spec) (*Cluster, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	return DetachWith(ctx, self, spec)
}

// DetachWith leaves the lab to some emberlab, which makes the keys and folders in its own build's formats.
func DetachWith(ctx context.Context, emberlab string, spec Spec) (*Cluster, error) {
	spec, err := spec.resolve()
	if err != nil {
		return nil, err
	}
	daemon, report, err := startDaemon(emberlab, spec)
	if err != nil {
		return nil, fmt.Errorf("start the lab's daemon: %w", err)
	}
	// Without its reader the daemon can't report, and takes the lab down again.
	defer context.AfterFunc(ctx, func() { report.Close() })()

	var a answer
	if err := json.NewDecoder(report).Decode(&a); err != nil {
		_ = daemon.Process.Signal(os.Interrupt) // only hurries it
		exit := daemon.Wait()
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		return nil, fmt.Errorf("the lab's daemon ended (%v); %s", exit, logTail(filepath.Join(spec.Dir, logsDir, daemonLog)))
	}
	if a.Error != "" {
		_ = daemon.Wait() // its exit status adds nothing to its report
		return nil, errors.New(a.Error)
	}
	go daemon.Wait() // leaves no zombie, should this process outlive it
	return Open(spec.Dir)
}

func startDaemon(emberlab string, spec Spec) (daemon *exec.Cmd, report io.ReadCloser, err error) {
	encoded, err := json.Marshal(spec)
	if err != nil {
		return nil, nil, err
	}
	log, err := openLog(filepath.Join(spec.Dir, logsDir, daemonLog))
	if err != nil {
		return nil, nil, err
	}
	defer log.Close()
	daemon = exec.Command(emberlab, daemonArgs(spec.Dir)...)
	daemon.Stdin, daemon.Stderr, daemon.SysProcAttr = bytes.NewReader(encoded), log, daemonAttributes()
	if report, err = daemon.StdoutPipe(); err != nil {
		return nil, nil, err
	}
	return daemon, report, daemon.Start()
}

// Daemon is the other end of Detach. It reads a spec from standard input,
// reports on standard output, and owns the lab until Down or the end of ctx.
func Daemon(ctx context.Context, dir string) error {
	var spec Spec
	if err := json.NewDecoder(os.Stdin).Decode(&spec); err != nil {
		return fmt.Errorf("read the lab's spec: %w", err)
	}
	spec.Dir = dir
	report := json.NewEncoder(os.Stdout)
	l, err := startLab(ctx, spec)
	if err != nil {
		return errors.Join(err, report.Encode(answer{Error: err.Error()}))
	}
	if err := report.Encode(answer{}); err != nil {
		return errors.Join(err, l.close())
	}
	select {
	case <-ctx.Done():
	case <-l.done:
	}
	return l.close()
}

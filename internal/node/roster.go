package node

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/commit"
	"emberline/internal/disk"
	"emberline/internal/replica"
	"emberline/internal/trust"
)

// rosterFile lies beside a voter's key, and holds the cluster's name and the last roster.
// A data folder may be wiped or come from a backup. This tells the voter whom to ask then.
const rosterFile = "roster"

// checkedRosterFile holds the same, and then a checksum, for which release 0.1.0 leaves no room in rosterFile.
const checkedRosterFile = "roster.checked"

func saveRoster(keyDir string, id *trust.Identity, r commit.Roster) error {
	data := append([]byte(id.Cluster), r.Encode()...)
	if err := trust.WriteSecret(filepath.Join(keyDir, checkedRosterFile), withChecksum(data)); err != nil {
		return err
	}
	return trust.WriteSecret(filepath.Join(keyDir, rosterFile), data)
}

func withChecksum(data []byte) []byte {
	return binary.BigEndian.AppendUint32(slices.Clip(data), crc32.ChecksumIEEE(data))
}

// checkedRoster returns a zero roster if that copy is missing or damaged.
func checkedRoster(keyDir string, id *trust.Identity) (r commit.Roster) {
	file, _ := disk.ReadFile(filepath.Join(keyDir, checkedRosterFile))
	data := file[:max(0, len(file)-crc32.Size)]
	if encoded, ours := bytes.CutPrefix(data, []byte(id.Cluster)); ours && bytes.Equal(file, withChecksum(data)) {
		r, _ = commit.DecodeRoster(encoded)
	}
	return r
}

// KeptRoster returns the last roster that a voter has saved beside its key, if any.
func KeptRoster(keyDir string, id *trust.Identity) (commit.Roster, error) {
	plain, err := plainRoster(keyDir, id)
	// The plain file is the later one only if release 0.1.0 or an operator has written it. It then
	// differs in both its epoch and its members, which one flipped bit can't bring about.
	if checked := checkedRoster(keyDir, id); err == nil && checked.Epoch != 0 && !plain.Follows(checked) {
		return checked, nil
	}
	return plain, err
}

func plainRoster(keyDir string, id *trust.Identity) (commit.Roster, error) {
	path := filepath.Join(keyDir, rosterFile)
	data, err := disk.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return commit.Roster{}, nil
	} else if err != nil {
		return commit.Roster{}, err
	}
	data, ours := bytes.CutPrefix(data, []byte(id.Cluster))
	if !ours {
		return commit.Roster{}, fmt.Errorf("%s is damaged or another cluster's; replace it with another voter's", path)
	}
	r, err := commit.DecodeRoster(data)
	if err != nil {
		return r, fmt.Errorf("%s is damaged; replace it with another voter's: %w", path, err)
	}
	return r, nil
}

// keptRoster also mends whichever of the two files is behind or damaged.
func (c *Config) keptRoster() (commit.Roster, error) {
	if !c.isVoter() {
		return commit.Roster{}, nil
	}
	r, err := KeptRoster(c.KeyDir, c.Identity)
	if err != nil {
		return r, err
	}
	plain, _ := plainRoster(c.KeyDir, c.Identity)
	if !bytes.Equal(plain.Encode(), checkedRoster(c.KeyDir, c.Identity).Encode()) {
		c.Log.Warn("the two files of the roster differ, so both are written again", "epoch", r.Epoch)
		if err := saveRoster(c.KeyDir, c.Identity, r); err != nil {
			c.Log.Warn("can't write the roster", "err", err) // the next start will choose as this one has
		}
	}
	return r, nil
}

// VoterOf names the holder of an identity as a roster does.
func VoterOf(id *trust.Identity) commit.Voter { return commit.Voter{Name: id.Name, Key: id.KeyID()} }

// ChangeGroup has the commit group promote or remove the named member, or hand the primary
// over. A commit.Refusal means that nothing has changed. If ctx ends first, it still may.
func (n *Node) ChangeGroup(ctx context.Context, op commit.Op, name string) error {
	sh := n.shell.Load()
	select { // a replica answers clients before it has read its disk, and knows no group until then
	case <-sh.loaded:
	case <-sh.ctx.Done():
	case <-ctx.Done():
	}
	return sh.changeGroup(ctx, op, name)
}

func (sh *shell) changeGroup(ctx context.Context, op commit.Op, name string) error {
	var group *commit.Group
	var errand *commit.Errand
	if err := sh.call(func(*replica.Service) (err error) {
		if group, err = (replica.Reporter{Replica: sh.replica}).Group(); err == nil {
			errand, err = group.Begin(op, name)
		}
		return err
	}); err != nil {
		return err
	}
	defer sh.step(replica.Call(func(*replica.Service) error { group.End(errand); return nil }))
	err := sh.poll(ctx, func(replica.Reporter) (bool, error) { return group.Outcome(errand) })
	if op == commit.RemoveLost && errors.Is(err, context.DeadlineExceeded) {
		sh.look(func(replica.Reporter) { err = Unfinished(group.Awaited(errand)) })
	}
	return err
}

// Unfinished says what the removal of lost voters was waiting for when its time ran out.
type Unfinished string

func (u Unfinished) Error() string { return string(u) }

// leavePatience bounds what a handover may add to a shutdown.
const leavePatience = 2 * time.Second

// handOverIfPrimary spares the group an election, and sees the writes that were waiting here
// committed by the successor. If that fails, stopping is no worse than a crash.
func (sh *shell) handOverIfPrimary() {
	var heirs bool
	var waiting []bayou.Name
	sh.look(func(r replica.Reporter) {
		log, group := r.Inspect()
		heirs = group != nil && group.LeadTerm() != 0 && len(group.Roster().Voters) > 1
		waiting = log.Tips()
	})
	if !heirs {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), leavePatience)
	defer cancel()
	err := sh.changeGroup(ctx, commit.HandOver, "")
	if err == nil {
		err = sh.poll(ctx, func(r replica.Reporter) (bool, error) { return uncommitted(r, waiting) == 0, nil })
	}
	if err != nil {
		sh.cfg.Log.Warn("stopping without a complete handover", "err", err)
	}
}

package node

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/commit"
	"emberline/internal/commit/quorum"
	"emberline/internal/disk"
	"emberline/internal/replica"
	"emberline/internal/trust"
)

// rosterFile lies beside a voter's key, and holds the cluster's name, the last roster and a checksum.
// A data folder may be wiped or come from a backup. This tells the voter whom to ask then.
const rosterFile = "roster"

// rosterCopyFile stands in for a rosterFile that is damaged. It is written first, and so is never the older.
const rosterCopyFile = "roster.copy"

// formerRosterFile had the checksum in homes from before folder format 7, whose rosterFile has none.
const formerRosterFile = "roster.checked"

func saveRoster(keyDir string, id *trust.Identity, r commit.Roster) error {
	file := withChecksum(append([]byte(id.Cluster), r.Encode()...))
	err := trust.WriteSecret(filepath.Join(keyDir, rosterCopyFile), file)
	if err == nil {
		err = trust.WriteSecret(filepath.Join(keyDir, rosterFile), file)
	}
	if err == nil {
		_ = os.Remove(filepath.Join(keyDir, formerRosterFile)) // if it stays, it is not read again
	}
	return err
}

func withChecksum(data []byte) []byte {
	return binary.BigEndian.AppendUint32(slices.Clip(data), crc32.ChecksumIEEE(data))
}

// withoutChecksum returns nil if the file's checksum is missing or wrong.
func withoutChecksum(file []byte) []byte {
	if data := file[:max(0, len(file)-crc32.Size)]; bytes.Equal(file, withChecksum(data)) {
		return data
	}
	return nil
}

// KeptRoster returns the last roster that a voter has saved beside its key, if any.
func KeptRoster(keyDir string, id *trust.Identity) (commit.Roster, error) {
	path := filepath.Join(keyDir, rosterFile)
	file, err := disk.ReadFile(path)
	if (err == nil || disk.IsBadSector(err)) && withoutChecksum(file) == nil {
		if spare, _ := disk.ReadFile(filepath.Join(keyDir, rosterCopyFile)); withoutChecksum(spare) != nil {
			file, err = spare, nil
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return commit.Roster{}, err
	}
	decode := func(data []byte) (commit.Roster, error) {
		encoded, ours := bytes.CutPrefix(data, []byte(id.Cluster))
		r, err := quorum.DecodeRoster(encoded)
		if !ours || err != nil {
			return commit.Roster{}, fmt.Errorf("%s is damaged or another cluster's; replace it with another voter's", path)
		}
		return r, nil
	}
	if data := withoutChecksum(file); data != nil {
		return decode(data)
	}
	var plain commit.Roster
	if err == nil {
		if plain, err = decode(file); err != nil {
			return plain, err
		}
	}
	// Of an old home's two files, the plain one is the later only if it differs in both its epoch
	// and its members, which one flipped bit can't bring about.
	former, _ := disk.ReadFile(filepath.Join(keyDir, formerRosterFile))
	if checked, err := decode(withoutChecksum(former)); err == nil && !plain.Follows(checked) {
		return checked, nil
	}
	return plain, nil
}

// keptRoster also mends the file and its copy, and gives that of an old home its checksum.
func (c *Config) keptRoster() (commit.Roster, error) {
	if !c.isVoter() {
		return commit.Roster{}, nil
	}
	r, err := KeptRoster(c.KeyDir, c.Identity)
	file, _ := disk.ReadFile(filepath.Join(c.KeyDir, rosterFile))
	spare, _ := disk.ReadFile(filepath.Join(c.KeyDir, rosterCopyFile))
	if r.Epoch != 0 && (withoutChecksum(file) == nil || !bytes.Equal(file, spare)) {
		if err := saveRoster(c.KeyDir, c.Identity, r); err != nil {
			c.Log.Warn("can't write the roster", "err", err) // the next start will choose as this one has
		}
	}
	return r, err
}

// VoterOf names the holder of an identity as a roster does.
func VoterOf(id *trust.Identity) commit.Voter { return commit.Voter{Name: id.Name, Key: id.KeyID()} }

// ChangeGroup has the commit group promote or remove the named member, or hand the primary
// over. A commit.Refusal means that nothing has changed. If ctx ends first, it still may.
// allowed may be nil; see commit.AdminRequest. It must take no lock.
func (n *Node) ChangeGroup(ctx context.Context, op commit.Op, name string, allowed func() error) error {
	sh := n.shell.Load()
	select { // a replica answers clients before it has read its disk, and knows no group until then
	case <-sh.loaded:
	case <-sh.ctx.Done():
	case <-ctx.Done():
	}
	return sh.changeGroup(ctx, op, name, allowed)
}

func (sh *shell) changeGroup(ctx context.Context, op commit.Op, name string, allowed func() error) error {
	var group *commit.Group
	var request *commit.AdminRequest
	if err := sh.call(func(*replica.Service) (err error) {
		r := replica.Reporter{Replica: sh.replica}
		if group, err = r.Group(); err == nil && (op == commit.Remove || op == commit.RemoveLost) {
			name, err = membersMeant(name, group.Roster(), r.MayHaveBeenRemoved)
		}
		if err == nil {
			request, err = group.Admin().Begin(op, name)
		}
		if err == nil {
			request.Allowed = allowed
		}
		return err
	}); err != nil {
		return err
	}
	defer sh.step(replica.Call(func(*replica.Service) error { group.Admin().End(request); return nil }))
	err := sh.poll(ctx, func(replica.Reporter) (bool, error) { return group.Admin().Outcome(request) })
	if (op == commit.RemoveLost || op == commit.Force) && errors.Is(err, context.DeadlineExceeded) {
		sh.look(func(replica.Reporter) { err = Unfinished(group.Admin().Awaited(request)) })
	}
	return err
}

// membersMeant turns the keys in a list of members into names. A name that a removed voter may have had won't do,
// or a request that is made twice would take out the successor.
func membersMeant(list string, roster commit.Roster, mayHaveBeenRemoved func(name string) bool) (string, error) {
	words := strings.Split(list, ",")
	for i, word := range words {
		for _, v := range roster.Members() {
			if v.Key.String() == word {
				words[i] = v.Name
			} else if v.Name == word && mayHaveBeenRemoved(word) {
				return "", commit.Refusal(fmt.Sprintf("a voter that has been removed already may have had the name %s; "+
					"to remove the one that has it now, give its key, %s, in place of the name", word, v.Key))
			}
		}
	}
	return strings.Join(words, ","), nil
}

// Unfinished says what the removal of lost voters, or a forced election, was waiting for when its time ran out.
type Unfinished string

func (u Unfinished) Error() string { return string(u) }

const (
	// leavePatience bounds how long a voter puts off its stop while another is catching up. A handover and an absence also take
	// up to leaveSyncs waits for a slow disk. leavePatienceMax keeps the whole stop within the 90 s that systemd allows.
	leavePatience, leaveSyncs, leavePatienceMax = 10 * time.Second, 8, time.Minute
	// heirPatience bounds how long a primary then waits for its successor to commit the writes that were waiting here, beyond one such wait.
	heirPatience = 2 * time.Second
)

// prepareStop lets the other voters go on without an election or the camps. If that fails, stopping is no worse than a crash.
func (sh *shell) prepareStop() {
	var group *commit.Group
	var waiting []bayou.Name
	sh.look(func(r replica.Reporter) {
		if log, g := r.Inspect(); g != nil && g.Roster().Votes(VoterOf(sh.cfg.Identity)) && len(g.Roster().Voters) > 1 {
			if group = g; g.LeadTerm() != 0 {
				waiting = log.Tips()
			}
		}
	})
	if group == nil {
		return
	}
	// In an idle cluster, a disk shows how slow it is only once the stop has begun.
	var sync time.Duration
	err := context.DeadlineExceeded
	for spent := time.Duration(0); errors.Is(err, context.DeadlineExceeded) && spent < min(leavePatience+leaveSyncs*sync, leavePatienceMax); spent += leavePatience {
		ctx, cancel := context.WithTimeout(context.Background(), leavePatience)
		err = sh.changeGroup(ctx, commit.Leave, "", nil)
		cancel()
		sh.look(func(replica.Reporter) { sync = group.LongestSync() })
	}
	if err != nil {
		var cost string
		if sh.look(func(replica.Reporter) { cost = group.CostOfStop() }); cost != "" {
			sh.cfg.Log.Warn("stopping, though the other voters need this one", "cost", cost, "err", err)
			return
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), heirPatience+min(sync, leavePatience))
	defer cancel()
	if err := sh.poll(ctx, func(r replica.Reporter) (bool, error) { return r.Unsettled(waiting) == 0, nil }); err != nil {
		sh.cfg.Log.Warn("stopping without a complete handover", "err", err)
	}
}

package bench

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"emberline/internal/lab/cluster"
)

// recordFolders keeps, for --record, the folders of a voter and of a returning camp's server
// and laptop, as a crash at this stage of the run would leave them.
func (s *absenceRun) recordFolders(stage string) error {
	lab, own := s.lab.(*cluster.Cluster)
	if !own || s.variant.Record == "" {
		return nil
	}
	dir := filepath.Join(s.variant.Record, stage)
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	camp, voters := s.at(s.away[len(s.away)-1]), s.voters()
	return each([]*replica{voters[len(voters)-1], camp[0], camp[1]}, func(r *replica) error {
		return errors.Join(lab.Pause(r.Name), copyFolder(filepath.Join(dir, r.Name), r.Dir), lab.Resume(r.Name))
	})
}

// recordEnd completes a recording with the keys, and with every write in a form that outlives the folders' format.
func (s *absenceRun) recordEnd(context.Context) error {
	if s.variant.Record == "" {
		return nil
	}
	if err := s.recordFolders("after"); err != nil {
		return err
	}
	for _, keys := range []string{"identities", "authority"} {
		if err := copyFolder(filepath.Join(s.variant.Record, keys), filepath.Join(s.labDir, keys)); err != nil {
			return err
		}
	}
	file, err := os.Create(filepath.Join(s.variant.Record, "writes.jsonl"))
	if err != nil {
		return err
	}
	out := bufio.NewWriter(file)
	for r := range s.ledger.all {
		if r == r.fate.first {
			fmt.Fprintf(out, `{"commit":%d,"phase":%q,"replica":%q,"write":%s}`+"\n", r.fate.commit, phaseNames[r.phase], r.replica.Name, r.write)
		}
	}
	return errors.Join(out.Flush(), file.Close())
}

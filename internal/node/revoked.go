package node

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"emberline/internal/auth"
	"emberline/internal/disk"
	"emberline/internal/trust"
)

// revokedFile lies beside a replica's key, so that no restore or wipe of the data folder lets a revoked token in again.
// The data folder has the final revocations too, so no client waits for this file, and no failure of it stops the replica.
const revokedFile = "revoked"

const revokedRetryEvery = 5 * time.Second

type keptRevocations struct {
	Cluster string
	auth.Kept
}

// loadRevoked returns nothing if there is no file to be trusted.
func (c *Config) loadRevoked() auth.Kept {
	if c.KeyDir == "" {
		return auth.Kept{}
	}
	var kept keptRevocations
	path := filepath.Join(c.KeyDir, revokedFile)
	file, err := disk.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(withoutChecksum(file), &kept)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.Log.Warn("ignoring a damaged file; the data folder and other replicas have the revocations too", "file", path, "err", err)
	}
	if err != nil || kept.Cluster != c.Identity.Cluster {
		return auth.Kept{}
	}
	return kept.Kept
}

// keepRevokedSaved writes the file whenever it has fallen behind, and for the last time when the shell ends.
func (sh *shell) keepRevokedSaved() {
	for ended, failing := sh.cfg.KeyDir == "", false; !ended; {
		var retry <-chan time.Time
		if failing {
			retry = time.After(revokedRetryEvery)
		}
		select {
		case <-sh.barredChanged:
		case <-retry:
		case <-sh.ctx.Done():
			ended = true
		}
		err := sh.saveRevoked()
		if err != nil && !failing {
			sh.cfg.Log.Warn("can't save the revocations beside the key, so a restore may forget some", "err", err)
		}
		failing = err != nil
	}
}

func (sh *shell) saveRevoked() error {
	barred := sh.barred.Load()
	if barred == nil {
		return nil
	}
	kept, path := barred.Kept(), filepath.Join(sh.cfg.KeyDir, revokedFile)
	data, _ := json.Marshal(keptRevocations{sh.cfg.Identity.Cluster, kept}) // strings and numbers always encode
	data = withChecksum(data)
	if old, err := disk.ReadFile(path); bytes.Equal(old, data) || errors.Is(err, fs.ErrNotExist) && len(kept.Logged)+len(kept.Notices) == 0 {
		return nil
	}
	return trust.WriteSecret(path, data)
}

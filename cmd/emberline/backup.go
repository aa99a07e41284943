package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"emberline/client"
	"emberline/internal/node"
	"emberline/internal/parcel"
	"emberline/internal/trust"
)

type backupCmd struct {
	clientFlags
	File string `arg:"" type:"path" predictor:"file" help:"The file to write, or - for standard output. It holds every booking, but no key."`

	Check    bool   `env:"-" help:"Write no backup, but prove that the file would restore. That takes its size several times over in the folder for temporary files, and no running replica."`
	Identity string `type:"path" placeholder:"DIR" help:"With --check, the keys of any replica of the cluster. Default: identity in the home."`
}

func (c *backupCmd) Run(ctx context.Context, h home) error {
	if c.Check {
		return c.check(ctx)
	}
	return c.at(h, func(d *desk) error {
		// A voter takes a download that it has sent for saved, unless it is told to wait.
		if err := saveParcel(c.File, parcel.Backup, func(w io.Writer) error { return d.Backup(ctx, w, client.Unconfirmed()) }); err != nil {
			return err
		}
		if _, err := d.ConfirmBackup(ctx); err != nil {
			return fmt.Errorf("the backup is saved, but the replica could not be told so, and counts only the next one: %w", err)
		}
		return nil
	})
}

func (c *backupCmd) check(ctx context.Context) error {
	identity, err := loadIdentity(c.Identity)
	if err != nil {
		return err
	}
	file, err := os.Open(c.File)
	if err != nil {
		return err
	}
	defer file.Close()
	dir, err := os.MkdirTemp("", "emberline-check-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	held, err := node.CheckBackup(ctx, filepath.Join(dir, dataDir), identity, file)
	if errors.Is(err, parcel.ErrRefused) {
		return exitError{exitInvalid, fmt.Errorf("%s would not restore: %w", c.File, err)}
	} else if err != nil {
		return fmt.Errorf("%s did not restore: %w", c.File, err)
	}
	where := "any camp's server or laptop"
	if held.From.Role == trust.Voter {
		where = "the voter of that name"
	}
	_, err = fmt.Printf("%s is a sound backup of %s, with %d commits and %d tentative writes. It restores at %s.\n", c.File, held.From.Name, held.Commit, held.Tentative, where)
	return err
}

type restoreCmd struct {
	File     *os.File `arg:"" predictor:"file" help:"A file from \"emberline backup\"."`
	Data     string   `type:"path" placeholder:"DIR" help:"The data folder to make, which must be missing or empty. Default: data in the home."`
	Identity string   `type:"path" placeholder:"DIR" help:"The keys of the replica that will use it. Default: identity in the home."`
}

func (c *restoreCmd) Run() error {
	defer c.File.Close()
	identity, err := loadIdentity(c.Identity)
	if err != nil {
		return err
	}
	from, err := node.Restore(c.Data, identity, c.File)
	if err != nil {
		return fmt.Errorf("%s: %w", c.File.Name(), err)
	}
	fmt.Printf("Restored the backup of %s into %s. Start the replica. It serves reads once it has caught up with what it had before.\n", from, c.Data)
	if identity.Role == trust.Voter {
		fmt.Println("A restored voter counts again once it has caught up with the others. If most voters were restored, only \"emberline voters force\" starts them. \"emberline status\" says what it waits for.")
	}
	return nil
}

type reclaimCmd struct {
	Data     string `type:"path" placeholder:"DIR" help:"The voter's data folder. Default: data in the home."`
	Identity string `type:"path" placeholder:"DIR" help:"Its keys. Default: identity in the home."`
}

func (c *reclaimCmd) Run() error {
	identity, err := loadIdentity(c.Identity)
	if err != nil {
		return err
	}
	if err := node.Reclaim(c.Data, c.Identity, identity); err != nil {
		return err
	}
	fmt.Printf("At its next start this machine counts as a restored %s, and shuts out every other that has that key.\n", identity.Name)
	return nil
}

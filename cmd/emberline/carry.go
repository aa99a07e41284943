package main

import (
	"context"
	"fmt"
	"io"
	"os"

	"emberline/client"
	"emberline/internal/parcel"
)

type carryCmd struct {
	Write carryWriteCmd `cmd:"" help:"Write to a file what another site lacks."`
	Read  carryReadCmd  `cmd:"" help:"Take in a file that was written at another site."`
}

type carryWriteCmd struct {
	clientFlags
	File  string  `arg:"" type:"path" predictor:"file" help:"The file to write."`
	For   string  `placeholder:"SITE" xor:"from" help:"Include the commits that this site lacked, by the last file read from it."`
	After *uint64 `placeholder:"COMMIT" xor:"from" help:"Include the commits after this one. With neither flag, the file holds only tentative writes."`
}

func (c *carryWriteCmd) Run(ctx context.Context, h home) error {
	from := client.ForSite(c.For)
	if c.After != nil {
		from = client.AfterCommit(*c.After)
	}
	return c.at(h, func(d *desk) error {
		if err := saveParcel(c.File, parcel.Carry, func(w io.Writer) error { return d.WriteCarried(ctx, w, from) }); err != nil {
			return err
		}
		if status, err := d.Status(ctx); err == nil && status.DiskLow {
			fmt.Fprintf(os.Stderr, "emberline: warning: %s is low on disk and stores only its own writes, so the file may lack those of the other machines in %s. "+
				"Free some space and write it again, or write one at a laptop too.\n", status.Replica, status.Site)
		}
		return nil
	})
}

type carryReadCmd struct {
	clientFlags
	File *os.File `arg:"" predictor:"file" help:"The file to read."`
}

func (c *carryReadCmd) Run(ctx context.Context, h home) error {
	defer c.File.Close()
	return c.at(h, func(d *desk) error { return c.read(ctx, d) })
}

func (c *carryReadCmd) read(ctx context.Context, d *desk) error {
	bar := newSpinner("Bytes sent, to be checked and applied") // it stays while the replica works
	got, err := d.ReadCarried(ctx, io.TeeReader(c.File, bar))
	bar.Finish()
	if err != nil {
		return err
	}
	fmt.Printf("From %s in %s, at commit %d: %d new commits, and %d tentative writes of which %d are new.\n",
		got.From, got.Site, got.Commit, got.NewCommits, got.Writes, got.NewWrites)
	switch {
	case got.Awaiting > 0:
		fmt.Printf("%d of them are not committed yet. They are safe here, and go on toward the primary.\n", got.Awaiting)
	case got.Writes > 0:
		fmt.Printf("All are committed. Send the results back: emberline carry write FILE --for %s\n", got.Site)
	}
	return nil
}

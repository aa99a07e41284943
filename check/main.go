// Check records a history of Emberline under faults, and judges it against the promises. See README.md.
package main

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"check/drive"
	"check/judge"
	"check/record"
)

const (
	exitViolated    = 1
	exitCouldNotRun = 2
)

func main() {
	var o drive.Options
	flag.Uint64Var(&o.Seed, "seed", rand.Uint64N(1e6), "seeds the load and the faults; timing still differs from run to run")
	flag.DurationVar(&o.Duration, "duration", 3*time.Minute, "how long load and faults last")
	flag.IntVar(&o.Voters, "voters", 0, "3 or 5 (default 3; two offices take 5, since a single voter does not go on alone)")
	flag.IntVar(&o.Offices, "offices", 3, "3, or 2 to lose, cut and restore whole offices as well")
	flag.IntVar(&o.Camps, "camps", 2, "camps, each with a server")
	flag.IntVar(&o.Laptops, "laptops", 2, "laptops in each camp")
	flag.IntVar(&o.Trucks, "trucks", 0, "lone replicas")
	flag.StringVar(&o.Link, "link", "geo", "the camps' link; the 60 s are promised for geo or better")
	flag.IntVar(&o.KeepLog, "keep-log", 0, "make the voters keep only about this many writes")
	flag.IntVar(&o.Archives, "archives", 2, "how often a season is closed")
	flag.IntVar(&o.Crews, "crews", 48, "how many crews book")
	flag.Float64Var(&o.Rate, "rate", 6, "actions a second of each crew")
	flag.DurationVar(&o.Gap, "gap", 2*time.Second, "the mean time between faults")
	flag.IntVar(&o.Flood, "flood", 8000, "the backlog on each side of the long outage, and of the last cut")
	flag.BoolVar(&o.Wide, "wide", false, "add more kinds of request and fault to the usual ones")
	flag.BoolVar(&o.Aimed, "aimed", false, "first play restores of all voters, forces, snapshots, damaged disks, wrong clocks and a revocation")
	flag.StringVar(&o.Dir, "dir", "", "where to keep the record and the replicas' logs (default: a temporary folder, kept only after a failure)")
	recorded := flag.String("judge", "", "only judge this record")
	examples := flag.Int("examples", 2, "counterexamples to print for each promise")
	selfTest := flag.Bool("self-test", false, "judge the judge too: plant lies in the record, and see that each is caught")
	places := flag.Uint("places", 1, "in how many places the self-test plants each lie")
	flag.BoolVar(&o.Short, "short", false, "make one small run of two offices, judge it, and plant the lies in it")
	flag.Parse()
	if o.Short {
		*selfTest, o.Trucks = true, max(o.Trucks, 1)
		o.Duration, o.Camps, o.Laptops, o.Link, o.Archives, o.Crews, o.Flood = 35*time.Second, 3, 1, "thin", 1, 18, 500
	}
	if *selfTest {
		o.Wide, o.Offices, o.Aimed = true, 2, o.Aimed || !o.Short
	}
	if o.Voters == 0 {
		if o.Voters = 3; o.Offices == 2 {
			o.Voters = 5
		}
	}

	examine := func(path string) int { return verdict(path, *examples, max(int(*places), 1), *selfTest, o.Short) }
	if *recorded != "" {
		os.Exit(examine(*recorded))
	}
	os.Exit(recordAndExamine(o, examine))
}

// recordAndExamine makes a record, and gives the exit code that examine gives for its file.
func recordAndExamine(o drive.Options, examine func(path string) int) int {
	temporary := o.Dir == ""
	if temporary {
		o.Dir = filepath.Join(os.TempDir(), fmt.Sprint("emberline-check-", o.Seed, "-", os.Getpid()))
	}
	o.Dir, _ = filepath.Abs(o.Dir)
	o.Bin, _ = filepath.Abs(os.Getenv("EMBERLINE_BIN"))
	if err := os.MkdirAll(o.Dir, 0o755); err != nil {
		return couldNotRun(err)
	}
	fmt.Printf("Seed %d, %d voters, %v, in %s\n", o.Seed, o.Voters, o.Duration, o.Dir)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := drive.Run(ctx, o)
	stop()
	if err != nil {
		return couldNotRun(err)
	}
	code := examine(filepath.Join(o.Dir, drive.RecordFile))
	if code == 0 && temporary {
		os.RemoveAll(o.Dir)
	}
	return code
}

func verdict(path string, examples, places int, selfTest, short bool) int {
	recorded, err := os.ReadFile(path)
	if err != nil {
		return couldNotRun(err)
	}
	history, err := record.Read(bytes.NewReader(recorded))
	if err != nil {
		return couldNotRun(err)
	}
	report := judge.Judge(history)
	report.Print(os.Stdout, examples)
	passed := true
	if err = report.Incomplete(); err == nil && selfTest {
		passed, err = judge.SelfTest(recorded, report, places, short, os.Stdout)
	}
	if report.Violations() > 0 {
		fmt.Printf("FAILED: %d violations. The record is %s\n", report.Violations(), path)
		return exitViolated
	}
	fmt.Println("No violations.")
	switch {
	case !passed:
		fmt.Println("FAILED: the judge has missed a lie. The record is", path)
		return exitViolated
	case err != nil:
		return couldNotRun(err)
	}
	return 0
}

func couldNotRun(err error) int {
	fmt.Fprintln(os.Stderr, "The check could not run:", err)
	return exitCouldNotRun
}

package bench

import (
	"context"
	"fmt"
	"time"
)

// Resent says what drops and crashes cost in bytes. It is found by difference, so it takes
// in all that they cause: data lost on the way or sent twice, handshakes, and worse packing.
type Resent struct {
	NeededUpBytes   uint64  `json:"needed_up_bytes"`
	NeededDownBytes uint64  `json:"needed_down_bytes"`
	ResentPercent   float64 `json:"resent_percent"` // of the needed bytes, both ways together
}

func (o SettleOptions) disturbed() bool { return o.Drops > 0 || o.CrashServer || o.KillPrimary }

// compareWithUndisturbed runs the return again without its faults. That link comes back
// later by the length of the drops, so that much the same writes have to cross it.
func (r *SettleReport) compareWithUndisturbed(ctx context.Context, opts SettleOptions) error {
	if opts.Progress != nil {
		fmt.Fprintf(opts.Progress, "that took %.1f s, and %d bytes up for %d writes and %d down for %d; now the same undisturbed\n",
			r.SettleS, r.UpBytes, r.UpWrites, r.DownBytes, r.DownWrites)
	}
	opts.Drops, opts.CrashServer, opts.KillPrimary, opts.LoseOffice = 0, false, false, false
	opts.Join, opts.Timeline, opts.Profile, opts.Record = false, "", "", ""
	calm, err := settleOnce(ctx, opts, time.Duration(r.OutageS*float64(time.Second)))
	if err != nil {
		return fmt.Errorf("the undisturbed return: %w", err)
	}
	r.Resent = r.resentBeyond(calm)
	return nil
}

// resentBeyond prices this return's writes at what a write cost in the calm one.
func (r *SettleReport) resentBeyond(calm *SettleReport) *Resent {
	up := uint64(calm.UpBytesPerWrite * float64(r.UpWrites))
	down := uint64(calm.DownBytesPerWrite * float64(r.DownWrites))
	extra := float64(r.UpBytes+r.DownBytes) - float64(up+down)
	return &Resent{NeededUpBytes: up, NeededDownBytes: down, ResentPercent: ratio(100*extra, up+down)}
}

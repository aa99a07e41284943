package bench

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"emberline/client"
	"emberline/internal/lab/link"
)

// TrucksOptions choose a variant of Trucks.
type TrucksOptions struct {
	Options

	Duration time.Duration `default:"40s" placeholder:"T" help:"How long all sites write before they go dark. The primary is killed halfway."`
	Dark     int           `default:"900000" placeholder:"N" help:"Writes that are made while every truck is dark, three quarters of them at the trucks."`
	ReadyCmd string        `placeholder:"CMD" help:"With --cluster, a command to wait for just before the kill, with REPLICA naming the primary, and again without that before the trucks return."`
}

// TrucksReport holds the figures of Trucks. Those of its two parts call a truck a camp.
type TrucksReport struct {
	Surge  *SurgeReport  `json:"surge"`
	Return *SettleReport `json:"return"`

	Checked
	Trucks          int     `json:"trucks"`
	TruckFinalP99MS float64 `json:"truck_final_p99_ms"`
	FinalsAgainS    float64 `json:"finals_again_s"`
	IdleMBPerDay    float64 `json:"idle_mb_per_day"`
	OwnResultsS     float64 `json:"own_results_s"`
	SettleS         float64 `json:"settle_s"`
	// OfficesFloorS is what the offices' uplinks together need for the bytes that the trucks fetched.
	OfficesFloorS float64 `json:"offices_floor_s,omitzero"`
}

// Trucks is Surge and then Settle on one fleet of lone replicas, which all go dark and return together.
func Trucks(ctx context.Context, opts TrucksOptions) (*TrucksReport, error) {
	const usualTrucks, usualHistory = 100, 200_000 // which one machine holds
	opts.Link, opts.Trucks = cmp.Or(opts.Link, "leo"), cmp.Or(opts.Trucks, usualTrucks)
	size, err := opts.size()
	switch {
	case err != nil:
		return nil, err
	case opts.Camps != 0 || opts.Dark < 0 || opts.ReadyCmd != "" && opts.Cluster == "":
		return nil, errors.New("this takes no --camps and no negative --dark, and --ready-cmd needs --cluster")
	case opts.History == nil:
		size.history = min(size.history, usualHistory)
	}
	return run(ctx, opts.Options, size, func(ctx context.Context, h *harness) (*TrucksReport, error) {
		trucks := len(h.trucks())
		if trucks == 0 || trucks != len(h.camps) {
			return nil, errors.New("the cluster must list trucks, and no camp")
		}
		surge := newSurge(h, SurgeOptions{Duration: opts.Duration})
		surge.readyCmd = opts.ReadyCmd
		if err := inTurn(ctx, surge.surge, surge.revive, surge.idle); err != nil {
			return nil, err
		}
		h.say("the p99 to a final result at a truck was %.0f ms, and all had one %.1f s after the kill", surge.report.CampP99MS, surge.report.FinalsAgainS)

		ofOffices := func(n int) int { return int(float64(n) * officeShareBesideTrucks) }
		away := SettleOptions{Options: opts.Options, Returning: trucks, Backlog: []int{max(1, (opts.Dark-ofOffices(opts.Dark))/trucks)}, ReadyCmd: opts.ReadyCmd}
		back := &absenceRun{harness: h, variant: away, missed: ofOffices(opts.Dark), returningRate: size.rate - ofOffices(size.rate)}
		if back.returners, err = away.planCamps(size); err != nil {
			return nil, err
		}
		h.size.rate = ofOffices(size.rate)
		if err := inTurn(ctx, back.planHolds, back.cutOff, back.writeApart, back.timeReturn, back.conclude); err != nil {
			return nil, err
		}
		r := &TrucksReport{
			Surge: &surge.report, Return: &back.report, Checked: back.report.Checked, Trucks: trucks,
			TruckFinalP99MS: surge.report.CampP99MS, FinalsAgainS: surge.report.FinalsAgainS,
			IdleMBPerDay: round(surge.report.IdleBytesPerS * (24 * time.Hour).Seconds() / megabyte),
			OwnResultsS:  back.report.OwnResultsS, SettleS: back.report.SettleS,
		}
		uplink, err := link.Named(link.OfOffices(opts.Link))
		r.OfficesFloorS, r.Return.Camps = ratio(8*back.report.DownBytes, uplink.UpBits*int64(len(h.offices()))), nil
		return r, err
	})
}

// awaitKill lets the load run on until whoever hurts a remote cluster is about to kill its primary.
func (s *surgeRun) awaitKill(ctx context.Context) (waited time.Duration, err error) {
	remote, ok := s.lab.(*remoteLab)
	if !ok || s.readyCmd == "" {
		return 0, nil
	}
	began := s.now()
	if s.doomed, err = s.primary(ctx); err == nil {
		_, err = remote.run("--ready-cmd", s.readyCmd, remote.naming(s.doomed.Name)...)
	}
	return s.now() - began, err
}

// probeTrucks has every truck take a booking, and notes when the last has its final result.
func (s *surgeRun) probeTrucks(ctx context.Context, struck time.Duration) error {
	trucks := s.trucks()
	if len(trucks) == 0 || s.fault == "cut" { // which is over by now
		return nil
	}
	var group errgroup.Group
	took := make([]time.Duration, len(trucks))
	for i, r := range trucks {
		from, requests := s.stayingAt(r, s.token), s.world.NewClient(slices.Index(s.camps, r.Site))
		w := requests.Next()
		for w.Book == nil {
			w = requests.Next()
		}
		group.Go(func() error {
			var state client.State
			err := s.send(ctx, from, livePhase, bundle{writes: []client.Write{w}}, func(first client.Result) { took[i], state = s.now()-struck, first.State }, finalPatience)
			if err == nil && state != client.Committed {
				took[i] = max(took[i], finalPatience)
			}
			return err
		})
	}
	err := group.Wait()
	s.report.FinalsAgainS = seconds(slices.Max(took))
	return err
}

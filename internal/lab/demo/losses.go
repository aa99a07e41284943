package demo

import (
	"context"
	"fmt"
	"time"

	"emberline/client"
)

// The long outage. The camp books the first engines of each depot for a day, and the office then gives those to another fire.
// Two of the depots have too few others to make up for that.
const (
	lossIncident = "Sheep Creek"
	depots       = 10
	lostPerDepot = 35
	losses       = depots * lostPerDepot
	sparesShort  = 30
)

func engineAt(depot, n int) string { return fmt.Sprintf("E-%d%02d", depot+1, n) }

// engines stand in depots that are out of each other's reach.
func engines() (writes []client.Write) {
	for depot := range depots {
		spares := lostPerDepot
		if depot < 2 {
			spares = sparesShort
		}
		for n := range lostPerDepot + spares {
			writes = append(writes, client.Write{PutResource: &client.Resource{
				ID: engineAt(depot, n), Kind: "engine", Lat: 38 + 2*float64(depot/2) + float64(n)/200, Lon: -122 + 3*float64(depot%2), Tags: []string{"type3"}, InService: true,
			}})
		}
	}
	return writes
}

// longOutage leaves the camp's crews with so many losses. The first is of a booking for two weeks, which has clashed for half an hour.
func (s *story) longOutage(ctx context.Context) error {
	s.say("Camp 1 is cut off again. It books %d engines for %s, and the office gives the same ones to another fire.", losses, lossIncident)
	atOffice, inCamp := s.at[office], s.at[cutCamp+"-server"]
	entered, err := atOffice.SubmitBatch(ctx, engines(), client.WaitCommitted(stepTimeout))
	if err != nil {
		return err
	} else if _, err := s.awaitCommit(ctx, cutCamp+"-server", entered[len(entered)-1].Commit); err != nil {
		return err
	} else if err := s.lab.Cut(cutCamp); err != nil {
		return err
	}
	var own, rival []client.Write
	for i := range losses {
		need := s.need(engineAt(i%depots, i/depots), 30, 42)
		taken := need
		if i == 0 {
			need.End = need.Start.AddDate(0, 0, 14)
			taken.Start = need.Start.AddDate(0, 0, 5)
			taken.End = taken.Start.Add(30 * time.Minute)
		}
		own = append(own, client.Write{Book: &client.Book{
			Needs: []client.Need{need}, For: fmt.Sprint("st", 1+i/5), Crew: fmt.Sprint("Strike Team ", 1+i/5), Incident: lossIncident, Request: fmt.Sprint("E-", 1+i),
		}})
		rival = append(rival, client.Write{Book: &client.Book{Needs: []client.Need{taken}, Crew: "Task Force 2", Incident: "Dry Gulch"}})
	}
	waiting, err := inCamp.SubmitBatch(ctx, own)
	if err != nil {
		return err
	} else if _, err := atOffice.SubmitBatch(ctx, rival, client.WaitCommitted(stepTimeout)); err != nil {
		return err
	} else if err := s.lab.Heal(cutCamp); err != nil {
		return err
	}
	_, err = atOffice.Result(ctx, waiting[losses-1].ID, client.WaitCommitted(stepTimeout))
	return err
}

// fillLosses is what `emberline fill --all` does, and Apply on the page.
func (s *story) fillLosses(ctx context.Context) error {
	began, terms := time.Now(), client.OfferTerms{UnfilledFilter: client.UnfilledFilter{Incident: lossIncident}}
	all, err := s.at[office].Offers(ctx, terms)
	if err != nil {
		return err
	}
	s.say("The link is back, and %d bookings are lost. Dispatch gets one table, in which no engine is offered twice:", len(all.Offers))
	for _, o := range all.Offers[:min(3, len(all.Offers))] {
		line := fmt.Sprintf("%-5s  %-13s  wanted %s, gets", o.Request, o.Crew, o.Needs[0].Resource)
		for _, u := range o.Units {
			line += fmt.Sprintf(" %s (%.0f km) for %.4g h,", u.Resource, u.DistanceKM, u.End.Sub(u.Start).Hours())
		}
		s.add("  > %s", line[:len(line)-1])
	}
	results, err := s.at[office].Fill(ctx, all.Offers, client.WaitCommitted(stepTimeout))
	if err != nil {
		return err
	}
	left, err := s.at[office].Offers(ctx, terms)
	if err == nil {
		s.add("One Apply makes %d bookings, in %.1f s. %d requests are left, and %d of those could be filled.", len(results), time.Since(began).Seconds(), len(left.Offers), left.Fillable)
	}
	return err
}

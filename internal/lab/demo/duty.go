package demo

import (
	"context"
	"errors"

	"emberline/client"
)

// limitDuty has a crew run into a duty limit, and dispatch override it.
func (s *story) limitDuty(ctx context.Context) error {
	s.say("The agency limits each helicopter to 8 hours in any 24. Hotshots 7 book H-3 for 6 hours, and then want 4 more.")
	server, err := s.lab.Replica(office)
	if err != nil {
		return err
	}
	chief := client.New(client.Config{URLs: []string{server.URL}, Token: s.lab.Token})
	set, err := chief.Submit(ctx, client.Write{PutLimit: &client.PutLimit{ID: "flight-day", Kind: "helicopter", Hours: 8, InHours: 24}}, client.WaitCommitted(stepTimeout))
	if err != nil {
		return err
	} else if _, err := s.awaitCommit(ctx, hotshotLaptop, set.Commit); err != nil {
		return err
	}
	const morning, afternoon = "h7-laptop:91", "h7-laptop:92"
	more := s.need("H-3", 62, 66)
	if err := errors.Join(s.book(ctx, hotshotLaptop, morning, s.need("H-3", 54, 60)), s.book(ctx, hotshotLaptop, afternoon, more)); err != nil {
		return err
	} else if _, err := s.at[office].Result(ctx, afternoon, client.WaitCommitted(stepTimeout)); err != nil {
		return err
	}
	s.add("Only dispatch can override that, with a reason. It is then shown the excess.")
	override := &client.Book{Needs: []client.Need{more}, For: hotshots, Crew: "Hotshots 7", Incident: "Pole Creek", Request: afternoon, Override: "homes at risk"}
	result, err := s.at[office].Submit(ctx, client.Write{ID: "dispatch:1", Book: override}, client.WaitCommitted(stepTimeout))
	if err == nil {
		s.show(office, result)
	}
	return err
}

package standin

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"emberline/client"
	"emberline/internal/api"
	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// signedRun is how many writes share a stamp and a signature.
const signedRun = 64

// A desk answers the writes of several sites, one at a time. Each would otherwise need the fleet's tables for itself.
type desk struct {
	sync.Mutex
	rules  booking.Rules
	tables *state.Tables
	random *rand.Rand
}

func newDesk(fleet []client.Write) (*desk, error) {
	d := &desk{tables: state.New(), random: rand.New(rand.NewPCG(rand.Uint64(), 0))}
	for i, w := range fleet {
		r, err := requestOf(w)
		if err != nil {
			return nil, err
		}
		result, _ := d.rules.Decide(d.tables, &bayou.Write{ID: w.ID, Body: r.Encode()})
		if err := d.tables.Apply(uint64(i+1), 1, uint64(i+1), w.ID, result); err != nil {
			return nil, fmt.Errorf("the fleet's write %s: %w", w.ID, err)
		}
	}
	return d, nil
}

// Accept answers and signs writes as a site that is cut off would, with stamps that are spread over an absence which ends now.
func (s *Site) Accept(writes []client.Write, absence time.Duration) error {
	d := s.desk
	d.Lock()
	defer d.Unlock()
	if s.view == nil {
		s.view = d.tables.Overlay()
	}
	var accepted []*bayou.Write
	stream, began, before := s.signer.Stream(), time.Now().Add(-absence), s.writes // only this method changes those
	for i, w := range writes {
		r, err := requestOf(w)
		if err != nil {
			return err
		}
		second := began.Add(absence / time.Duration(len(writes)) * time.Duration(i-i%signedRun)).Unix()
		r.By, r.Site, r.Accepted = s.author, s.Name, uint32(second)
		if r.DrawSecret(d.tables, d.random); r.Op.IsEdit() {
			r.Lines = []schema.Line{{ID: schema.LineID(uint64(stream), 1), Epoch: 1}}
		}
		name := bayou.Name{Stream: stream, Seq: uint64(len(before) + i + 1)}
		result, _ := d.rules.Offer(s.view, name, w.ID, &r, booking.Setting{Reach: booking.CutOff, Committed: d.tables})
		s.view.Apply(uint64(stream), name.Seq, w.ID, result)

		signed := &bayou.Write{Name: name, Stamp: bayou.Stamp(second) << bayou.StampCounterBits, ID: w.ID, Body: r.Encode()}
		if n := len(before); n > 0 {
			signed.Stamp = max(signed.Stamp, before[n-1].Stamp+1)
		}
		credentials, err := s.signer.Credentials(signed.Body, s.crowd.token)
		if err != nil {
			return err
		}
		if s.signer.Add(signed, credentials); (i+1)%signedRun == 0 || i == len(writes)-1 {
			s.signer.EndRun()
		}
		accepted = append(accepted, signed)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.writes = append(s.writes, accepted...)
	s.wakeLinks()
	return nil
}

func requestOf(w client.Write) (booking.Request, error) {
	return api.RequestOf(client.Entry{Write: &w, By: &client.Author{Name: "lab", Rights: "admin"}})
}

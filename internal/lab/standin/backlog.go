// Package standin plays the server of a returning camp at a small part of its cost, so that one machine can
// bring a whole mass return to real voters.
//
// A stand-in has a key of its own, and answers its backlog by the real rules, on a view that has only the fleet
// beneath it. It uploads that over a real link, and keeps a second link to another voter as its standby. It reads
// the log without decoding it, so it says nothing about what following costs.
package standin

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"emberline/client"
	"emberline/internal/api"
	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/origin"
	"emberline/internal/state"
	"emberline/internal/trust"
)

// signedRun is how many writes share a stamp and a signature.
const signedRun = 64

// A Site is one stand-in.
type Site struct {
	Name string

	id      *trust.Identity
	token   string
	signer  *origin.Signer
	backlog []*bayou.Write
	commit  atomic.Uint64
}

// New enrols the server of a site. Its writes are made with the given access token.
func New(authority *trust.Authority, name, token string) (*Site, error) {
	id, err := authority.EnrolAt(trust.Subject{Name: name + "-server", Role: trust.Camp, Site: name})
	if err != nil {
		return nil, err
	}
	return &Site{Name: name, id: id, token: token, signer: origin.NewSigner(origin.NotaryOf(id), 1, false)}, nil
}

// Accept answers and signs the backlog as a camp that is cut off would, with stamps that are spread over an absence which ends now.
func (s *Site) Accept(fleet, writes []client.Write, absence time.Duration) error {
	var rules booking.Rules
	tables, err := tablesOf(&rules, fleet)
	if err != nil {
		return err
	}
	access, err := s.id.Verify(s.token)
	if err != nil {
		return err
	}
	view, author, stream := tables.Overlay(), s.id.Author(access), s.signer.Stream()
	random, began := rand.New(rand.NewPCG(uint64(stream), 0)), time.Now().Add(-absence)
	for i, w := range writes {
		r, err := requestOf(w)
		if err != nil {
			return err
		}
		second := began.Add(absence / time.Duration(len(writes)) * time.Duration(i-i%signedRun)).Unix()
		r.By, r.Site, r.Accepted = author, s.Name, uint32(second)
		if r.DrawSecret(tables, random); r.Op.IsEdit() {
			r.Lines = []state.Line{{ID: state.LineID(uint64(stream), 1), Epoch: 1}}
		}
		name := bayou.Name{Stream: stream, Seq: uint64(i + 1)}
		result, _ := rules.Offer(view, name, w.ID, &r, booking.Setting{Reach: booking.CutOff, Committed: tables})
		view.Apply(uint64(stream), name.Seq, w.ID, result)

		signed := &bayou.Write{Name: name, Stamp: bayou.Stamp(second) << bayou.StampCounterBits, ID: w.ID, Body: r.Encode()}
		papers, err := s.signer.Papers(signed.Body, s.token)
		if err != nil {
			return err
		}
		if s.signer.Add(signed, papers); name.Seq%signedRun == 0 || i == len(writes)-1 {
			s.signer.EndRun()
		}
		s.backlog = append(s.backlog, signed)
	}
	return nil
}

func tablesOf(rules *booking.Rules, fleet []client.Write) (*state.Tables, error) {
	tables := state.New()
	for i, w := range fleet {
		r, err := requestOf(w)
		if err != nil {
			return nil, err
		}
		result, _ := rules.Decide(tables, &bayou.Write{ID: w.ID, Body: r.Encode()})
		if err := tables.Apply(uint64(i+1), 1, uint64(i+1), w.ID, result); err != nil {
			return nil, fmt.Errorf("the fleet's write %s: %w", w.ID, err)
		}
	}
	return tables, nil
}

func requestOf(w client.Write) (booking.Request, error) {
	return api.RequestOf(client.Entry{Write: &w, By: &client.Author{Name: "lab", Rights: "admin"}})
}

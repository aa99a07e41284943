package judge

import (
	"encoding/json"
	"time"

	"check/record"
)

var liesOfAimedRuns = []lie{
	{"a damaged write is dropped in silence", salvaged, func(l liar) {
		l.lastCall(l.damagedWrite().client(), record.GetStatus).Status.Alarm = nil
	}},
	{"a write behind a damaged one never commits", salvaged, func(l liar) {
		c := l.after(l.lastCall(l.damagedWrite().client(), record.PostWrite))
		c.Writes, c.Results[0].ID = []record.Write{{ID: "ghost:1", Book: c.Writes[0].Book}}, "ghost:1"
	}},
	{"a sound replica says that it has salvaged writes", staysUp, func(l liar) {
		last(l.polls[l.damagedWrite().sends[0].Replica]).Status.Alarm = json.RawMessage(`"0 writes were salvaged"`)
	}},
	{"a revoked name still writes", shutOut, func(l liar) {
		refuse(place(l, l.Calls, func(c *record.Call) bool {
			return c.Code == 401 && l.revocations[c.Author()] != nil && l.acknowledgedBefore(l.revocations[c.Author()], c)
		}), 503)
	}},
	{"a write that commits after its author's revocation is booked", shutOut, func(l liar) {
		r := l.ruled(shutOut, func(r *request) bool { return r.first().Result.Cause == "token_revoked" })
		l.rewrite(r.first(), func(e *record.Entry) {
			e.Result.Outcome, e.Result.Cause = "booked", ""
			e.Result.Slots = []record.Slot{{Resource: r.Needs()[0].Resource, Window: r.Needs()[0].Window}}
		})
	}},
	{"a replica that is in touch dates a write by its own wrong clock", trueTimes, func(l liar) {
		r := place(l, l.requests, func(r *request) bool {
			return len(r.sends) == 1 && r.sends[0].OK() && l.logged(r) && l.inTouch(r.sends[0].Call)
		})
		l.rewrite(r.first(), func(e *record.Entry) { e.AcceptedAt = e.AcceptedAt.Add(-time.Hour) })
	}},
	{"the cluster stays stalled after an aimed scene", recovers, func(l liar) {
		place(l, l.Steps, func(s *record.Step) bool { return s.Kind == record.Recovered }).Error = "stalled"
	}},
}

func (l liar) damagedWrite() *request {
	return l.only(place(l, l.Steps, func(s *record.Step) bool { return s.Kind == record.Damage && l.only(s.Write).first() == nil }).Write)
}

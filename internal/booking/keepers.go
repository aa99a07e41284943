package booking

import (
	"encoding/binary"
	"slices"

	"emberline/internal/release"
	"emberline/internal/state"
)

// The log lists who may give covers under a hold that is not always in force: its keepers. The hold is stood down
// by the last of their answers. Each answers only behind the writes that it has covered, and covers no more after that.
// These writes are forms of switch_hold, which a replica signs in its own name. See journal/standing-a-hold-down.md.

// KeepersLevel is the rules level from which holds have keepers.
const KeepersLevel release.Level = 4

// A Keeping is what a put_hold or a switch_hold says of keepers.
type Keeping struct {
	Act    Act
	Server bool           // the author is a server of the write's site; package origin has checked that
	Named  []state.Keeper // others that are to be keepers

	// These are for Answer.
	Asked uint64           // the Since of the duty that it answers
	After []state.Position // writes that must have committed, if its replica can't see that for itself
}

// An Act is what a replica does about a hold in its own name. It is zero in a voter's switch.
type Act uint8

const (
	// Join makes the author a keeper. A server may join again, which lists it as a server with its key, and voids any answer on its way.
	Join Act = iota + 1
	// Call is a server's. Those whom it names, and all keepers that are no servers, must then answer.
	Call
	// Answer gives up the author's right to cover. A server's is also a Call.
	Answer
	// Leave takes an author that is being retired off the list.
	Leave
)

func (a Act) String() string { return [...]string{"", "join", "call", "answer", "leave"}[a] }

// BacklogTipsMax bounds Keeping.After.
const BacklogTipsMax = 256

func (k *Keeping) append(b []byte) []byte {
	if k.Act == 0 && len(k.Named) == 0 {
		return b
	}
	b = state.AppendKeepers(append(b, byte(k.Act), flagIf(k.Server, 1)), k.Named)
	return state.AppendPositions(binary.AppendUvarint(b, k.Asked), k.After)
}

func (r *Request) readKeeping(in *state.RowReader) bool {
	k := Keeping{Act: Act(in.Count(int(Leave))), Server: in.Count(1) == 1, Named: in.Keepers(state.KeepersNamedMax), Asked: in.Uint64(), After: in.Positions(nil, BacklogTipsMax)}
	fits := r.Op == SwitchHold || r.Op == PutHold && k.Act == 0
	return setIf(&r.Keeping, &k, in.Done() && fits && (k.Act != 0 || len(k.Named) > 0))
}

// IsKeepersWrite reports whether a replica may sign a body without a token. A server's certificate may name a site.
func IsKeepersWrite(body string, server bool, site string) bool {
	var r Request
	if OpOf(body) != SwitchHold || r.Decode(body) != nil || r.Keeping == nil || r.Keeping.Act == 0 {
		return false
	}
	return !r.Keeping.Server || server && (site == "" || site == r.Site)
}

// LiveKeepers returns those of a hold that have not been revoked. The others' writes are rejected anyway.
func LiveKeepers(r state.Reader, h *state.Hold) []state.Keeper {
	return slices.DeleteFunc(slices.Clone(h.Keepers), func(k state.Keeper) bool { return k.IsRevoked(r.Bars) })
}

// Servers returns the live keepers that are servers.
func Servers(r state.Reader, h *state.Hold) []state.Keeper {
	return slices.DeleteFunc(LiveKeepers(r, h), func(k state.Keeper) bool { return !k.Server })
}

// Awaited returns the keepers without whose answers a hold stays in force.
func Awaited(r state.Reader, h *state.Hold) []state.Keeper {
	return slices.DeleteFunc(LiveKeepers(r, h), func(k state.Keeper) bool { return !h.InForce || k.Duty == state.HasAnswered })
}

// nameKeepers adds the keepers that a put or a voter's switch names.
func nameKeepers(req *Request, res *state.Result, server bool, duty state.Duty) {
	if req.Keeping != nil {
		keep(res, req.Hold.ID, withDuty(req.Keeping.Named, server, duty))
	}
}

func withDuty(keepers []state.Keeper, server bool, duty state.Duty) []state.Keeper {
	keepers = slices.Clone(keepers)
	for i := range keepers {
		keepers[i].Server, keepers[i].Back, keepers[i].Duty = server, false, duty
	}
	return keepers
}

func keep(res *state.Result, hold string, changed []state.Keeper) {
	e := res.Add(state.KeepHold)
	e.Of, e.Note = hold, string(state.AppendKeepers(nil, changed))
}

// decideAct is for a hold that has the version which the write names.
func decideAct(r state.Reader, h *state.Hold, req *Request, res *state.Result) {
	k := req.Keeping
	own := h.Keeper(req.By.Name, req.By.Via)
	waits := func(p state.Position) bool { return r.Passed(p.Stream) < p.Seq }
	var changed []state.Keeper
	switch {
	case own != nil && own.Server && !k.Server: // it only has the server's name
		res.Cause = state.CauseChanged
		return
	case k.Act == Join && (own == nil || k.Server) && req.Site == h.Site && (k.Server || h.InForce):
		joined := state.Keeper{Name: req.By.Name, Key: req.By.Via, Server: k.Server}
		if k.Server && h.InForce {
			joined.Duty = state.MustAnswer
		}
		changed = append(changed, joined)
	case k.Act == Call && own != nil && own.Server && own.Duty != state.Keeps:
		if changed = called(h, k.Named); own.Duty == state.MustAnswer && len(Servers(r, h)) > 1 {
			changed = append(changed, state.Keeper{Name: own.Name, Key: own.Key, Server: true, Back: true, Duty: own.Duty})
		}
	case k.Act == Leave && own != nil:
		changed = withDuty([]state.Keeper{*own}, own.Server, state.HasLeft)
	case k.Act == Answer && own != nil && own.Duty != state.Keeps && own.Since == k.Asked && !slices.ContainsFunc(k.After, waits):
		if own.Server {
			changed = called(h, k.Named)
		}
		if len(changed) == 0 && !slices.ContainsFunc(Awaited(r, h), func(o state.Keeper) bool { return o != *own }) {
			res.Add(state.SwitchHold).Of, res.Outcome = h.ID, state.Applied
			return
		}
		changed = append(changed, withDuty([]state.Keeper{*own}, own.Server, state.HasAnswered)...)
	default:
		res.Cause = state.CauseChanged
		return
	}
	isNew := func(o state.Keeper) bool { return h.Keeper(o.Name, o.Key) == nil }
	if len(h.Keepers)+len(changed) > state.KeepersMax && slices.ContainsFunc(changed, isNew) {
		res.Cause = state.CauseTooMany
		return
	}
	keep(res, h.ID, changed)
	res.Outcome = state.Applied
}

// called returns the keepers that must answer after a server's call. Another server has been asked by the switch.
func called(h *state.Hold, named []state.Keeper) []state.Keeper {
	named = slices.DeleteFunc(slices.Clone(named), func(k state.Keeper) bool {
		known := h.Keeper(k.Name, k.Key)
		return known != nil && (known.Server || known.Duty == state.Keeps)
	})
	for _, k := range h.Keepers {
		if k.Duty == state.Keeps {
			named = append(named, k)
		}
	}
	return withDuty(named, false, state.MustAnswer)
}

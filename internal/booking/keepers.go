package booking

import (
	"encoding/binary"
	"slices"

	"emberline/internal/release"
	"emberline/internal/schema"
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
	Server bool            // the author is a server of the write's site; package origin has checked that
	Named  []schema.Keeper // others that are to be keepers

	// These are for Answer.
	Asked uint64            // the Since of the duty that it answers
	After []schema.Position // writes that must have committed, if its replica can't see that for itself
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
	b = schema.AppendKeepers(append(b, byte(k.Act), flagIf(k.Server, 1)), k.Named)
	return schema.AppendPositions(binary.AppendUvarint(b, k.Asked), k.After)
}

func (r *Request) readKeeping(in *schema.RowReader) bool {
	k := Keeping{Act: Act(in.Count(int(Leave))), Server: in.Count(1) == 1, Named: in.Keepers(schema.KeepersNamedMax), Asked: in.Uint64(), After: in.Positions(nil, BacklogTipsMax)}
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
func LiveKeepers(r state.Reader, h *state.Hold) []schema.Keeper {
	return slices.DeleteFunc(slices.Clone(h.Keepers), func(k schema.Keeper) bool { return k.IsRevoked(r.Bars) })
}

// Servers returns the live keepers that are servers.
func Servers(r state.Reader, h *state.Hold) []schema.Keeper {
	return slices.DeleteFunc(LiveKeepers(r, h), func(k schema.Keeper) bool { return !k.Server })
}

// Awaited returns the keepers without whose answers a hold stays in force.
func Awaited(r state.Reader, h *state.Hold) []schema.Keeper {
	return slices.DeleteFunc(LiveKeepers(r, h), func(k schema.Keeper) bool { return !h.InForce || k.Duty == schema.HasAnswered })
}

// nameKeepers adds the keepers that a put or a voter's switch names.
func nameKeepers(req *Request, res *schema.Result, server bool, duty schema.Duty) {
	if req.Keeping != nil {
		keep(res, req.Hold.ID, withDuty(req.Keeping.Named, server, duty))
	}
}

func withDuty(keepers []schema.Keeper, server bool, duty schema.Duty) []schema.Keeper {
	keepers = slices.Clone(keepers)
	for i := range keepers {
		keepers[i].Server, keepers[i].Back, keepers[i].Duty = server, false, duty
	}
	return keepers
}

func keep(res *schema.Result, hold string, changed []schema.Keeper) {
	e := res.Add(schema.KeepHold)
	e.Of, e.Note = hold, string(schema.AppendKeepers(nil, changed))
}

// decideAct is for a hold that has the version which the write names.
func decideAct(r state.Reader, h *state.Hold, req *Request, res *schema.Result) {
	k := req.Keeping
	own := h.Keeper(req.By.Name, req.By.Via)
	waits := func(p schema.Position) bool { return r.Passed(p.Stream) < p.Seq }
	var changed []schema.Keeper
	switch {
	case own != nil && own.Server && !k.Server: // it only has the server's name
		res.Cause = schema.CauseChanged
		return
	case k.Act == Join && (own == nil || k.Server) && req.Site == h.Site && (k.Server || h.InForce):
		joined := schema.Keeper{Name: req.By.Name, Key: req.By.Via, Server: k.Server}
		if k.Server && h.InForce {
			joined.Duty = schema.MustAnswer
		}
		changed = append(changed, joined)
	case k.Act == Call && own != nil && own.Server && own.Duty != schema.Keeps:
		if changed = called(h, k.Named); own.Duty == schema.MustAnswer && len(Servers(r, h)) > 1 {
			changed = append(changed, schema.Keeper{Name: own.Name, Key: own.Key, Server: true, Back: true, Duty: own.Duty})
		}
	case k.Act == Leave && own != nil:
		changed = withDuty([]schema.Keeper{*own}, own.Server, schema.HasLeft)
	case k.Act == Answer && own != nil && own.Duty != schema.Keeps && own.Since == k.Asked && !slices.ContainsFunc(k.After, waits):
		if own.Server {
			changed = called(h, k.Named)
		}
		if len(changed) == 0 && !slices.ContainsFunc(Awaited(r, h), func(o schema.Keeper) bool { return o != *own }) {
			res.Add(schema.SwitchHold).Of, res.Outcome = h.ID, schema.Applied
			return
		}
		changed = append(changed, withDuty([]schema.Keeper{*own}, own.Server, schema.HasAnswered)...)
	default:
		res.Cause = schema.CauseChanged
		return
	}
	isNew := func(o schema.Keeper) bool { return h.Keeper(o.Name, o.Key) == nil }
	if len(h.Keepers)+len(changed) > schema.KeepersMax && slices.ContainsFunc(changed, isNew) {
		res.Cause = schema.CauseTooMany
		return
	}
	keep(res, h.ID, changed)
	res.Outcome = schema.Applied
}

// called returns the keepers that must answer after a server's call. Another server has been asked by the switch.
func called(h *state.Hold, named []schema.Keeper) []schema.Keeper {
	named = slices.DeleteFunc(slices.Clone(named), func(k schema.Keeper) bool {
		known := h.Keeper(k.Name, k.Key)
		return known != nil && (known.Server || known.Duty == schema.Keeps)
	})
	for _, k := range h.Keepers {
		if k.Duty == schema.Keeps {
			named = append(named, k)
		}
	}
	return withDuty(named, false, schema.MustAnswer)
}

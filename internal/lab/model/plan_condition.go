package model

import (
	"slices"
	"time"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
)

// isTrue evaluates the condition of an alternative, for a plan of some site. An error counts as false.
func (m *Model) isTrue(condition, site string) bool {
	if condition == "" {
		return true
	}
	if m.asker = (asker{site: site}); m.queries == nil {
		m.queries = m.newQueries()
	}
	program := compile(m.queries, condition)
	if program == nil {
		return false
	}
	value, _, err := program.Eval(cel.NoVars())
	return err == nil && value.Value() == true
}

func (m *Model) newQueries() *cel.Env {
	query := func(name string, arguments int, gives *cel.Type, answer func(args []string) ref.Val) cel.EnvOption {
		return cel.Function(name, cel.Overload(name, slices.Repeat([]*cel.Type{cel.StringType}, arguments), gives, cel.FunctionBinding(func(values ...ref.Val) ref.Val {
			var args []string
			for _, v := range values {
				args = append(args, v.Value().(string))
			}
			return answer(args)
		})))
	}
	has := func(id string, test func(slot) bool) ref.Val {
		b := m.record(id)
		return types.Bool(b.status == active && slices.ContainsFunc(b.slots, func(s slot) bool { return s.end > m.open && test(s) }))
	}
	env, err := cel.NewEnv(
		query("stands", 1, cel.BoolType, func(args []string) ref.Val { return has(args[0], func(slot) bool { return true }) }),
		query("holds", 2, cel.BoolType, func(args []string) ref.Val {
			return has(args[0], func(s slot) bool { return s.resource == m.fleet.spelling(args[1]) })
		}),
		query("free", 3, cel.BoolType, func(args []string) ref.Val {
			m.asker.shown = []slot{{resource: m.fleet.spelling(args[0]), window: windowIn(args[1:])}} // so that its own site's hold is open
			m.asker.unbound = true
			return types.Bool(m.passes(m.asker.shown[0], nil))
		}),
		query("units", 4, cel.IntType, func(args []string) ref.Val { return types.Int(m.units(args[0], args[1], windowIn(args[2:]))) }),
	)
	if err != nil {
		panic(err)
	}
	return env
}

func windowIn(args []string) window {
	start, _ := time.Parse(time.RFC3339, args[0])
	end, _ := time.Parse(time.RFC3339, args[1])
	return windowOf(start, end)
}

func (m *Model) units(incident, kind string, w window) (n int) {
	w.start = max(w.start, m.open)
	ofIncident := func(id string) bool { return m.fleet.fold(m.record(id).incident) == m.fleet.fold(incident) }
	for _, r := range m.fleet.resources {
		if w.start < w.end && m.fleet.fold(r.Kind) == m.fleet.fold(kind) && slices.ContainsFunc(m.calendars[r.ID].during(w), ofIncident) {
			n++
		}
	}
	return n
}

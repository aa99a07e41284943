package booking

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"

	"emberline/internal/schema"
	"emberline/internal/state"
)

// The condition of an alternative is CEL, as a `where` is. It has no variables, and asks about the state before the plan through
// four functions. They see nothing in archived time, so a replica that has forgotten that gives the same answers as a voter.

const ifRemedy = "write a CEL condition with stands(booking), holds(booking, resource), free(resource, start, end) and units(incident, kind, start, end)"

// What they cost, in the units of WorkMax.
const (
	workPerQuery = 20
	workPerLook  = 2 // see state.Reader.Units
)

// A query is one of those functions. Its arguments are some names, and then perhaps a window.
type query struct {
	name   string
	names  []string
	timed  bool
	gives  *cel.Type
	answer func(f *facts, names []string, w schema.Window) ref.Val
}

var queries = [...]query{
	{"stands", []string{"booking"}, false, cel.BoolType, (*facts).stands},
	{"holds", []string{"booking", "resource"}, false, cel.BoolType, (*facts).holds},
	{"free", []string{"resource"}, true, cel.BoolType, (*facts).free},
	{"units", []string{"incident", "kind"}, true, cel.IntType, (*facts).units},
}

func (q *query) parameters() []string {
	if q.timed {
		return append(slices.Clip(q.names), "start", "end")
	}
	return q.names
}

// A compiled condition serves every state and goroutine. So a macro gives each query the state as a first argument.
const (
	untypable = "@" // starts the names that it uses
	factsName = untypable + "facts"
)

var factsType = cel.OpaqueType("bookings")

var ifEnv = sync.OnceValues(func() (*cel.Env, error) {
	options := append(languageOptions(), cel.Variable(factsName, factsType))
	for _, q := range &queries {
		takes := append([]*cel.Type{factsType}, slices.Repeat([]*cel.Type{cel.StringType}, len(q.parameters()))...)
		options = append(options, cel.Macros(cel.GlobalVarArgMacro(q.name, q.expand)),
			cel.Function(untypable+q.name, cel.MemberOverload(q.name, takes, q.gives, cel.FunctionBinding(q.call))))
	}
	return cel.NewCustomEnv(options...)
})

// expand also checks the times, so that a slip in one is refused and doesn't make the condition false.
func (q *query) expand(f cel.MacroExprFactory, _ ast.Expr, args []ast.Expr) (ast.Expr, *cel.Error) {
	facts := f.NewIdent(factsName)
	if len(args) != len(q.parameters()) {
		return nil, f.NewError(facts.ID(), fmt.Sprintf("%s takes (%s)", q.name, strings.Join(q.parameters(), ", ")))
	}
	if q.timed {
		if _, err := windowIn(args); err != nil {
			return nil, f.NewError(facts.ID(), q.name+" "+err.Error())
		}
	}
	return f.NewMemberCall(untypable+q.name, facts, args...), nil
}

func (q *query) call(args ...ref.Val) ref.Val {
	f, texts := args[0].(*facts), make([]string, len(args)-1)
	for i := range texts {
		texts[i] = string(args[i+1].(types.String))
	}
	if f.merge.charge(workPerQuery, workPerQuery); f.merge.budget.left < 0 {
		return types.NewErr("out of work")
	}
	var w schema.Window
	if q.timed {
		w, _ = parseWindow(texts[len(q.names)], texts[len(q.names)+1])
	}
	return q.answer(f, texts, w)
}

// windowIn returns the window that the last two arguments spell out.
func windowIn(args []ast.Expr) (schema.Window, error) {
	start, _ := args[len(args)-2].AsLiteral().(types.String)
	end, _ := args[len(args)-1].AsLiteral().(types.String)
	return parseWindow(string(start), string(end))
}

func parseWindow(start, end string) (schema.Window, error) {
	var ends [2]schema.Minute
	for i, text := range [...]string{start, end} {
		t, err := time.ParseInLocation(time.RFC3339, text, time.UTC)
		if err != nil || t.Unix() < 0 || t.Unix()%60 != 0 || t.Nanosecond() != 0 || t.After(schema.MinuteMax.Time()) {
			return schema.Window{}, errors.New("takes quoted RFC 3339 times in whole minutes, as in '2027-08-03T14:00:00Z'")
		}
		ends[i] = schema.MinuteOf(t)
	}
	if ends[1] <= ends[0] {
		return schema.Window{}, errors.New("has an end that is not after its start")
	}
	return schema.Window{Start: ends[0], End: ends[1]}, nil
}

// mentions are what a condition may ask about: all the texts in it, and the windows that it wants to be free.
type mentions struct {
	names   []string
	windows []schema.Window
}

func mentionsIn(parsed *ast.AST) (m mentions) {
	ast.PreOrderVisit(parsed.Expr(), ast.NewExprVisitor(func(e ast.Expr) {
		if text, ok := e.AsLiteral().(types.String); ok && !slices.Contains(m.names, string(text)) {
			m.names = append(m.names, string(text))
		} else if e.Kind() == ast.CallKind && e.AsCall().FunctionName() == untypable+"free" {
			w, _ := windowIn(e.AsCall().Args())
			m.windows = append(m.windows, w)
		}
	}))
	return m
}

// test returns why an alternative's condition keeps it from being tried, if it does. An error counts as false.
func (m *merge) test(r state.Reader, text, site string) schema.Cause {
	if text == "" {
		return schema.CauseNone
	}
	met, cost := m.conditions.find(conditionSource{text, true}, m).evaluate(&facts{r, m, site}, 0)
	switch m.charge(workPerCondition+cost*workPerCELUnit, workPerCondition+cost*workPerCELUnit); {
	case m.budget.left < 0 || cost > conditionCostMax:
		return schema.CauseTooCostly
	case !met:
		return schema.CauseUnmet
	}
	return schema.CauseNone
}

// facts are the state as a condition sees it.
type facts struct {
	reader state.Reader
	merge  *merge
	site   string
}

// slotsOf returns what an active booking holds in open time.
func (f *facts) slotsOf(booking string) []schema.Slot {
	row, _ := f.reader.Row(booking)
	f.merge.charge(len(row.Slots), len(row.Slots))
	return slices.DeleteFunc(row.Slots, func(s schema.Slot) bool {
		return row.Status != schema.StatusActive || s.End <= f.reader.Season().Before
	})
}

func (f *facts) stands(names []string, _ schema.Window) ref.Val {
	return types.Bool(len(f.slotsOf(names[0])) > 0)
}

func (f *facts) holds(names []string, _ schema.Window) ref.Val {
	resource, _ := f.reader.Spelling(names[1])
	return types.Bool(slices.ContainsFunc(f.slotsOf(names[0]), func(s schema.Slot) bool { return s.Resource == resource }))
}

// free says what the list of free resources does at the plan's site.
func (f *facts) free(names []string, w schema.Window) ref.Val {
	resource, _ := f.reader.Spelling(names[0])
	keptFrom := func(h *state.Hold) bool { return h.Site != f.site && f.merge.binds(h) }
	return types.Bool(w.Start >= f.reader.Season().Before && f.reader.Obstacle(resource, w, "") == schema.CauseNone &&
		!slices.ContainsFunc(f.reader.HoldsOn(resource, w), keptFrom))
}

func (f *facts) units(names []string, w schema.Window) ref.Val {
	if w.Start = max(w.Start, f.reader.Season().Before); w.End <= w.Start {
		return types.IntZero
	}
	units, looked := f.reader.Units(names[0], names[1], w, f.merge.budget.left/workPerLook)
	f.merge.charge(workPerLook*looked, workPerLook*looked)
	return types.Int(units)
}

// ResolveName implements cel.Activation.
func (f *facts) ResolveName(name string) (any, bool) { return f, name == factsName }

// Parent implements cel.Activation.
func (*facts) Parent() cel.Activation { return nil }

// The rest implement ref.Val. No condition can get at the value, so only its type matters.

func (*facts) Type() ref.Type                            { return factsType }
func (f *facts) Value() any                              { return f }
func (*facts) Equal(ref.Val) ref.Val                     { return types.False }
func (*facts) ConvertToType(ref.Type) ref.Val            { return types.NoSuchOverloadErr() }
func (*facts) ConvertToNative(reflect.Type) (any, error) { return nil, errors.ErrUnsupported }

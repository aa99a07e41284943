package condition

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
)

// The condition of an alternative is CEL, as a `where` is. It has no variables, and asks about the state before the plan through
// four functions.

// IfRemedy says how to mend an `if` that CheckIf refuses.
const IfRemedy = "write a CEL condition with stands(booking), holds(booking, resource), free(resource, start, end) and units(incident, kind, start, end)"

// Facts answer those functions, and charge the budget for what they look at.
type Facts interface {
	Stands(booking string) bool
	Holds(booking, resource string) bool
	Free(resource string, w schema.Window) bool
	Units(incident, kind string, w schema.Window) int
}

// workPerQuery comes on top of that.
const workPerQuery = 20

// CheckIf returns why the condition of an alternative can't be used, or nil.
func CheckIf(text string) error { return source{text, true}.compiled().err }

// If reports whether the condition of an alternative is met, or ran out of work, and charges for that.
func (e *Evaluator) If(text string, f Facts, b Budget) (met, ranOut bool) {
	asked := &facts{Facts: f, budget: b}
	met, cost := e.find(source{text, true}, b).evaluate(asked, 0)
	if asked.panicked != nil {
		panic(asked.panicked)
	}
	b.Charge(workPerCondition+cost*workPerCELUnit, workPerCondition+cost*workPerCELUnit)
	return met, b.Left() < 0 || cost > costMax
}

// A query is one of those functions. Its arguments are some names, and then perhaps a window.
type query struct {
	name   string
	names  []string
	timed  bool
	gives  *cel.Type
	answer func(f Facts, names []string, w schema.Window) any
}

var queries = [...]query{
	{"stands", []string{"booking"}, false, cel.BoolType, func(f Facts, n []string, _ schema.Window) any { return f.Stands(n[0]) }},
	{"holds", []string{"booking", "resource"}, false, cel.BoolType, func(f Facts, n []string, _ schema.Window) any { return f.Holds(n[0], n[1]) }},
	{"free", []string{"resource"}, true, cel.BoolType, func(f Facts, n []string, w schema.Window) any { return f.Free(n[0], w) }},
	{"units", []string{"incident", "kind"}, true, cel.IntType, func(f Facts, n []string, w schema.Window) any { return f.Units(n[0], n[1], w) }},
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
	defer func() {
		if f.panicked = recover(); f.panicked != nil {
			panic(f.panicked) // which ends the evaluation
		}
	}()
	for i := range texts {
		texts[i] = string(args[i+1].(types.String))
	}
	if f.budget.Charge(workPerQuery, workPerQuery); f.budget.Left() < 0 {
		return types.NewErr("out of work")
	}
	var w schema.Window
	if q.timed {
		w, _ = parseWindow(texts[len(q.names)], texts[len(q.names)+1])
	}
	return types.DefaultTypeAdapter.NativeToValue(q.answer(f.Facts, texts, w))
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

// Mentions are what a condition may ask about: all the texts in it, and the windows that it wants to be free.
type Mentions struct {
	Names   []string
	Windows []schema.Window
}

// MentionsOf returns those of an alternative's condition. The caller must not change them.
func MentionsOf(text string) Mentions { return source{text, true}.compiled().mentions }

func mentionsIn(parsed *ast.AST) (m Mentions) {
	ast.PreOrderVisit(parsed.Expr(), ast.NewExprVisitor(func(e ast.Expr) {
		if text, ok := e.AsLiteral().(types.String); ok && !slices.Contains(m.Names, string(text)) {
			m.Names = append(m.Names, string(text))
		} else if e.Kind() == ast.CallKind && e.AsCall().FunctionName() == untypable+"free" {
			w, _ := windowIn(e.AsCall().Args())
			m.Windows = append(m.Windows, w)
		}
	}))
	return m
}

// facts carry the state into an evaluation.
type facts struct {
	Facts
	budget Budget
	// panicked is what a query has panicked with, as when the disk fails a read. CEL would make an error of that, and so a false.
	panicked any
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

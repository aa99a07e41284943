package booking

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"regexp/syntax"
	"strings"
	"sync"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/cost"
	"cel.dev/cel-go/common/overloads"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	lru "github.com/hashicorp/golang-lru/v2"
)

// Limits on a `where` condition. Costs are in CEL's units, of about one operation each.
const (
	conditionEstimateMax = 50_000 // on the largest resource that could exist
	conditionCostMax     = 5_000  // on one real candidate, which fails beyond it
	conditionDepthMax    = 32
	conditionLoopsMax    = 2   // nested
	patternSizeMax       = 200 // instructions in a compiled regular expression
	conditionsCachedMax  = 256
)

const conditionRemedy = `write a CEL condition on id, kind, tags, lat, lon, in_service and distance_km, such as "type1" in tags && distance_km < 10`

// candidateFields are the variables of a condition. Each may also follow one of
// candidatePrefixes. Declaring dotted names, not a map, lets the checker catch typos.
var (
	candidateFields = map[string]*cel.Type{
		"id": cel.StringType, "kind": cel.StringType, "tags": cel.ListType(cel.StringType),
		"lat": cel.DoubleType, "lon": cel.DoubleType, "distance_km": cel.DoubleType, "in_service": cel.BoolType,
	}
	candidatePrefixes = []string{"", "resource.", "candidate."}
)

var conditionEnv = sync.OnceValues(func() (*cel.Env, error) {
	options := []cel.EnvOption{
		cel.CrossTypeNumericComparisons(true),
		cel.ParserRecursionLimit(conditionDepthMax),
		cel.ASTValidators(cel.ValidateComprehensionNestingLimit(conditionLoopsMax)),
		// A chain of map() can double a value at each link, at no cost that CEL counts.
		cel.ClearMacros(),
		cel.Macros(cel.AllMacro, cel.ExistsMacro, cel.ExistsOneMacro, cel.FilterMacro),
	}
	for _, prefix := range candidatePrefixes {
		for name, typ := range candidateFields {
			options = append(options, cel.Variable(prefix+name, typ))
		}
	}
	return cel.NewEnv(options...)
})

var conditionCache = sync.OnceValue(func() *lru.Cache[string, condition] {
	cache, err := lru.New[string, condition](conditionsCachedMax)
	if err != nil {
		panic(err) // only for a size that isn't positive
	}
	return cache
})

// A condition is a compiled `where`, or the reason why it doesn't compile.
type condition struct {
	program cel.Program
	err     error
}

func conditionFor(source string) condition {
	c, ok := conditionCache().Get(source)
	if !ok {
		source = strings.Clone(source)
		c.program, c.err = compileCondition(source)
		conditionCache().Add(source, c)
	}
	return c
}

// admits reports whether the condition is true of c, and what it cost to find out.
// An error counts as false.
func (cond condition) admits(c *candidate) (bool, int) {
	if cond.err != nil {
		return false, 0
	}
	value, details, err := cond.program.Eval(c)
	spent := conditionCostMax
	if actual := details.ActualCost(); actual != nil {
		spent = int(min(*actual, math.MaxInt16))
	}
	return err == nil && value == types.True, spent
}

func compileCondition(source string) (cel.Program, error) {
	env, err := conditionEnv()
	if err != nil {
		return nil, err
	}
	checked, issues := env.Compile(source)
	if issues.Err() != nil {
		return nil, fmt.Errorf("doesn't compile: %s", issues.Errors()[0].Message)
	}
	if !checked.OutputType().IsExactType(cel.BoolType) {
		return nil, fmt.Errorf("gives a %s, not true or false", checked.OutputType())
	}
	var costs conditionCosts
	ast.PreOrderVisit(checked.NativeRep().Expr(), ast.NewExprVisitor(func(e ast.Expr) {
		if err == nil {
			err = costs.inspect(e)
		}
	}))
	if err != nil {
		return nil, err
	}
	estimate, err := env.EstimateCost(checked, costs)
	if err != nil || estimate.Max > conditionEstimateMax {
		return nil, errors.New("could take too long to evaluate")
	}
	return env.Program(checked, cel.EvalOptions(cel.OptOptimize), cel.CostTracking(costs), cel.CostLimit(conditionCostMax))
}

// conditionCosts tells CEL what it can't know: how large a resource may be, and that a
// short regular expression may be a long program.
type conditionCosts struct {
	patternSize int // of the largest in the condition
}

// inspect refuses what could differ between machines, or has a cost that can't be counted.
func (c *conditionCosts) inspect(e ast.Expr) error {
	switch e.Kind() {
	case ast.MapKind, ast.StructKind:
		return errors.New("builds a map or a message, whose order isn't fixed")
	case ast.CallKind:
		switch call := e.AsCall(); call.FunctionName() {
		case overloads.TypeConvertTimestamp, overloads.TypeConvertDuration:
			return errors.New("uses times, which depend on each machine's time zones")
		case overloads.Matches:
			return c.inspectPattern(call.Args()[len(call.Args())-1])
		}
	}
	return nil
}

// widePattern finds what lets a character class span Unicode, which takes milliseconds to compile.
var widePattern = regexp.MustCompile(`\\[pPx]|[^[:ascii:]]`)

func (c *conditionCosts) inspectPattern(e ast.Expr) error {
	pattern, ok := e.AsLiteral().(types.String)
	if !ok || widePattern.MatchString(string(pattern)) {
		return errors.New(`matches a pattern that isn't an ASCII literal without \p or \x`)
	}
	parsed, err := syntax.Parse(string(pattern), syntax.Perl)
	if err != nil {
		return fmt.Errorf("has a bad pattern: %w", err)
	}
	program, err := syntax.Compile(parsed.Simplify())
	if err != nil || len(program.Inst) > patternSizeMax {
		return errors.New("has a pattern that is too complex")
	}
	c.patternSize = max(c.patternSize, len(program.Inst))
	return nil
}

// EstimateSize implements cost.Estimator.
func (conditionCosts) EstimateSize(node cost.AstNode) *cost.SizeEstimate {
	if node.Type().Kind() == types.ListKind {
		return &cost.SizeEstimate{Max: TagsMax}
	}
	return &cost.SizeEstimate{Max: NameMax}
}

// EstimateCallCost implements cost.Estimator, with CEL's own figures.
func (conditionCosts) EstimateCallCost(_, _ string, _ *cost.AstNode, _ []cost.AstNode) *cost.CallEstimate {
	return nil
}

// CallCost implements cost.ActualCostEstimator.
func (c conditionCosts) CallCost(function, _ string, args []ref.Val, _ ref.Val) *uint64 {
	if function != overloads.Matches || len(args) == 0 {
		return nil
	}
	const instructionsPerUnit = 8
	text, _ := args[0].(types.String)
	units := uint64(1 + (len(text)+1)*c.patternSize/instructionsPerUnit)
	return &units
}

// A candidate is a resource as a condition sees it.
type candidate struct {
	*Resource
	distance distance
	measured int // how often distance_km was read, which is slow enough to charge for
}

// ResolveName implements cel.Activation.
func (c *candidate) ResolveName(name string) (any, bool) {
	lat, lon := c.At.Degrees()
	switch name[strings.LastIndexByte(name, '.')+1:] {
	case "id":
		return types.String(c.ID), true
	case "kind":
		return types.String(c.Kind), true
	case "tags":
		return types.NewStringList(types.DefaultTypeAdapter, c.Tags), true
	case "lat":
		return types.Double(lat), true
	case "lon":
		return types.Double(lon), true
	case "in_service":
		return types.Bool(c.InService), true
	case "distance_km":
		c.measured++
		return types.Double(c.distance.metres()) / 1000, true
	}
	return nil, false
}

// Parent implements cel.Activation.
func (*candidate) Parent() cel.Activation { return nil }

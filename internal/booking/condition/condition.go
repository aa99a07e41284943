// Package condition compiles and evaluates the CEL conditions that writes carry: the `where` of a search, which is about one
// resource, and the `if` of a plan's alternative, which asks about the bookings. It is the only code that knows CEL.
//
//  1. A condition gives the same answer at the same cost on every machine. So it can have no maps and no times.
//  2. Compiling is bounded before CEL's type checker runs, and evaluating by costMax. An error counts as false.
//  3. What is remembered alters no result. A write is charged as if it were the first to ask.
//  4. The costs decide `too_costly`, so they can change only with the rules level.
//
// The rules evaluate through an Evaluator, which charges their budget. Reads do so through a Screen.
package condition

import (
	"errors"
	"fmt"
	"strings"
	"sync"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/cost"
	"cel.dev/cel-go/common/env"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/overloads"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
	lru "github.com/hashicorp/golang-lru/v2"

	"emberline/internal/schema"
	"emberline/internal/schema/geo"
)

// Limits on a `where` condition. Costs are in CEL's units, of about one operation each.
const (
	costMax       = 50_000 // as estimated for the largest resource, and on a real candidate, where the search ends beyond it
	visitsPerUnit = 8      // of the parts of a condition; see visits
	depthMax      = 32
	cachedMax     = 256
	// costModel is the revision of CEL's costs. They decide `too_costly`, so another one needs a new rules level.
	costModel = 1
	// nameSize is the most bytes in a name, as those costs take it.
	nameSize = 128
)

// WhereRemedy says how to mend a `where` that CheckWhere refuses.
const WhereRemedy = `write a CEL condition on id, kind, tags, lat, lon, in_service, distance_km and attrs.NAME, such as "type1" in tags && attrs.capacity >= 3000`

// candidateFields are the variables of a condition. Each may also follow one of
// candidatePrefixes. Declaring dotted names, not a map, lets the checker catch typos.
var (
	candidateFields = map[string]*cel.Type{
		"id": cel.StringType, "kind": cel.StringType, "tags": cel.ListType(cel.StringType),
		"lat": cel.DoubleType, "lon": cel.DoubleType, "distance_km": cel.DoubleType, "in_service": cel.BoolType,
	}
	candidatePrefixes = []string{"", "resource.", "candidate."}
)

// languageOptions are the same for every sort of condition.
func languageOptions() []cel.EnvOption {
	// Without maps no type has two parts, so none can double at each step of type checking.
	mapIndex := env.NewFunction(operators.Index, &env.Overload{ID: overloads.IndexMap})
	return []cel.EnvOption{
		cel.StdLib(cel.StdLibSubset(env.NewLibrarySubset().AddExcludedFunctions(mapIndex))),
		cel.CostModelVersion(costModel),
		cel.CrossTypeNumericComparisons(true),
		cel.ParserRecursionLimit(depthMax),
		// A chain of map() can double a value at each link, at no cost that CEL counts.
		cel.ClearMacros(),
		cel.Macros(cel.AllMacro, cel.ExistsMacro, cel.ExistsOneMacro, cel.FilterMacro),
	}
}

var whereEnv = sync.OnceValues(func() (*cel.Env, error) {
	options := languageOptions()
	for _, prefix := range candidatePrefixes {
		for name, typ := range candidateFields {
			options = append(options, cel.Variable(prefix+name, typ))
		}
	}
	return cel.NewCustomEnv(options...)
})

var cache = sync.OnceValue(func() *lru.Cache[source, condition] {
	compiled, err := lru.New[source, condition](cachedMax)
	if err != nil {
		panic(err) // only for a size that isn't positive
	}
	return compiled
})

// A condition is a compiled source, or the reason why it doesn't compile.
type condition struct {
	program  cel.Program
	reads    fields
	least    [schema.TagsMax + 1]int32 // the cost of its visits, by the candidate's number of tags
	mentions Mentions                  // only for a plan's
	err      error
}

// A source is the `where` of a search, or the `if` of a plan's alternative.
type source struct {
	text   string
	ofPlan bool
}

func whereOf(where string) condition { return source{text: where}.compiled() }

func (s source) compiled() condition {
	c, ok := cache().Get(s)
	if !ok {
		s.text = strings.Clone(s.text)
		c.err = c.compile(s)
		cache().Add(s, c)
	}
	return c
}

// CheckWhere returns why the `where` of a search can't be used, or nil.
func CheckWhere(where string) error { return whereOf(where).err }

// ReadsAttributes reports whether a `where` names an attribute.
func ReadsAttributes(where string) bool { return whereOf(where).reads&readsAttributes != 0 }

// admits reports whether the condition is true of c, and what it cost to find out.
// An error counts as false. A cost above costMax means that there is no answer.
func (cond condition) admits(c *candidate) (bool, int) { return cond.evaluate(c, len(c.Tags)) }

func (cond condition) evaluate(c cel.Activation, tags int) (bool, int) {
	if cond.err != nil {
		return false, 0
	}
	value, details, err := cond.program.Eval(c)
	spent := costMax
	if actual := details.ActualCost(); actual != nil {
		spent = int(min(*actual, 2*costMax))
	}
	return err == nil && value == types.True, max(spent, int(cond.least[tags]))
}

func (cond *condition) compile(s source) error {
	makeEnv := whereEnv
	if s.ofPlan {
		makeEnv = ifEnv
	}
	language, err := makeEnv()
	if err != nil {
		return err
	}
	parsed, issues := language.Parse(s.text)
	if issues.Err() != nil {
		return compileError(issues)
	}
	var costs estimator
	if err := costs.inspect(ast.NavigateAST(parsed.NativeRep()), nesting{}); err != nil {
		return err
	}
	if !s.ofPlan {
		if variables := declareAttributes(parsed.NativeRep()); len(variables) > 0 {
			if language, err = language.Extend(variables...); err != nil {
				return err
			}
			cond.reads = readsAttributes
		}
	}
	checked, issues := language.Check(parsed)
	if issues.Err() != nil {
		return compileError(issues)
	}
	if !checked.OutputType().IsExactType(cel.BoolType) {
		return fmt.Errorf("gives a %s, not true or false", checked.OutputType())
	}
	if nestsLists(checked.NativeRep()) {
		return errors.New("has a list whose items may be lists")
	}
	for _, reference := range checked.NativeRep().ReferenceMap() {
		cond.reads |= fieldsByName[fieldOf(reference.Name)]
	}
	if s.ofPlan {
		cond.mentions = mentionsIn(checked.NativeRep())
	}
	estimate, err := language.EstimateCost(checked, costs)
	whole := partOf(ast.NavigateAST(checked.NativeRep()))
	for tags := range cond.least {
		length := int64(tags)
		if cond.reads&readsTags == 0 { // one answer and its cost then serve candidates with any tags
			length = 0
		}
		n, _ := whole.visits(length)
		cond.least[tags] = int32(min(n/visitsPerUnit, costMax+1))
	}
	if err != nil || estimate.Max > costMax || cond.least[schema.TagsMax] > costMax {
		return errors.New("could take too long to evaluate")
	}
	cond.program, err = language.Program(checked, cel.EvalOptions(cel.OptOptimize), cel.CostTracking(costs), cel.CostLimit(costMax))
	return err
}

func compileError(issues *cel.Issues) error {
	return fmt.Errorf("doesn't compile: %s", issues.Errors()[0].Message)
}

// estimator tells CEL what it can't know: how large a resource may be, that a
// short regular expression may be a long program, and what lists really cost.
type estimator struct {
	patternSize int // of the largest in the condition
}

// EstimateSize implements cost.Estimator.
func (estimator) EstimateSize(node cost.AstNode) *cost.SizeEstimate {
	if node.Type().Kind() == types.ListKind {
		return &cost.SizeEstimate{Max: schema.TagsMax}
	}
	return &cost.SizeEstimate{Max: nameSize}
}

// EstimateCallCost implements cost.Estimator, with CEL's own figures.
func (estimator) EstimateCallCost(_, _ string, _ *cost.AstNode, _ []cost.AstNode) *cost.CallEstimate {
	return nil
}

// CallCost implements cost.ActualCostEstimator. Nil leaves CEL's own figure.
func (c estimator) CallCost(function, _ string, args []ref.Val, result ref.Val) *uint64 {
	if len(args) == 0 {
		return nil
	}
	switch function {
	case overloads.Matches:
		const instructionsPerUnit = 8
		text, _ := args[0].(types.String)
		return new(uint64(1 + (len(text)+1)*c.patternSize/instructionsPerUnit))
	case operators.Add: // joins lists lazily, and then every reading of an item pays for it
		return listCost(result)
	case operators.Equals, operators.NotEquals:
		return listCost(args[0])
	}
	return nil
}

// listCost is a unit for each item, or nil if v is no list.
func listCost(v ref.Val) *uint64 {
	list, ok := v.(traits.Lister)
	if !ok {
		return nil
	}
	return new(1 + uint64(list.Size().(types.Int)))
}

// A candidate is a resource as a condition sees it.
type candidate struct {
	*schema.Resource
	distance geo.Distance
	measured int // how often distance_km was read, which is slow enough to charge for
}

// ResolveName implements cel.Activation.
func (c *candidate) ResolveName(name string) (any, bool) {
	if value := c.attribute(name); value != nil {
		return value, true
	}
	lat, lon := c.At.Degrees()
	switch fieldOf(name) {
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
		return types.Double(c.distance.Metres()) / 1000, true
	}
	return nil, false
}

// fieldOf returns a variable's name without its prefix.
func fieldOf(name string) string { return name[strings.LastIndexByte(name, '.')+1:] }

// Parent implements cel.Activation.
func (*candidate) Parent() cel.Activation { return nil }

package condition

import (
	"errors"
	"fmt"
	"regexp"
	"regexp/syntax"
	"slices"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/overloads"
	"cel.dev/cel-go/common/types"
)

// A condition is inspected as soon as it is parsed. CEL's type checker has no budget, and a
// few hundred bytes of nested maps or lists would keep it busy for hours.

const (
	loopsMax        = 2   // nested
	listsMax        = 4   // nested lists, indexes and type(): each makes a type one deeper
	patternSizeMax  = 200 // instructions in a compiled regular expression
	unrolledSizeMax = 10 * patternSizeMax
)

// A nesting counts what encloses a part of a condition.
type nesting struct{ loops, lists int }

// inspect refuses what could differ between machines, or has a cost that can't be counted.
func (c *estimator) inspect(e ast.NavigableExpr, in nesting) error {
	switch e.Kind() {
	case ast.MapKind, ast.StructKind:
		return errors.New("builds a map or a message, whose order isn't fixed")
	case ast.ComprehensionKind:
		in.loops++
	case ast.ListKind:
		in.lists++
	case ast.CallKind:
		switch args := e.AsCall().Args(); e.AsCall().FunctionName() {
		case operators.Index, overloads.TypeConvertType:
			in.lists++
		case overloads.TypeConvertTimestamp, overloads.TypeConvertDuration:
			return errors.New("uses times, which depend on each machine's time zones")
		case overloads.Matches:
			if err := c.inspectPattern(args); err != nil {
				return err
			}
		}
	}
	if in.loops > loopsMax || in.lists > listsMax {
		return fmt.Errorf("has too much nesting: loops may go %d deep, and lists %d", loopsMax, listsMax)
	}
	for _, part := range e.Children() {
		if err := c.inspect(part, in); err != nil {
			return err
		}
	}
	return nil
}

// nestsLists reports whether a checked condition may put a list in a list. CEL charges for
// comparing lists by their length alone.
func nestsLists(checked *ast.AST) bool {
	for _, list := range ast.MatchDescendants(ast.NavigateAST(checked), ast.KindMatcher(ast.ListKind)) {
		for _, item := range list.Children() {
			if kind := item.Type().Kind(); kind == types.ListKind || kind == types.DynKind {
				return true
			}
		}
	}
	return false
}

// widePattern finds what lets a character class span Unicode, which takes milliseconds to compile.
var widePattern = regexp.MustCompile(`\\[pPx]|[^[:ascii:]]`)

var errPatternSize = errors.New("has a pattern that is too complex")

func (c *estimator) inspectPattern(args []ast.Expr) error {
	if len(args) == 0 {
		return nil // the type checker refuses that
	}
	pattern, ok := args[len(args)-1].AsLiteral().(types.String)
	if !ok || widePattern.MatchString(string(pattern)) {
		return errors.New(`matches a pattern that isn't an ASCII literal without \p or \x`)
	}
	parsed, err := syntax.Parse(string(pattern), syntax.Perl)
	if err != nil {
		return fmt.Errorf("has a bad pattern: %w", err)
	}
	if unrolledSize(parsed) > unrolledSizeMax {
		return errPatternSize
	}
	program, err := syntax.Compile(parsed.Simplify())
	if err != nil || len(program.Inst) > patternSizeMax {
		return errPatternSize
	}
	c.patternSize = max(c.patternSize, len(program.Inst))
	return nil
}

// unrolledSize counts the parts of a pattern once its repeats are written out. It spares
// compiling one that would be far too large.
func unrolledSize(re *syntax.Regexp) int {
	size := 1
	if re.Op == syntax.OpLiteral {
		size = len(re.Rune)
	}
	for _, sub := range re.Sub {
		size += unrolledSize(sub)
	}
	return min(size*max(re.Min, re.Max, 1), unrolledSizeMax+1) // or it could overflow
}

// A part is a piece of a condition, as far as visits needs to know it. The first piece of a loop is its list.
type part struct {
	kind   ast.ExprKind
	pieces []part
}

func partOf(e ast.NavigableExpr) part {
	p := part{kind: e.Kind()}
	for _, piece := range e.Children() {
		p.pieces = append(p.pieces, partOf(piece))
	}
	return p
}

// visits bounds how many parts an evaluation looks at, and the length of the list that p may give. CEL's own cost
// won't do, since it counts nothing for constants, for && and ||, or for the turns of some loops.
func (p *part) visits(tags int64) (n, length int64) {
	switch p.kind {
	case ast.IdentKind:
		return 1, tags
	case ast.SelectKind:
		return 2, tags
	case ast.ListKind:
		if !slices.ContainsFunc(p.pieces, func(item part) bool { return item.kind != ast.LiteralKind }) {
			return 1, int64(len(p.pieces)) // it is built only once
		}
	}
	for i := range p.pieces {
		each, items := p.pieces[i].visits(tags)
		switch {
		case p.kind == ast.ComprehensionKind && i > 0:
			n += each * max(length, 1)
		case p.kind == ast.ListKind:
			n, length = n+each, length+1
		default:
			n, length = n+each, length+items
		}
	}
	return n + 1, length
}

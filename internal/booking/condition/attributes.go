package condition

import (
	"regexp"
	"strconv"
	"strings"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
)

var decimal = regexp.MustCompile(`^-?[0-9]{1,15}(\.[0-9]{1,15})?$`)

// NumberIn returns the value of an attribute as a number, if it is a plain decimal one.
func NumberIn(value string) (n float64, ok bool) {
	n, err := strconv.ParseFloat(value, 64)
	return n, err == nil && decimal.MatchString(value)
}

// A condition names an attribute as attrs.NAME. Conditions have no maps, so each such name becomes a variable of its own, with
// one of these prefixes. Nobody can type either.
const textPrefix, numberPrefix = "@text.", "@number."

// declareAttributes does that to a parsed condition, and returns the variables. One is a number if it is an operand beside a number.
func declareAttributes(parsed *ast.AST) (variables []cel.EnvOption) {
	factory := ast.NewExprFactory()
	for _, e := range ast.MatchDescendants(ast.NavigateAST(parsed), ast.KindMatcher(ast.SelectKind)) {
		s := e.AsSelect()
		if s.IsTestOnly() || s.Operand().Kind() != ast.IdentKind || s.Operand().AsIdent() != "attrs" {
			continue
		}
		name, typ := textPrefix+s.FieldName(), cel.StringType
		if parent, ok := e.Parent(); ok && hasNumber(parent) {
			name, typ = numberPrefix+s.FieldName(), cel.DynType // or else 2.0 == 2 would not compile
		}
		e.SetKindCase(factory.NewIdent(e.ID(), name))
		variables = append(variables, cel.Variable(name, typ))
	}
	return variables
}

// hasNumber reports whether a call has a number, or a list of them, among its operands.
func hasNumber(e ast.NavigableExpr) bool {
	for _, operand := range e.Children() {
		if operand.Kind() == ast.ListKind && hasNumber(operand) {
			return true
		} else if operand.Kind() == ast.LiteralKind {
			if t := operand.AsLiteral().Type(); t == types.IntType || t == types.DoubleType {
				return true
			}
		}
	}
	return false
}

// attribute returns the value of such a variable, or nil if the name is another's.
func (c *candidate) attribute(variable string) ref.Val {
	if name, ok := strings.CutPrefix(variable, textPrefix); ok {
		return types.String(c.Attributes.Get(name))
	} else if name, ok := strings.CutPrefix(variable, numberPrefix); !ok {
		return nil
	} else if n, ok := NumberIn(c.Attributes.Get(name)); ok {
		return types.Double(n)
	}
	return types.NewErr("no number")
}

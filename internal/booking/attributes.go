package booking

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"

	"emberline/internal/schema"
)

// This file has the form of a resource's attributes, and how a condition reads them.

// Limits on the attributes of one resource.
const (
	AttributesMax     = 32
	AttributeNameMax  = 32
	AttributeValueMax = 200
)

var (
	attributeName = regexp.MustCompile(`^[a-z][a-z0-9_]*$`)
	notInName     = regexp.MustCompile(`[^a-z0-9]+`)
	decimal       = regexp.MustCompile(`^-?[0-9]{1,15}(\.[0-9]{1,15})?$`)
)

// AttributeName returns the name that a column's heading gives an attribute, or "" if it has no letter to begin with.
func AttributeName(heading string) string {
	name := strings.TrimLeft(notInName.ReplaceAllString(strings.ToLower(heading), "_"), "_0123456789")
	return strings.TrimRight(name[:min(len(name), AttributeNameMax)], "_")
}

// NumberIn returns the value of an attribute as a number, if it is a plain decimal one.
func NumberIn(value string) (n float64, ok bool) {
	n, err := strconv.ParseFloat(value, 64)
	return n, err == nil && decimal.MatchString(value)
}

func checkAttributes(a schema.Attributes) *FieldError {
	count := 0
	for name, value := range a.All() {
		if !attributeName.MatchString(name) || len(name) > AttributeNameMax {
			return &FieldError{"attributes", fmt.Sprintf("has the name %+.40q", name),
				fmt.Sprintf("use up to %d lower-case letters, digits and underscores, beginning with a letter", AttributeNameMax)}
		} else if e := checkName("attributes."+name, value, AttributeValueMax); e != nil {
			return e
		}
		count++
	}
	if count > AttributesMax {
		return tooMany("attributes", count, AttributesMax)
	}
	return nil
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

// CheckWhere returns what is wrong with a condition on a resource, or nil.
func CheckWhere(text string) *FieldError {
	if e := checkText("where", text, WhereMax); e != nil {
		return e
	} else if err := conditionFor(text).err; err != nil {
		return &FieldError{"where", err.Error(), conditionRemedy}
	}
	return nil
}

package booking

import (
	"fmt"
	"maps"
	"regexp"
	"strings"

	"emberline/internal/schema"
)

// This file has the form of a resource's attributes, and what a put makes of them.

// Limits on the attributes of one resource.
const (
	AttributesMax     = 32
	AttributeNameMax  = 32
	AttributeValueMax = 200
)

var (
	attributeName = regexp.MustCompile(`^[a-z][a-z0-9_]*$`)
	notInName     = regexp.MustCompile(`[^a-z0-9]+`)
)

// AttributeName returns the name that a column's heading gives an attribute, or "" if it has no letter to begin with.
func AttributeName(heading string) string {
	name := strings.TrimLeft(notInName.ReplaceAllString(strings.ToLower(heading), "_"), "_0123456789")
	return strings.TrimRight(name[:min(len(name), AttributeNameMax)], "_")
}

// IsAttributeName reports whether an attribute can have a name.
func IsAttributeName(name string) bool {
	return attributeName.MatchString(name) && len(name) <= AttributeNameMax
}

func checkAttributes(a schema.Attributes) *FieldError {
	count := 0
	for name, value := range a.All() {
		if !IsAttributeName(name) {
			return badAttributeName(name)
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

func checkErased(names []string) *FieldError {
	for i, name := range names {
		if !IsAttributeName(name) || i > 0 && name <= names[i-1] {
			return badAttributeName(name)
		}
	}
	return nil
}

func badAttributeName(name string) *FieldError {
	return &FieldError{"attributes", fmt.Sprintf("has the name %+.40q", name),
		fmt.Sprintf("use up to %d lower-case letters, digits and underscores, beginning with a letter", AttributeNameMax)}
}

// attributesOver returns the attributes with which a put leaves a resource that has some.
func (r *Request) attributesOver(had schema.Attributes) schema.Attributes {
	if r.LeavesMore == 0 {
		return r.Resource.Attributes
	}
	values := had.Map()
	maps.Insert(values, r.Resource.Attributes.All())
	for _, name := range r.Erases {
		delete(values, name)
	}
	return schema.AttributesOf(values)
}

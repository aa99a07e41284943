package booking

import (
	"fmt"
	"regexp"
	"strings"

	"emberline/internal/schema"
)

// This file has the form of a resource's attributes.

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

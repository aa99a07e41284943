package record

import (
	"regexp"
	"strconv"
	"strings"
)

type Alternative struct {
	If string  `json:"if,omitzero"`
	Do []Write `json:"do"`
}

// Steps gives those of all a plan's alternatives, in order.
func (w Write) Steps() (steps []Write) {
	for _, alternative := range w.Plan {
		steps = append(steps, alternative.Do...)
	}
	return steps
}

// WithSteps gives the writes, each plan after its steps.
func WithSteps(writes []Write) (all []Write) {
	for _, w := range writes {
		all = append(append(all, w.Steps()...), w)
	}
	return all
}

// Term is one call in a plan's condition. The load joins terms with && and ||, and uses no other part of CEL.
type Term struct {
	Not      bool
	Function string
	Args     []string
	Below    int // What the result of units is compared with.
}

func (t Term) String() string {
	text := t.Function + "('" + strings.Join(t.Args, "', '") + "')"
	if t.Function == "units" {
		text += " < " + strconv.Itoa(t.Below)
	}
	if t.Not {
		return "!(" + text + ")"
	}
	return text
}

var termPattern = regexp.MustCompile(`^(!\()?(\w+)\('(.*)'\)(?: < (\d+))?\)?$`)

// Met says whether the condition is true, given what each call comes to.
func (a Alternative) Met(call func(Term) bool) bool {
	if a.If == "" {
		return true
	}
	for conjunction := range strings.SplitSeq(a.If, " || ") {
		all := true
		for text := range strings.SplitSeq(conjunction, " && ") {
			parts := termPattern.FindStringSubmatch(text)
			below, _ := strconv.Atoi(parts[4])
			all = all && call(Term{Function: parts[2], Args: strings.Split(parts[3], "', '"), Below: below}) == (parts[1] == "")
		}
		if all {
			return true
		}
	}
	return false
}

// Convoy names two units that are only ever booked, moved and given up together, by plans.
var Convoy = []string{"convoy-lead", "convoy-tail"}

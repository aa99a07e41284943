package model

import (
	"regexp"
	"strconv"
	"sync"

	"cel.dev/cel-go/cel"
)

var conditionEnv = sync.OnceValue(func() *cel.Env {
	env, err := cel.NewEnv(
		cel.Variable("id", cel.StringType),
		cel.Variable("kind", cel.StringType),
		cel.Variable("tags", cel.ListType(cel.StringType)),
		cel.Variable("lat", cel.DoubleType),
		cel.Variable("lon", cel.DoubleType),
		cel.Variable("in_service", cel.BoolType),
		cel.Variable("distance_km", cel.DoubleType),
		cel.Variable("text", cel.MapType(cel.StringType, cel.StringType)),
		cel.Variable("number", cel.MapType(cel.StringType, cel.DynType)),
		cel.CrossTypeNumericComparisons(true),
	)
	if err != nil {
		panic(err)
	}
	return env
})

// conditions holds compiled `where` expressions by their text; nil for one that
// doesn't compile. The model has no cost limit and allows no tolerance in
// distance_km, so give it only cheap conditions that don't hang on a metre.
type conditions map[string]cel.Program

// The model knows an attribute as a number only if a comparison with one follows it.
var asNumber, asText = regexp.MustCompile(`attrs\.(\w+)( *[<>=!]+ *\d)`), regexp.MustCompile(`attrs\.(\w+)`)

// holds is false on any error, which fails the candidate.
func (c conditions) holds(where string, r candidate) bool {
	program, known := c[where]
	if !known {
		program = compile(conditionEnv(), asText.ReplaceAllString(asNumber.ReplaceAllString(where, "number.$1$2"), `(has(text.$1) ? text.$1 : "")`))
		c[where] = program
	}
	if program == nil {
		return false
	}
	numbers := map[string]float64{}
	for name, text := range r.Attributes {
		if n, err := strconv.ParseFloat(text, 64); err == nil {
			numbers[name] = n
		}
	}
	value, _, err := program.Eval(map[string]any{
		"text": r.Attributes, "number": numbers,
		"id": r.ID, "kind": r.Kind, "tags": r.Tags, "lat": r.Lat, "lon": r.Lon,
		"in_service": r.InService, "distance_km": r.metres / 1000,
	})
	return err == nil && value.Value() == true
}

func compile(env *cel.Env, text string) cel.Program {
	ast, issues := env.Compile(text)
	if issues.Err() != nil {
		return nil
	}
	program, err := env.Program(ast)
	if err != nil {
		return nil
	}
	return program
}

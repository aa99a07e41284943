package model

import (
	"sync"

	"cel.dev/cel-go/cel"

	"emberline/client"
)

var conditionEnv = sync.OnceValue(func() *cel.Env {
	env, err := cel.NewEnv(
		cel.Variable("id", cel.StringType),
		cel.Variable("kind", cel.StringType),
		cel.Variable("tags", cel.ListType(cel.StringType)),
	)
	if err != nil {
		panic(err)
	}
	return env
})

// conditions holds compiled `where` expressions by their text; nil for one that
// doesn't compile. The model has no cost limit, so give it only cheap ones.
type conditions map[string]cel.Program

// holds is false on any error, which fails the candidate.
func (c conditions) holds(where string, r *client.Resource) bool {
	program, known := c[where]
	if !known {
		program = compile(where)
		c[where] = program
	}
	if program == nil {
		return false
	}
	value, _, err := program.Eval(map[string]any{"id": r.ID, "kind": r.Kind, "tags": r.Tags})
	return err == nil && value.Value() == true
}

func compile(where string) cel.Program {
	ast, issues := conditionEnv().Compile(where)
	if issues.Err() != nil {
		return nil
	}
	program, err := conditionEnv().Program(ast)
	if err != nil {
		return nil
	}
	return program
}

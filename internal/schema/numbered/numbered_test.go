package numbered

import (
	"testing"

	"emberline/internal/expect"
)

func TestOnlyTheLongestDictionaryCanBeExtended(t *testing.T) {
	const crew = string(rune(CrewTerm)) + "\x01E"
	short, _ := (*Dictionary)(nil).Extend(crew)
	_, first := short.Extend(crew)
	_, second := short.Extend(crew)
	expect.Equal(t, "errors", []error{first, second}, []error{nil, errDictionary})
}

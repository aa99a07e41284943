package origin_test

import (
	"errors"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/knownbug"
	"emberline/internal/origin"
	"emberline/internal/schema"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

func TestACampsWritesOutlastTheVotersThatPassedThemOn(t *testing.T) {
	ridge, north, south, valley := enrol("ridge", wire.Camp), enrol("north", wire.Voter), enrol("south", wire.Voter), enrol("valley", wire.Camp)
	e41 := token("e41", trust.Crew)
	runs := [][]*bayou.Write{ridge.submit(e41, 3, 1), ridge.submit(e41, 1, 2), ridge.submit(token("h7", trust.Crew), 2, 3)}
	up, across := connect(ridge, north), connect(north, south)
	up.Unthinned, across.Unthinned = true, true
	valley.keys = origin.Distrusting(valley.keys, func(schema.KeyID) bool { return true })
	expect(t, "the valley", connect(south, valley).send(across.send(up.send(runs...))), runs...)
}

func TestAVoterVouchesForWhatCameWithoutItsSignature(t *testing.T) {
	ridge, north, valley := enrol("ridge", wire.Camp), enrol("north", wire.Voter), enrol("valley", wire.Camp)
	e41, up := token("e41", trust.Crew), connect(ridge, north)
	runs := [][]*bayou.Write{ridge.submit(e41, 2, 1), ridge.submit(e41, 2, 2), ridge.submit(e41, 2, 3), ridge.submit(e41, 2, 4)}
	there := connect(north, valley).send(up.send(runs[:2]...), up.send(runs[2:]...))
	expect(t, "another voter", connect(valley, enrol("hq", wire.Voter)).send(there), runs...)
}

func TestAThinnedBacklogOutlastsTheVoterThatPassedItOn(t *testing.T) {
	ridge, north, valley := enrol("ridge", wire.Camp), enrol("north", wire.Voter), enrol("valley", wire.Camp)
	e41 := token("e41", trust.Crew)
	valley.keys = origin.Distrusting(valley.keys, func(schema.KeyID) bool { return true })
	var symptom error
	if got := connect(north, valley).send(connect(ridge, north).send(ridge.submit(e41, 1, 1), ridge.submit(e41, 1, 2))); len(got) < 2 {
		symptom = errors.New("it rests on the voter's signature")
	}
	knownbug.Stands(t, "access-6", symptom)
}

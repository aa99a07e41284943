package traffic

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

const vocabularySize = 3000

var (
	commonWords = strings.Fields(`the to at on for and of by from with near after before until is in
		need water line crew east west north south flank ridge road creek fire spot drop fill relief
		division staging hold dozer hose engine night morning wind slope canyon structure protection
		access bridge gate narrow steep meet call radio channel confirm urgent standby support mop up
		retardant helispot dip site pond hydrant anchor point burnout smoke visibility low heavy fuel
		timber brush grass saddle spur trail junction mile marker escort required driver swap shift
		briefing evacuation homes ranch power lines down closed open second load refill portable tank
		lookout safety zone escape route contingency perimeter head heel slop over torching snags`)

	onsets  = strings.Fields("b bl br c ch cl cr d dr f fl fr g gl gr h j k l m n p pl pr qu r s sc sh sl sp st str t th tr v w wh")
	vowels  = strings.Fields("a a a e e e i i o o u ai ea ee oa oo ou ow")
	codas   = strings.Fields("b ck d ft g l ld ll m mp n nd ng nt p r rd rk rn s sh ss st t th x")
	endings = strings.Fields("s ed ing er ers ly y al ent ion le en age ment")

	crewKinds = strings.Fields("Engine Engine Engine Crew Dozer Brush Squad Patrol")
	crewTeams = strings.Fields("Hotshots Helitack Rappellers Handcrew")
	landforms = strings.Fields("Ridge Creek Canyon Butte Gulch Complex Flat Peak Lake Springs Meadow Fork")
	devices   = strings.Fields("tablet laptop phone desk")
)

// vocabulary returns distinct words, most frequent first: the trade's own, then
// made-up ones that are spelled like English.
func vocabulary(rng *rand.Rand) []string {
	words := append(make([]string, 0, vocabularySize), commonWords...)
	rng.Shuffle(len(words), func(i, j int) { words[i], words[j] = words[j], words[i] })
	seen := map[string]bool{}
	for _, word := range words {
		seen[word] = true
	}
	for len(words) < vocabularySize {
		word := stem(rng)
		if chance(rng, 50) {
			word += oneOf(rng, endings)
		}
		if !seen[word] {
			seen[word] = true
			words = append(words, word)
		}
	}
	return words
}

func stem(rng *rand.Rand) string {
	word := oneOf(rng, onsets) + oneOf(rng, vowels)
	if chance(rng, 40) {
		word += oneOf(rng, onsets) + oneOf(rng, vowels)
	}
	return word + oneOf(rng, codas)
}

func placeName(rng *rand.Rand) string {
	name := stem(rng)
	return strings.ToUpper(name[:1]) + name[1:]
}

func crewName(rng *rand.Rand) string {
	if chance(rng, 25) {
		return placeName(rng) + " " + oneOf(rng, crewTeams)
	}
	return fmt.Sprintf("%s %d", oneOf(rng, crewKinds), 1+rng.IntN(999))
}

func incidentName(rng *rand.Rand) string { return placeName(rng) + " " + oneOf(rng, landforms) }

func clientName(rng *rand.Rand) string {
	return fmt.Sprintf("%c%d-%s", oneOf(rng, []rune("bcdehps")), 1+rng.IntN(9999), oneOf(rng, devices))
}

func (w *World) note(rng *rand.Rand) string {
	words := make([]string, 3+rng.IntN(10))
	for i := range words {
		words[i] = w.words[w.wordRanks.draw(rng)]
	}
	return strings.Join(words, " ")
}

// uuid draws a version 4 UUID from rng, so that it too follows from the seed.
func uuid(rng *rand.Rand) string {
	return fmt.Sprintf("%08x-%04x-4%03x-%04x-%012x",
		rng.Uint32(), rng.IntN(1<<16), rng.IntN(1<<12), 0x8000|rng.IntN(1<<14), rng.Uint64N(1<<48))
}

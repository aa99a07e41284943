package quorum

import (
	"fmt"
	"math/bits"
	"reflect"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"emberline/internal/trust"
)

// rosterOf has a voter at each of some sites. Voters and arbiters are each numbered from zero.
func rosterOf(sites string, arbiters int) Roster {
	r := Roster{Epoch: 1}
	for i, site := range sites {
		v := Voter{Name: fmt.Sprint("v", i), Key: trust.KeyID{byte(i)}}
		r.Voters, r.Sites = append(r.Voters, v), append(r.Sites, Place{Key: v.Key, Site: string(site)})
	}
	for i := range arbiters {
		r.Arbiters = append(r.Arbiters, Place{Key: trust.KeyID{byte(i), 1}})
	}
	return r
}

func numbered(mask uint) Set { return func(key trust.KeyID) bool { return mask>>key[0]&1 == 1 } }

func TestAnyTwoQuorumsShareAVoterOrTwoArbiters(t *testing.T) {
	for _, sites := range []string{"ab", "aab", "aabb", "aaabb", "aaaab", "abc", "aabbc", "aaa"} {
		for arbiters := range 6 {
			for present := uint(1); present < 1<<len(sites); present++ {
				r := rosterOf(sites, arbiters).Keeping(numbered(present))
				var quorums [][2]uint
				for voters := range uint(1) << len(sites) {
					for camps := range uint(1) << arbiters {
						if r.Prevails(numbered(voters), numbered(camps)) {
							counted := voters & present
							if !r.TwoOffices() && !r.Suffices(numbered(voters)) && bits.OnesCount(voters) >= r.Majority() {
								counted |= voters << len(sites) // two such majorities may meet in an absent voter
							}
							quorums = append(quorums, [2]uint{counted, camps})
						}
					}
				}
				for _, a := range quorums {
					for _, b := range quorums {
						// An absent voter stands in for only one of the two arbiters.
						if shared := a[0] & b[0]; shared&present == 0 && bits.OnesCount(a[1]&b[1])+min(bits.OnesCount(shared), 1) < 2 {
							t.Fatalf("in %s, with %b present and %d arbiters, both %b and %b prevail", sites, present, arbiters, a, b)
						}
					}
				}
			}
		}
	}
}

func TestEachOfficeNeedsAsManyCampsAsTheDocumentsSay(t *testing.T) {
	for camps, want := range map[int][2]int{2: {2, 2}, 3: {2, 3}, 4: {3, 3}, 5: {3, 4}, 20: {11, 11}, 35: {18, 19}} {
		r := rosterOf("aaabb", camps)
		for i, office := range []Set{numbered(0b00111), numbered(0b11000)} {
			if enough := uint(1)<<want[i] - 1; !r.Prevails(office, numbered(enough)) || r.Prevails(office, numbered(enough>>1)) {
				t.Errorf("office %d doesn't need just %d of %d camps", i+1, want[i], camps)
			}
		}
	}
}

func TestAbsentVotersDoNotLowerTheNumberOfCopies(t *testing.T) {
	if r := rosterOf("abcde", 3).Keeping(numbered(0b111)); r.Suffices(numbered(0b11011)) || !r.Suffices(numbered(0b111)) {
		t.Errorf("with three of five present, a commit takes %s", r.Needs())
	}
}

func TestRostersOfBothFormatsDecode(t *testing.T) {
	whole := rosterOf("aab", 3).Keeping(numbered(0b100))
	former := Roster{Epoch: 4, Voters: whole.Voters[:1], Learners: whole.Voters[1:], Removed: []trust.KeyID{{9}}}
	encoded, _ := cbor.Marshal([]any{former.Epoch, former.Voters, former.Learners, former.Removed})
	for data, want := range map[string]Roster{string(whole.Encode()): whole, string(encoded): former} {
		if got, err := DecodeRoster([]byte(data)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%+v decodes as %+v: %v", want, got, err)
		}
	}
	if _, err := DecodeRoster(whole.Keeping(numbered(0)).Encode()); err == nil {
		t.Error("all voters may be absent")
	}
}

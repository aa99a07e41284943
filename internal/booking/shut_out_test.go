package booking

import (
	"testing"

	"emberline/internal/state"
)

func TestARevokedReplicasWriteLeavesItsIDFree(t *testing.T) {
	f, stolen := newFire(t), ana
	stolen.Via.ID = state.KeyID{7}
	f.do("r:1", Request{Op: Revoke, By: state.Author{Name: "root", Rights: state.Admin}, Revocation: state.Revocation{Replica: stolen.Via.ID}}, "applied")
	f.do("a:1", wants("A60-120").from(stolen), "conflict")
	f.do("b.x:1", wants("C60-120").from(stolen), "conflict")
	f.do("a:1", wants("A60-120"), "booked A60-120")
	f.do("b.x:1", wants("B60-120").from(ben), "booked B60-120")
}

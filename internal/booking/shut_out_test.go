package booking

import (
	"slices"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/schema"
)

func TestARevokedReplicasWriteLeavesItsIDFree(t *testing.T) {
	f, stolen := newFire(t), ana
	stolen.Via.ID = schema.KeyID{7}
	f.do("r:1", Request{Op: Revoke, By: schema.Author{Name: "root", Rights: schema.Admin}, Revocation: schema.Revocation{Replica: stolen.Via.ID}}, "applied")
	f.do("a:1", wants("A60-120").from(stolen), "conflict")
	f.do("b.x:1", wants("C60-120").from(stolen), "conflict")
	f.do("a:1", wants("A60-120"), "booked A60-120")
	f.do("b.x:1", wants("B60-120").from(ben), "booked B60-120")
}

func TestARevocationInTheCampWaitsForTheLaptopsBacklog(t *testing.T) {
	f, rules, laptop := newFire(t), new(Rules), ana
	server, office := schema.KeyID{1}, schema.KeyID{2}
	laptop.Via = schema.Credential{ID: schema.KeyID{7}, Issuer: server}
	backlog := rules.Alters(f.Tables, &bayou.Write{ID: "a:1", Body: new(wants("A60-120").from(laptop)).Encode()}, false)
	for at, waits := range map[schema.Credential]bool{{ID: server}: true, {ID: schema.KeyID{8}, Issuer: server}: true, {ID: office}: false} {
		revoke := Request{Op: Revoke, By: schema.Author{Name: "root", Rights: schema.Admin, Via: at}, Revocation: schema.Revocation{Replica: laptop.Via.ID}}
		needs := rules.DependsOn(f.Tables, &bayou.Write{ID: "r:1", Body: revoke.Encode()})
		equal(t, "it waits", slices.ContainsFunc(needs, func(r bayou.Row) bool { return slices.Contains(backlog, r) }), waits)
	}
}

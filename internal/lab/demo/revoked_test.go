package demo

import (
	"fmt"
	"slices"
	"testing"

	"emberline/client"
	"emberline/internal/knownbug"
	"emberline/internal/lab/cluster"
	"emberline/internal/trust"
)

func TestRevocationInBrowser(t *testing.T) {
	r := newRig(t, oneCamp)
	r.tokens["admin"] = r.lab.Token
	crew := r.open(engine, engineLaptop)
	crew.book("T-14", "Engine 41")
	crew.sees("#mine .card.final", "T-14")
	by := must(client.Collect(r.at[office].Log(t.Context(), uint64(len(fleet())))))[0].By
	r.ok(r.lab.Cut(cutCamp))
	crew.press("Cancel booking")
	crew.press("Yes, cancel it")
	crew.sees("#waiting", "Not final yet[^]*ancelling T-14")
	crew.book("T-22", "Engine 41")
	crew.sees("#mine .card.tentative", "Tentative[^]*T-22")
	r.write("admin", office, client.Write{Revoke: &client.Revoke{Token: by.Token}})
	r.ok(r.lab.Heal(cutCamp))
	crew.sees("#refused", "Your token was refused")

	crew.enter("[name=secret]", r.newToken(engine, trust.Crew))
	crew.press("Sign in")
	const why = "The token that it was made with has been revoked"
	crew.sees("#answers", "That did not work: cancelling T-14. "+why)
	crew.sees("#mine .card.final", "T-14")
	crew.sees("#changes", "You had T-22. "+why+". You have nothing")

	r.write("admin", office, client.Write{Revoke: &client.Revoke{Replica: by.Replica}})
	crew.sees("#banner", "Don’t book on this machine.*revoked")
}

func TestSitesSaysThatALostVoterIsRevoked(t *testing.T) {
	r := newRig(t, cluster.Spec{Voters: 3})
	r.tokens["admin"] = r.lab.Token
	const lost = "voter-3"
	admin := r.client("admin", office)
	voters := must(admin.Voters(t.Context())).Voters
	key := voters[slices.IndexFunc(voters, func(v client.Voter) bool { return v.Name == lost })].Key
	site := must(r.lab.Replica(lost)).Site
	dispatch := r.open(dispatcher, office)
	dispatch.press("Sites")
	dispatch.sees("#site-table tr", "^"+site+`\s+In touch`)
	must(admin.RemoveVoter(t.Context(), lost))
	r.ok(r.lab.Kill(lost))
	r.write("admin", office, client.Write{Revoke: &client.Revoke{Replica: key}})
	dispatch.sees("#site-table tr", lost+".*Revoked")
	dispatch.seesNo("#site-table tr", lost+".*!")

	var symptom error
	if slices.ContainsFunc(must(admin.Status(t.Context())).Sites, func(s client.Site) bool { return s.Site == site }) {
		symptom = fmt.Errorf("%s is still among the sites", site)
	}
	knownbug.Stands(t, "page-2", symptom)
}

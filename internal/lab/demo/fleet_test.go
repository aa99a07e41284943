package demo

import (
	"slices"
	"testing"
	"time"

	"emberline/client"
)

func (r rig) holds() []client.Hold {
	return must(client.Collect(r.client(dispatcher, office).Holds(r.t.Context(), "", client.Timeout(*patience))))
}

func TestANameMayContainASeparator(t *testing.T) {
	const unit, tag = `Tender 3, reserve\b`, "long line, 100 ft"
	r := newRig(t, oneOffice)
	r.write(dispatcher, office, client.Write{PutResource: &client.Resource{ID: unit, Kind: "tender", Lat: 44.06, Lon: -121.31, Tags: []string{tag, "4x4"}, InService: true}},
		booking("Engine 41", "", unit, hour(14), hour(18)))
	dispatch := r.open(dispatcher, office)
	dispatch.pick("#board-form [name=day]", theDay.Format(time.DateOnly))
	dispatch.enter("#board-form [name=search]", "3")
	dispatch.sees("#rows .lane", "Tender 3, reserve[^]*Engine 41")

	dispatch.press("Nearby")
	dispatch.enter("#map-form [name=tags]", tag+" 4x4")
	dispatch.sees("#free", "^1 free[^]*Tender 3, reserve")

	dispatch.press("Board")
	dispatch.pressLike("Engine 41")
	dispatch.pressLike("^Divert Tender")
	dispatch.enter("#words [name=crew]", "Hotshots 7")
	dispatch.send()
	dispatch.sees("dialog", "Loses Tender 3, reserve")
	dispatch.press("Go back")

	dispatch.press("Holds")
	dispatch.press("New hold")
	for name, text := range map[string]string{"hold": "ridge", "site": must(r.lab.Replica(office)).Site, "resources": "T-14, " + unit + " t-22"} {
		dispatch.enter("dialog [name="+name+"]", text)
	}
	dispatch.press("Set the hold")
	dispatch.sees("#hold-list", "Tender 3, reserve")
	dispatch.awaitEmptyOutbox()
	if got := slices.Sorted(slices.Values(r.holds()[0].Resources)); !slices.Equal(got, []string{"T-14", "T-22", unit}) {
		t.Errorf("the hold has %q", got)
	}
}

func TestNearbyOffersABetterType(t *testing.T) {
	crew := newRig(t, oneOffice).open(engine, office)
	crew.press("Nearby")
	crew.sees("#map-form [name=kind]", "tender").MustSelect("tender")
	crew.enter("#map-form [name=place]", "T-51")
	crew.enter("#map-form [name=km]", "60")
	crew.enter("#map-form [name=tags]", "type2 4x4")
	crew.sees("#free", `^3 free[^]*T-51[^]*T-52[^]*T-22`)
	crew.enter("#map-form [name=tags]", "type1 4x4")
	crew.sees("#free", `^1 free[^]*T-22`)
}

func TestHoldsAreShownAndChangedAsTheyStand(t *testing.T) {
	r := newRig(t, oneOffice)
	site := must(r.lab.Replica(office)).Site
	hold := func(id, site, unit string, start, end time.Time) client.Write {
		return client.Write{PutHold: &client.PutHold{ID: id, Site: site, Resources: []string{unit}, Start: start, End: end, When: client.Always}}
	}
	r.write(dispatcher, office, hold("a", site, "T-14", hour(0), hour(24)), hold("pole", "camp-2", "T-22", hour(0), hour(24)), hold("z", site, "T-31", hour(-150), hour(-120)))
	dispatch := r.open(dispatcher, office)
	dispatch.press("Holds")
	dispatch.sees("#hold-list li", `^a, for.*\s+In force`)
	dispatch.sees("#hold-list li", `^z, for.*\s+Over`)

	dispatch.press("Change the hold")
	dispatch.enter("dialog [name=hold]", "Big Lake")
	dispatch.enter("dialog [name=resources]", "T-14 T-22")
	dispatch.press("Set the hold")
	dispatch.press("Set it all the same")
	dispatch.sees("dialog .problem", "The hold “pole” for camp-2 has T-22")
	dispatch.enter("dialog [name=resources]", "T-14")
	dispatch.press("Set the hold")
	dispatch.sees("dialog", "This replaces the hold “a”")
	dispatch.press("Set it all the same")
	dispatch.sees("#done", "renaming")
	dispatch.awaitEmptyOutbox()
	if got := r.holds(); len(got) != 3 || got[0].ID != "Big-Lake" || got[1].ID != "pole" {
		t.Errorf("the holds are %+v", got)
	}
}

func TestBoardFindsPartOfANameAndPutsAUnitBack(t *testing.T) {
	r := newRig(t, oneOffice)
	dispatch := openBoard(r)
	dispatch.enter("#board-form [name=crew]", "hotsh")
	dispatch.sees("#row-count", "^1–2 of 2$")
	dispatch.page.MustReload()
	dispatch.sees("#row-count", "^1–2 of 2$")
	dispatch.pick("#board-form [name=crew]", "")

	dispatch.pressLike("^" + inWorkshop)
	dispatch.press("Put it back in service")
	dispatch.seesNo("#rows .problem", "Out of service")
	dispatch.awaitEmptyOutbox()
	if got := must(r.at[office].Resource(t.Context(), inWorkshop)); !got.InService || !slices.Equal(got.Tags, []string{"type1"}) || got.Lat != 44.058 {
		t.Errorf("the unit is %+v", got)
	}
}

package demo

import (
	"net/url"
	"strings"
	"testing"

	"emberline/client"
	"emberline/internal/lab/cluster"
)

// Whoever owns a booking can cancel it, so a crew must not come to book under another's name unawares.
func TestALinkReplacesNobodysTokenUnasked(t *testing.T) {
	r := newRig(t, cluster.Spec{Voters: 1})
	r.open(engine, office).sees("#me", engine)

	code := must(r.client(hotshots, office).NewSignInCode(t.Context()))
	for _, link := range []string{r.url(office) + "/#token=junk", r.url(office) + "/#token=" + url.QueryEscape(r.tokens[hotshots]), code.Link} {
		lured := openTab(t, r.browser, link)
		lured.sees("dialog", "signed in as "+engine)
		lured.press("Go back")
		lured.sees("#me", engine)
		lured.page.MustClose() // each tab has an event stream, and a browser makes only six connections
	}
	r.open(engine, office).sees("#me", engine)

	meant := openTab(t, r.browser, code.Link)
	meant.press("Use the link")
	meant.sees("#me", hotshots)
}

func TestOtherUsersTextIsOnlyText(t *testing.T) {
	const (
		markup   = `"'><img src=x onerror=alert(1)>`
		reversal = "\u202e" // would turn the rest of its line round, times and all
		text     = markup + reversal
	)
	r := newRig(t, cluster.Spec{Voters: 1})
	for _, id := range []string{"__proto__", "constructor"} {
		unit := client.Resource{ID: id, Kind: "<img src=x>", Lat: 44, Lon: -121, Tags: []string{"<img src=x>", "__proto__"}, InService: true}
		book := booking(text, text, id, hour(0), hour(4))
		book.ID, book.Book.Note = id, text
		r.write(dispatcher, office, client.Write{PutResource: &unit})
		r.write(engine, office, book)
	}
	r.write(dispatcher, office,
		client.Write{OutOfService: &client.Downtime{Resource: "__proto__", Start: hour(0), End: hour(1)}, Note: text},
		client.Write{Cancel: &client.Cancel{Booking: "constructor"}, Note: text},
		client.Write{PutHold: &client.PutHold{ID: "toString", Site: text, Resources: []string{"constructor"}, Start: hour(0), End: hour(9), When: client.Always}})

	shows := func(b tab, selector string) {
		t.Helper()
		b.sees(selector, "<img src=x")
		if b.page.MustHas("img, [onerror]") || strings.Contains(b.page.MustElement("body").MustText(), reversal) {
			t.Errorf("%s takes another user's text for more than text", selector)
		}
	}
	crew := openTab(t, r.browser.MustIncognito(), r.url(office)+"/#token="+url.QueryEscape(r.tokens[engine]))
	shows(crew, "#mine")
	shows(crew, "#change-list")

	dispatch := r.open(dispatcher, office)
	dispatch.press("Not seen")
	shows(dispatch, "#unseen-list")
	dispatch.press("Holds")
	shows(dispatch, "#hold-list")
	dispatch.press("Sheet")
	dispatch.pickWindow("#sheet-form", hour(0), hour(12))
	dispatch.enter("#sheet-form [name=incident]", text)
	dispatch.page.MustEval(`() => document.querySelector('#sheet-form').requestSubmit()`)
	shows(dispatch, "#paper table")
}

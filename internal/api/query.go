package api

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"emberline/client"
	"emberline/internal/fold"
	"emberline/internal/replica"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// Larger timeouts and limits are lowered to these ceilings.
const (
	timeoutDefault = 2 * time.Second
	timeoutMax     = 10 * time.Minute
	limitDefault   = 1000
	limitMax       = 10_000
)

// listRemedy ends the doc of a list whose items may have commas.
const listRemedy = ", separated by commas; put a backslash before a comma or a backslash in a name"

// A param is a parameter of a route. Its doc is also the remedy when it is wrong.
type param struct {
	name, doc string
	in        string // empty for the query
	required  bool
	schema    huma.Schema
}

var (
	text     = huma.Schema{Type: huma.TypeString}
	filled   = huma.Schema{Type: huma.TypeString, MinLength: new(1)}
	yes      = huma.Schema{Type: huma.TypeBoolean}
	digits   = huma.Schema{Type: huma.TypeString, Pattern: `^[0-9]*$`}
	duration = huma.Schema{Type: huma.TypeString, Pattern: `^(\+?(0|(([0-9]+\.?[0-9]*|\.[0-9]+)(ns|us|µs|μs|ms|s|m|h))+))?$`}
	instant  = huma.Schema{Type: huma.TypeString, Format: "date-time", Pattern: minutePattern}

	idParam        = param{name: "id", in: "path", required: true, schema: filled}
	sessionParam   = param{name: client.SessionHeader, in: "header", schema: text, doc: "the session token: send the latest one back with each request"}
	lastEventParam = param{name: "Last-Event-ID", in: "header", schema: huma.Schema{Type: huma.TypeString, Pattern: `^[0-9]*(,.*)?$`}, doc: "give the id of the last event received, or 0 for the whole log"}

	viewParam = param{name: "view", doc: "give tentative (the default) or committed",
		schema: huma.Schema{Type: huma.TypeString, Enum: []any{client.Tentative, client.Committed}}}
	waitParam = param{name: "wait", doc: "give committed to wait for the final result, or leave it out",
		schema: huma.Schema{Type: huma.TypeString, Enum: []any{client.Committed}}}
	staleParam = param{name: "stale", doc: "give ok to be answered by a replica that is behind the session, or leave it out",
		schema: huma.Schema{Type: huma.TypeString, Enum: []any{"ok"}}}
	firstSessionParam = param{name: client.FirstSessionHeader, in: "header", schema: text, doc: "for a write that is sent again: the session token that it first had, or 0 for none"}
	retryParam        = param{name: "retry", schema: huma.Schema{Type: huma.TypeBoolean}, doc: "give true if another replica may have stored the request without answering, or leave it out"}
	urgentParam       = param{name: "urgent", schema: huma.Schema{Type: huma.TypeBoolean}, doc: "give true to let the write pass its site's backlog, or leave it out"}
	waitedParam       = param{name: "waited", schema: duration, doc: "give how long ago the user made the write, as in 90s, if it could not be sent then; or leave it out"}
	timeoutParam      = param{name: "timeout", schema: duration, doc: "give the longest wait with its unit, as in 500ms or 30s; the default is 2s"}

	afterParam       = param{name: "after", schema: text, doc: "give the next of the previous page, or leave it out for the first"}
	afterCommitParam = param{name: "after", schema: huma.Schema{Type: huma.TypeInteger, Format: "int64", Minimum: new(0.0)}, doc: "give a commit number, or 0 for the start"}
	limitParam       = param{name: "limit", schema: huma.Schema{Type: huma.TypeInteger, Minimum: new(1.0)}, doc: "give a page size from 1 to 10000; the default is 1000"}
	afterNumberParam = param{name: "after", schema: digits, doc: afterParam.doc}
	afterRankParam   = param{name: "after", schema: huma.Schema{Type: huma.TypeString, Pattern: `^([0-9]{1,19}-([0-9a-fA-F]{2})*)?$`}, doc: afterParam.doc}
	clientParam      = param{name: "client", schema: text, doc: "give the start of the ids to follow, or leave it out for all"}
	writesParam      = param{name: "writes", schema: text, doc: "give the ids of up to 1000 writes to follow, separated by commas"}
	bookingsParam    = param{name: "bookings", schema: text, doc: "give the ids of up to 1000 bookings to follow, separated by commas"}

	kindParam   = param{name: "kind", required: true, schema: filled, doc: "give a kind of resource, such as tender"}
	tagsParam   = param{name: "tags", schema: text, doc: "give tags that must all be present" + listRemedy}
	whereParam  = param{name: "where", schema: text, doc: "give a condition as in a fallback, such as attrs.capacity >= 3000, or leave it out"}
	bareParam   = param{name: "bare", schema: yes, doc: "give true for the resources without their attributes, or leave it out"}
	latParam    = param{name: "lat", required: true, schema: latitude, doc: "give degrees north"}
	lonParam    = param{name: "lon", required: true, schema: longitude, doc: "give degrees east"}
	withinParam = param{name: "within_km", required: true, schema: radius, doc: "give a radius in kilometres"}
	startParam  = param{name: "start", required: true, schema: instant, doc: timeRemedy}
	endParam    = param{name: "end", required: true, schema: instant, doc: timeRemedy}
	fromParam   = param{name: "from", schema: instant, doc: timeRemedy}
	toParam     = param{name: "to", schema: instant, doc: timeRemedy}
)

// A query reads parameters and keeps the first problem, so that a handler can read them
// all and check once.
type query struct {
	values  url.Values
	err     error
	view    replica.View
	timeout time.Duration
	wait    bool // for the commit
	staleOK bool
}

// parse reads the parameters that most routes share.
func (q *query) parse(raw string, rt route) error {
	q.timeout = timeoutDefault
	if raw == "" {
		return nil
	}
	var err error
	if q.values, err = url.ParseQuery(raw); err != nil {
		return invalid("query", clip(err.Error()), "percent-encode the parameters")
	}
	if rt.name != "" { // links to the page gather parameters on their way
		q.refuseUnknown(rt)
	}
	switch client.State(q.text(viewParam)) {
	case "", client.Tentative:
	case client.Committed:
		q.view = replica.Committed
	default:
		q.refuse(viewParam)
	}
	wait := client.State(q.text(waitParam))
	q.wait = wait == client.Committed
	if !q.wait && wait != "" {
		q.refuse(waitParam)
	}
	stale := q.text(staleParam)
	q.staleOK = stale == "ok"
	if !q.staleOK && stale != "" {
		q.refuse(staleParam)
	}
	q.timeout = min(q.duration(timeoutParam, timeoutDefault), timeoutMax)
	return q.err
}

func (q *query) duration(p param, ifAbsent time.Duration) time.Duration {
	given := q.text(p)
	if given == "" {
		return ifAbsent
	}
	d, err := time.ParseDuration(given)
	if err != nil || d < 0 {
		q.refuse(p)
	}
	return d
}

// refuseUnknown fails on a parameter that the route would ignore, since the answer would be to another question.
// Clients add stale and timeout to any request and view to any read, and those mean nothing where they don't apply.
func (q *query) refuseUnknown(rt route) {
	var known []string
	for _, p := range rt.params {
		if p.in == "" {
			known = append(known, p.name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(q.values)) {
		switch {
		case slices.Contains(known, name), name == "next" && slices.Contains(known, afterParam.name):
		case name == staleParam.name, name == timeoutParam.name, name == viewParam.name && rt.method == http.MethodGet:
		default:
			q.fail(invalid(cmp.Or(clip(name), "query"), "is not a parameter of this route", "leave it out; the route takes "+cmp.Or(strings.Join(known, ", "), "none")))
		}
	}
}

// patience returns a context for the waiting that the client allows.
func (c *call) patience() (context.Context, context.CancelFunc) {
	return context.WithTimeout(c.r.Context(), c.query.timeout)
}

func (q *query) fail(p *client.Problem) {
	if q.err == nil && p != nil {
		q.err = p
	}
}

func (q *query) refuse(p param) {
	q.fail(invalid(p.name, quote(q.text(p))+" is not valid here", p.doc))
}

func (q *query) text(p param) string {
	value := q.values.Get(p.name)
	if given := q.values[p.name]; slices.ContainsFunc(given, func(other string) bool { return other != value }) {
		q.fail(invalid(p.name, "is given more than once", p.doc))
	}
	if p.name == "after" {
		value = cmp.Or(q.values.Get("next"), value) // a page's next may go back under its own name
	}
	if value == "" && p.required {
		q.fail(invalid(p.name, "is missing", p.doc))
	}
	return value
}

// flag reads a parameter that is true, false or absent.
func (q *query) flag(p param) bool {
	given := q.text(p)
	if given != "" && given != "true" && given != "false" {
		q.refuse(p)
	}
	return given == "true"
}

// count reads a whole number that fits in the given bits; 0 if it is absent.
func (q *query) count(p param, bits int) uint64 {
	n, err := strconv.ParseUint(cmp.Or(q.text(p), "0"), 10, bits)
	if err != nil {
		q.refuse(p)
	}
	return n
}

func (q *query) limit() int {
	if q.text(limitParam) == "" {
		return limitDefault
	}
	limit, _ := strconv.ParseUint(q.text(limitParam), 10, 64) // 0 if malformed, and the most if too long
	if limit == 0 {
		q.refuse(limitParam)
	}
	return int(min(limit, limitMax))
}

// ids reads a list that is separated by commas, or given as several parameters.
func (q *query) ids(p param) []string {
	var ids []string
	for _, list := range q.values[p.name] {
		ids = append(ids, client.SplitList(list)...)
	}
	if len(ids) > client.FollowMax {
		q.refuse(p)
	}
	return ids
}

// nameBytesMax bounds a name in a query, which may have megabytes. It is more than any stored name has.
const nameBytesMax = 256

// name reads a parameter that is compared in any spelling.
func (q *query) name(p param) string { return q.folded(p, q.text(p)) }

// names is name for a list.
func (q *query) names(p param) []string {
	names := q.ids(p)
	for i := 0; i < len(names) && q.err == nil; i++ {
		q.folded(p, names[i])
	}
	return names
}

// folded returns a name whose key package fold now remembers, so that it is not made under the node's lock.
func (q *query) folded(p param, name string) string {
	if len(name) > nameBytesMax {
		q.fail(invalid(p.name, fmt.Sprintf("has a name of over %d bytes", nameBytesMax), cmp.Or(p.doc, "shorten it")))
		return ""
	}
	fold.Key(name)
	return name
}

// resource returns the stored id of the resource that a parameter names, in whatever spelling.
func (q *query) resource(view state.Reader, p param, name string) string {
	if len(name) > nameBytesMax {
		return name // no resource has it
	}
	id, twins := view.Spelling(name)
	if twins != nil {
		q.fail(invalid(p.name, fmt.Sprintf("%s is ambiguous, since the fleet has %+q", quote(name), twins), "spell it exactly as the fleet does"))
	}
	return id
}

func (q *query) number(p param) float64 {
	x, err := strconv.ParseFloat(q.text(p), 64)
	if err != nil {
		q.refuse(p)
	}
	return x
}

// window reads two times. One that is absent leaves its end of the window open.
func (q *query) window(start, end param) schema.Window {
	w := schema.Window{Start: q.minute(start, 0), End: q.minute(end, math.MaxUint32)}
	if w.End <= w.Start {
		q.fail(invalid(end.name, "is not after "+start.name, "give a window that ends after it starts"))
	}
	return w
}

func (q *query) minute(p param, absent schema.Minute) schema.Minute {
	given := q.text(p)
	if given == "" {
		return absent
	}
	t, err := time.Parse(time.RFC3339, given)
	if err != nil {
		q.refuse(p)
	}
	minute, problem := minuteOf(p.name, t)
	q.fail(problem)
	return minute
}

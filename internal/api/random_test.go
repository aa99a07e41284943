package api

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http/httptest"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"emberline/client"
	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/node"
	"emberline/internal/schema"
	"emberline/internal/session"
	"emberline/internal/trust"
)

var randomRequests = flag.Int("random-requests", 1000, "for each replica in TestNoRequestStopsTheNode")

// A vandal makes requests that are mostly well formed, so that they get deep into the routes.
type vandal struct {
	*rand.Rand
	codec   session.Codec
	session session.Session // of the last answer
}

func oneOf[T any](v *vandal, choices ...T) T { return choices[v.IntN(len(choices))] }

func (v *vandal) number() uint64 {
	return oneOf(v, 0, 1, v.Uint64N(8), v.Uint64N(300), math.MaxInt32, math.MaxUint32, math.MaxInt64, math.MaxUint64)
}

func (v *vandal) id() string {
	return fmt.Sprint(oneOf(v, "e41:", "e41.x:", "w"), v.IntN(*randomRequests/10))
}

func (v *vandal) odd() string {
	return oneOf(v, "", "\xff", "\x00", ",", ":", ".", "-1", "NaN", "Inf", "1e308", "..", "é", strings.Repeat("a", v.IntN(5000)), fmt.Sprint(v.number()), v.id())
}

// value suits a parameter or a field of this name.
func (v *vandal) value(name string, t reflect.Type) any {
	if v.IntN(150) == 0 {
		return oneOf[any](v, v.odd(), v.number(), nil, []any{nil}, map[string]any{})
	}
	switch name {
	case "start", "from":
		return oneOf(v, hour(v.IntN(9)), hour(v.IntN(9)), hour(0), time.Unix(0, 0).UTC()).Format(time.RFC3339)
	case "end", "to":
		return oneOf(v, hour(9+v.IntN(9)), hour(9+v.IntN(9)), hour(20), time.Date(9999, 12, 31, 23, 59, 0, 0, time.UTC)).Format(time.RFC3339)
	case "before":
		return hour(v.IntN(4)).Format(time.RFC3339)
	case "lat", "lon", "within_km":
		return oneOf(v, 44.01, 44.01, 44.01, 0, 90, 90, -90, 20000)
	case "limit", "level":
		return oneOf(v, 1, 2, v.number())
	case "shift_minutes", "until_minutes":
		return oneOf(v, 60, -60, 600, math.MinInt32)
	case "after":
		return fmt.Sprint(v.number(), oneOf(v, "", "", "-", "-ff", ".", "."+v.id()))
	case "resource", "resources":
		if t == nil || t.Kind() == reflect.String {
			return fmt.Sprint("T-", v.IntN(5))
		}
	case "mine", "changes", "ahead", "urgent":
		return v.IntN(2) == 0
	}
	switch {
	case t == nil || t.Kind() == reflect.String:
		known := map[string]string{
			"kind": "tender", "view": "committed", "wait": "committed", "stale": "ok", "site": "office", "tags": "type1", "where": "true", "leave": "tags", "owner": "tester", "client": "e41",
		}
		if known[name] != "" {
			return known[name]
		}
		return oneOf(v, v.id(), v.id(), v.id(), v.id(), v.id(), fmt.Sprint("T-", v.IntN(5)))
	case t.Kind() == reflect.Pointer:
		return v.value(name, t.Elem())
	case t.Kind() == reflect.Bool:
		return v.IntN(2) == 0
	case t.Kind() == reflect.Slice:
		list := make([]any, 1+v.IntN(2))
		for i := range list {
			list[i] = v.value(name, t.Elem())
		}
		return list
	case t.Kind() != reflect.Struct:
		return v.number()
	}
	isWrite := t == reflect.TypeFor[client.Write]()
	fields, op := map[string]any{}, oneOf(v, "book", "book", "book", "amend", "cancel", "release", "seen", "put_resource", "move", "out_of_service", "put_hold", "archive")
	for f := range t.Fields() {
		name, options, _ := strings.Cut(f.Tag.Get("json"), ",")
		if isWrite && (name == op || name == "id") || options == "" || name == "resource" || !isWrite && v.IntN(8) == 0 {
			fields[name] = v.value(name, f.Type)
		}
	}
	return fields
}

// token is a real session with some lies in it, under a sound checksum.
func (v *vandal) token() string {
	s, name := v.session.Clone(), bayou.Name{Stream: bayou.Stream(v.number()), Seq: v.number()}
	if len(s.Writes) > 0 && v.IntN(2) == 0 {
		name.Stream = oneOf(v, s.Writes...).Stream
	}
	switch v.IntN(24) {
	case 0:
		s.Commit = bayou.CSN(v.number())
	case 1:
		s.Writes = append(s.Writes, name)
	case 2:
		s.GivenUp = append(s.GivenUp, name)
	case 3:
		s.Early = session.Early{Commit: bayou.CSN(v.number()), Writes: []bayou.Name{name}}
	case 4:
		s.Lines = append(s.Lines, session.Line{Line: schema.Line{ID: v.number(), Epoch: v.number()}})
	case 5:
		if len(s.Tickets) > 0 { // it keeps its check, so the rest is read
			t := &s.Tickets[v.IntN(len(s.Tickets))]
			t.Ticket = t.Ticket[:1+v.IntN(len(t.Ticket))] + booking.Ticket(binary.AppendUvarint(nil, v.number()))
		}
	case 6:
		for range 2000 {
			s.Writes = append(s.Writes, bayou.Name{Stream: bayou.Stream(v.Uint64()), Seq: v.number() | 1})
		}
	case 7:
		return v.odd()
	}
	return v.codec.Encode(s)
}

// A panic in a route stops the node, so no client may be able to cause one.
func TestNoRequestStopsTheNode(t *testing.T) {
	c := newCluster(t)
	office := c.voter(node.Config{})
	camp := c.start("camp", "camp", node.Config{Join: []string{office.peer}})
	must(office.At(camp.url).Resource(t.Context(), "T-1", client.Timeout(20*time.Second)))
	v := &vandal{Rand: rand.New(rand.NewPCG(uint64(*randomRequests), 1)), codec: office.server.tokens}
	tokens := []string{"", c.token(trust.Crew), c.token(trust.Dispatcher), c.token(trust.Admin), c.token(trust.Admin)}
	for _, at := range []*site{office, camp} {
		routes := slices.Concat(at.server.documented(), pageRoutes(), slices.Repeat(at.server.routes()[:2], 8))
		for range *randomRequests {
			rt, query, body := oneOf(v, routes...), url.Values{"timeout": {"3ms"}}, []byte(v.odd())
			path := strings.Replace(rt.path, "{$}", "", 1)
			if open := strings.Index(path, "{"); open >= 0 {
				path = path[:open] + url.PathEscape(fmt.Sprint(v.value("id", nil))) + path[strings.Index(path, "}")+1:]
			}
			for _, p := range rt.params {
				if p.in == "" && p.name != timeoutParam.name && (p.required || v.IntN(3) == 0) {
					query.Set(p.name, fmt.Sprint(v.value(p.name, nil)))
				}
			}
			if rt.body != nil && v.IntN(20) > 0 {
				body = must(json.Marshal(v.value("", reflect.TypeOf(rt.body)), encodeOptions, json.Deterministic(true)))
			}
			ctx, hangUp := context.WithTimeout(t.Context(), oneOf(v, 0, 100*time.Microsecond, 10*time.Millisecond, 10*time.Millisecond))
			r, w := httptest.NewRequestWithContext(ctx, rt.method, path+"?"+query.Encode(), strings.NewReader(string(body))), httptest.NewRecorder()
			r.Header.Set("Authorization", "Bearer "+oneOf(v, tokens...))
			r.Header.Set(client.SessionHeader, v.token()+","+v.token())
			r.Header.Set(lastEventParam.name, oneOf(v, "", "0", fmt.Sprint(v.number(), ",", v.token())))
			r.Host = oneOf(v, r.Host, v.odd())
			var cause any
			func() {
				defer func() { cause = recover() }()
				at.server.ServeHTTP(w, r)
			}()
			if hangUp(); at.server.Node.Panicked() || cause != nil && w.Body.Len() == 0 { // a download may be cut short
				t.Fatalf("%s %.300s with %.600s: %v, %v", r.Method, r.URL, body, cause, at.server.Node.Close())
			}
			if v.session, _ = v.codec.Decode(w.Header().Get(client.SessionHeader)); w.Code != 200 || v.IntN(5) == 0 {
				v.session = session.Session{}
			}
		}
		at.stop() // so the camp is cut off
	}
}

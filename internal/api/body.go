package api

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"reflect"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"emberline/client"
)

const (
	valueBytesMax  = 256 << 10 // one write
	ticketBytesMax = 64 << 10  // what its ticket may add to that, so that any write can be sent again
	bodyBytesMax   = 32 << 20  // a batch
)

var errOversized = errors.New("oversized")

// A body reads a request's JSON strictly, in one pass and one write at a time, so that a
// batch is never in memory as text. Its ceiling moves on with each value.
type body struct {
	source        io.Reader
	read, ceiling int64
	decoder       *jsontext.Decoder
}

func newBody(source io.Reader) *body {
	b := &body{source: source, ceiling: valueBytesMax + ticketBytesMax}
	b.decoder = jsontext.NewDecoder(b, decodeOptions)
	return b
}

// Read feeds the decoder.
func (b *body) Read(p []byte) (int, error) {
	if b.read > b.ceiling {
		return 0, errOversized
	}
	n, err := b.source.Read(p[:min(int64(len(p)), b.ceiling-b.read+1)])
	b.read += int64(n)
	return n, err
}

// value decodes the next value into v.
func (b *body) value(v any) error {
	start := b.decoder.InputOffset()
	if err := json.UnmarshalDecode(b.decoder, v); err != nil {
		return b.problem(err)
	}
	if w, ok := v.(*client.Write); ok && b.decoder.InputOffset()-start > int64(valueBytesMax+len(`, "ticket": ""`)+len(w.Ticket)) {
		return b.problem(errOversized)
	}
	b.ceiling = min(b.decoder.InputOffset()+valueBytesMax+ticketBytesMax, bodyBytesMax)
	return nil
}

// only decodes a body that is one value.
func (b *body) only(v any) error {
	if err := b.value(v); err != nil {
		return err
	}
	return b.end()
}

func (b *body) end() error {
	switch _, err := b.decoder.ReadToken(); err {
	case io.EOF:
		return nil
	case nil:
		return invalid("body", "holds more than one JSON value", "send several writes to /v1/writes/batch")
	default:
		return b.problem(err)
	}
}

// batch calls each for every write of a client.Batch.
func (b *body) batch(each func(*client.Write) *client.Problem) error {
	if err := b.expect(jsontext.BeginObject, jsontext.String("writes"), jsontext.BeginArray); err != nil {
		return err
	}
	var w client.Write
	for i := 0; b.decoder.PeekKind() != ']'; i++ {
		w = client.Write{}
		if err := b.value(&w); err != nil {
			return err
		}
		if i == client.BatchMax {
			return problem(http.StatusRequestEntityTooLarge, "writes", fmt.Sprintf("holds more than %d", client.BatchMax), "split the batch")
		}
		if p := each(&w); p != nil {
			return within(element("writes", i), p)
		}
	}
	if err := b.expect(jsontext.EndArray, jsontext.EndObject); err != nil {
		return err
	}
	return b.end()
}

func (b *body) expect(tokens ...jsontext.Token) error {
	const remedy = `send {"writes": […]}`
	for _, want := range tokens {
		got, err := b.decoder.ReadToken()
		if err != nil {
			return b.problem(err)
		}
		if got.Kind() == want.Kind() && got.String() == want.String() {
			continue
		}
		if field := pathOf(b.decoder.StackPointer()); field != "body" && field != "writes" {
			return invalid(field, "unknown field", remedy)
		}
		return invalid("writes", "is missing or not a list", remedy)
	}
	return nil
}

// problem words an error from the decoder.
func (b *body) problem(err error) *client.Problem {
	switch {
	case errors.Is(err, errOversized):
		return problem(http.StatusRequestEntityTooLarge, pathOf(b.decoder.StackPointer()), "is too large",
			fmt.Sprintf("keep a write within %d KiB and a batch within %d MiB", valueBytesMax>>10, bodyBytesMax>>20))
	case errors.Is(err, os.ErrDeadlineExceeded):
		return problem(http.StatusRequestTimeout, "body", "did not arrive within "+requestTimeout.String(), "send smaller batches")
	}
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		fault := fmt.Sprintf("malformed JSON at byte %d: %s", syntax.ByteOffset, clip(syntax.Err.Error()))
		return invalid(pathOf(syntax.JSONPointer), fault, "send one JSON object, in UTF-8, with no field twice")
	}
	if meaning, ok := errors.AsType[*json.SemanticError](err); ok {
		field := pathOf(meaning.JSONPointer)
		if meaning.Err == json.ErrUnknownName {
			return invalid(field, "unknown field", "check its spelling and place against /openapi.json")
		}
		return invalid(field, "has the wrong type or form", remedyFor(meaning.GoType))
	}
	return invalid("body", "is empty or was cut short", "send one JSON object")
}

func remedyFor(t reflect.Type) string {
	switch {
	case t == nil:
		return "check it against /openapi.json"
	case t == reflect.TypeFor[time.Time]():
		return timeRemedy
	}
	switch t.Kind() {
	case reflect.String:
		return "give a string"
	case reflect.Bool:
		return "give true or false"
	case reflect.Float64:
		return "give a number"
	case reflect.Int32, reflect.Int64:
		return "give a whole number of a sensible size"
	case reflect.Slice:
		return "give a list"
	default:
		return "give an object"
	}
}

// pathOf turns /book/needs/0/end into book.needs[0].end.
func pathOf(pointer jsontext.Pointer) string {
	var path strings.Builder
	for token := range pointer.Tokens() {
		if _, err := strconv.ParseUint(token, 10, 32); err == nil {
			path.WriteString("[" + token + "]")
		} else {
			path.WriteString("." + token)
		}
	}
	return clip(cmp.Or(strings.TrimPrefix(path.String(), "."), "body"))
}

// refuseNull keeps null from passing for zero or false.
func refuseNull[T any](d *jsontext.Decoder, _ *T) error {
	if d.PeekKind() == 'n' {
		return errors.New("null")
	}
	return errors.ErrUnsupported
}

// Latitude 0 is a real place and 0 km a real radius, so a number that is absent must not
// pass for them. It is left as NaN, which JSON can't express and requestOf refuses.
var decodeOptions = json.JoinOptions(
	json.RejectUnknownMembers(true),
	json.WithUnmarshalers(json.JoinUnmarshalers(
		json.UnmarshalFromFunc(func(_ *jsontext.Decoder, p *client.Point) error {
			*p = client.Point{Lat: math.NaN(), Lon: math.NaN()}
			return errors.ErrUnsupported // decode over these defaults as usual
		}),
		json.UnmarshalFromFunc(func(_ *jsontext.Decoder, f *client.Fallback) error {
			*f = client.Fallback{WithinKM: math.NaN()}
			return errors.ErrUnsupported
		}),
		json.UnmarshalFromFunc(func(_ *jsontext.Decoder, m *client.Move) error {
			*m = client.Move{Lat: math.NaN(), Lon: math.NaN()}
			return errors.ErrUnsupported
		}),
		json.UnmarshalFromFunc(func(_ *jsontext.Decoder, i *client.PutIncident) error {
			*i = client.PutIncident{Lat: math.NaN(), Lon: math.NaN()}
			return errors.ErrUnsupported
		}),
		json.UnmarshalFromFunc(refuseNull[float64]),
		json.UnmarshalFromFunc(refuseNull[bool]),
		json.UnmarshalFromFunc(func(_ *jsontext.Decoder, r *client.Resource) error {
			*r = client.Resource{Lat: math.NaN(), Lon: math.NaN(), InService: true}
			return errors.ErrUnsupported
		}),
	)),
)

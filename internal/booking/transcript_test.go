package booking

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state"
)

var rewrite = flag.Bool("rewrite", false, "replace the answers in testdata with the actual ones; read them before committing")

// TestTranscripts runs the scripts in testdata, in which each command is followed by its answer:
//
//	put ID KIND LAT,LON [tag=T] [out]
//	book ID NEED [and NEED]
//	amend ID BOOKING[@VERSION] NEED [and NEED]
//	cancel ID BOOKING[@VERSION]
//	revoke ID replica|issuer|token|name WORD
//	as NAME RIGHTS [REPLICA [ISSUER]]
//	at STREAM [STREAM:SEQ ...]
//	show BOOKING
//	version BOOKING
//	undo COUNT
//
// The writes after "at" are accepted in that stream, from a session with those positions.
// A NEED is RESOURCE START-END followed by fallbacks, each after an "else". A fallback is
// made of resource=, kind=, km=, near=, tag=, shift= and where=. A lone - names no resource.
func TestTranscripts(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(paths) == 0 {
		t.Fatalf("no transcripts: %v", err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			text, err := os.ReadFile(path)
			must(t, err)
			want := strings.ReplaceAll(string(text), "\r\n", "\n")
			got := (&script{T: t, hashes: map[string]bayou.BodyHash{}, overlay: state.New().Overlay(), stream: 1, by: dispatcher}).run(want)
			if *rewrite {
				must(t, os.WriteFile(path, []byte(got), 0o644))
			} else if got != want {
				t.Errorf("the transcript differs; got:\n%s", got)
			}
		})
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type script struct {
	*testing.T
	overlay *state.Overlay
	rules   Rules
	hashes  map[string]bayou.BodyHash
	stream  bayou.Stream
	after   []bayou.Name
	depth   int
	by      schema.Author
}

func (s *script) run(text string) string {
	const answerPrefix = "  -> "
	var out strings.Builder
	for line := range strings.Lines(text) {
		if strings.HasPrefix(line, answerPrefix) {
			continue
		}
		out.WriteString(line)
		if words := strings.Fields(line); len(words) > 0 && words[0] != "#" {
			if answer := s.command(words[0], words[1], words[2:]); answer != "" {
				out.WriteString(answerPrefix + answer + "\n")
			}
		}
	}
	return out.String()
}

func (s *script) command(verb, id string, args []string) string {
	switch verb {
	case "put":
		r := schema.Resource{ID: id, Kind: args[0], At: s.point(args[1]), InService: args[len(args)-1] != "out"}
		for _, arg := range args[2:] {
			if tag, ok := strings.CutPrefix(arg, "tag="); ok {
				r.Tags = append(r.Tags, tag)
			}
		}
		if answer := s.write(fmt.Sprint("put-", s.depth), Request{Op: Put, Resource: r}); answer != "applied" {
			return answer
		}
	case "book":
		return s.write(id, Request{Op: Book, Needs: s.needs(args)})
	case "amend":
		booking, version, _ := strings.Cut(args[0], "@")
		return s.write(id, Request{Op: Amend, Booking: booking, IfVersion: version, Needs: s.needs(args[1:])})
	case "cancel":
		booking, version, _ := strings.Cut(args[0], "@")
		return s.write(id, Request{Op: Cancel, Booking: booking, IfVersion: version})
	case "revoke":
		return s.write(id, Request{Op: Revoke, Revocation: map[string]schema.Revocation{
			"replica": {Replica: keyOf(args[1])}, "issuer": {Replica: keyOf(args[1]), Issued: true},
			"token": {Token: keyOf(args[1])}, "name": {Name: args[1], Before: uint32(s.depth)},
		}[args[0]]})
	case "as":
		args = append(args, "", "")
		s.by = schema.Author{
			Name: id, Rights: map[string]schema.Rights{"crew": schema.Crew, "dispatcher": schema.Dispatcher, "admin": schema.Admin}[args[0]],
			Token: schema.Credential{ID: keyOf(id)}, Issued: uint32(s.depth), Via: schema.Credential{ID: keyOf(args[1]), Issuer: keyOf(args[2])},
		}
	case "at":
		s.stream, s.after = bayou.Stream(s.number(id)), nil
		for _, arg := range args {
			stream, seq, _ := strings.Cut(arg, ":")
			s.after = append(s.after, bayou.Name{Stream: bayou.Stream(s.number(stream)), Seq: uint64(s.number(seq))})
		}
	case "version":
		b, _ := s.overlay.Booking(id)
		return b.Version + ", made by " + b.By
	case "show":
		return s.show(id)
	case "undo":
		s.depth -= int(s.number(id))
		s.overlay.Undo(s.depth)
	default:
		s.Fatalf("unknown command %q", verb)
	}
	return ""
}

func keyOf(word string) (id schema.KeyID) {
	copy(id[:], word)
	return id
}

func (s *script) write(id string, r Request) string {
	r.By = s.by
	must(s, r.Validate())
	w := &bayou.Write{Name: next(s.overlay, s.stream), ID: id, Body: oldBody(r.Encode(), "camp", s.after)}
	var row string
	if _, taken := s.overlay.Lookup(id); taken {
		row = s.rules.Repeat(s.overlay, w, s.rules.Hash(w.Body) == s.hashes[id], nil)
	} else {
		row, _ = s.rules.Decide(s.overlay, w)
		s.hashes[id] = s.rules.Hash(w.Body)
	}
	s.overlay.Apply(uint64(w.Stream), w.Seq, id, row)
	s.depth++
	res := decoded(s, row)
	answer := res.Outcome.String() + formatSlots(res.Slots())
	if reason := Explain(s.overlay, id, &r, res); reason != "" {
		answer += ": " + reason
	}
	return answer
}

func (s *script) show(id string) string {
	switch b, ok := s.overlay.Booking(id); {
	case !ok:
		return "no booking"
	case b.Cancelled:
		return "cancelled"
	case b.OutOfService:
		return "active but out of service" + formatSlots(b.Slots)
	default:
		return "active" + formatSlots(b.Slots)
	}
}

func formatSlots(slots []schema.Slot) (text string) {
	for _, s := range slots {
		text += fmt.Sprintf(" [%s %d-%d choice %d]", s.Resource, s.Start, s.End, s.Choice)
	}
	return text
}

func (s *script) needs(args []string) (needs []Need) {
	for text := range strings.SplitSeq(strings.Join(args, " "), " and ") {
		parts := strings.Split(text, " else ")
		resource, window, _ := strings.Cut(parts[0], " ")
		start, end, _ := strings.Cut(window, "-")
		n := Need{Resource: strings.TrimPrefix(resource, "-"), Window: schema.Window{Start: schema.Minute(s.number(start)), End: schema.Minute(s.number(end))}}
		for _, part := range parts[1:] {
			n.Else = append(n.Else, s.fallback(part))
		}
		needs = append(needs, n)
	}
	return needs
}

func (s *script) fallback(text string) (f Fallback) {
	text, f.Where, _ = strings.Cut(text, " where=")
	for field := range strings.FieldsSeq(text) {
		switch name, value, _ := strings.Cut(field, "="); name {
		case "resource":
			f.Resource = value
		case "kind":
			f.Kind = value
		case "km":
			f.WithinM = uint32(s.number(value)*1000 + 0.5)
		case "near":
			f.Near = new(s.point(value))
		case "tag":
			f.Tags = append(f.Tags, value)
		case "shift":
			f.Shift = int32(s.number(value))
		default:
			s.Fatalf("unknown field %q", field)
		}
	}
	return f
}

func (s *script) point(text string) geo.Point {
	lat, lon, _ := strings.Cut(text, ",")
	return geo.PointAt(s.number(lat), s.number(lon))
}

func (s *script) number(text string) float64 {
	n, err := strconv.ParseFloat(text, 64)
	must(s, err)
	return n
}

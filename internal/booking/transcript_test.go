package booking

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

var rewrite = flag.Bool("rewrite", false, "replace the answers in testdata with the actual ones; read them before committing")

// TestTranscripts runs the scripts in testdata, in which each command is followed by its answer:
//
//	put ID KIND LAT,LON [tag=T] [out]
//	book ID NEED [and NEED]
//	amend ID BOOKING NEED [and NEED]
//	cancel ID BOOKING
//	revoke ID replica|issuer|token|name WORD
//	as NAME RIGHTS [REPLICA [ISSUER]]
//	show BOOKING
//	undo COUNT
//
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
			got := (&script{T: t, state: NewState(), by: dispatcher}).run(want)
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
	state *State
	depth int
	by    Author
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
		r := Resource{ID: id, Kind: args[0], At: s.point(args[1]), InService: args[len(args)-1] != "out"}
		for _, arg := range args[2:] {
			if tag, ok := strings.CutPrefix(arg, "tag="); ok {
				r.Tags = append(r.Tags, tag)
			}
		}
		if answer := s.write(fmt.Sprint("put:", s.depth), Request{Op: Put, Resource: r}); answer != "applied" {
			return answer
		}
	case "book":
		return s.write(id, Request{Op: Book, Needs: s.needs(args)})
	case "amend":
		return s.write(id, Request{Op: Amend, Booking: args[0], Needs: s.needs(args[1:])})
	case "cancel":
		return s.write(id, Request{Op: Cancel, Booking: args[0]})
	case "revoke":
		return s.write(id, Request{Op: Revoke, Revocation: map[string]Revocation{
			"replica": {Replica: keyOf(args[1])}, "issuer": {Replica: keyOf(args[1]), Issued: true},
			"token": {Token: keyOf(args[1])}, "name": {Name: args[1], Before: uint32(s.depth)},
		}[args[0]]})
	case "as":
		args = append(args, "", "")
		s.by = Author{
			Name: id, Rights: map[string]Rights{"crew": Crew, "dispatcher": Dispatcher, "admin": Admin}[args[0]],
			Token: Credential{ID: keyOf(id)}, Issued: uint32(s.depth), Via: Credential{keyOf(args[1]), keyOf(args[2])},
		}
	case "show":
		return s.show(id)
	case "undo":
		s.depth -= int(s.number(id))
		s.state.Undo(s.depth)
	default:
		s.Fatalf("unknown command %q", verb)
	}
	return ""
}

func keyOf(word string) (id KeyID) {
	copy(id[:], word)
	return id
}

func (s *script) write(id string, r Request) string {
	r.By = s.by
	must(s, r.Validate())
	row, _ := s.state.Execute(id, r.Encode())
	s.depth++
	var v Verdict
	must(s, v.Decode(row))
	answer := v.Outcome.String() + formatSlots(v.Slots(&r))
	if reason := s.state.Explain(id, &r, &v); reason != "" {
		answer += ": " + reason
	}
	return answer
}

func (s *script) show(id string) string {
	switch b, ok := s.state.Booking(id); {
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

func formatSlots(slots []Slot) (text string) {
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
		n := Need{Resource: strings.TrimPrefix(resource, "-"), Window: Window{Minute(s.number(start)), Minute(s.number(end))}}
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

func (s *script) point(text string) Point {
	lat, lon, _ := strings.Cut(text, ",")
	return PointAt(s.number(lat), s.number(lon))
}

func (s *script) number(text string) float64 {
	n, err := strconv.ParseFloat(text, 64)
	must(s, err)
	return n
}

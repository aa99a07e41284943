package phrase

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"emberline/client"
)

const kmPerMile = 1.609344

var search = regexp.MustCompile(`(?i)^(.+): *(\d+(?:\.\d+)?) *(km|mi) *$`)

// ParseSearch reads KIND:RADIUS, as in tender:20km, and reports whether text is one.
func ParseSearch(text string) (kind string, withinKM float64, ok bool) {
	parts := search.FindStringSubmatch(text)
	if parts == nil {
		return "", 0, false
	}
	withinKM, err := strconv.ParseFloat(parts[2], 64)
	if strings.EqualFold(parts[3], "mi") {
		withinKM *= kmPerMile
	}
	return parts[1], withinKM, err == nil
}

// ParsePoint reads LAT,LON in degrees, and reports whether text is that.
func ParsePoint(text string) (client.Point, bool) {
	north, east, _ := strings.Cut(text, ",")
	lat, latErr := strconv.ParseFloat(strings.TrimSpace(north), 64)
	lon, lonErr := strconv.ParseFloat(strings.TrimSpace(east), 64)
	return client.Point{Lat: lat, Lon: lon}, latErr == nil && lonErr == nil
}

// ParseFallback reads a resource, a search or a shift, and then after commas a search's
// tags, a shift, and last a search's condition: tender:20km,4x4,+1h,where=lat > 44.
// A resource or a kind may have commas of its own. One in a tag needs a backslash in front.
func ParseFallback(text string) (client.Fallback, error) {
	var f client.Fallback
	rest, where, _ := strings.Cut(text, ",where=")
	f.Where = where
	var words []string
	for i, part := range client.SplitList(rest) {
		if !shift.MatchString(part) && (i > 0 || strings.IndexAny(part, "+-") != 0) {
			words = append(words, part)
		} else if err := parseShift(strings.TrimSpace(part), &f); err != nil {
			return f, fmt.Errorf("%q: %w", text, err)
		}
	}
	for i := range words {
		if kind, withinKM, searches := ParseSearch(strings.Join(words[:i+1], ",")); searches {
			f.Kind, f.WithinKM, f.Tags = kind, withinKM, append(f.Tags, words[i+1:]...)
			return f, nil
		}
	}
	switch f.Resource = strings.Join(words, ","); {
	case len(words) > 0 && unitless.MatchString(words[0]):
		return f, fmt.Errorf("%q: a radius needs its unit, as in %skm", text, words[0])
	case strings.Trim(rest, ",") == "":
		return f, fmt.Errorf("%q: write one choice, such as T-15, tender:20km, tender:20km,4x4 or +1h", text)
	}
	return f, nil
}

var shift = regexp.MustCompile(`^ *[+-][\d.]`)

// parseShift reads +1h, or steps up to a limit in the same direction: +30m..4h.
func parseShift(text string, f *client.Fallback) error {
	step, limit, steps := strings.Cut(text, "..")
	shift, err := parseMinutes(step)
	if f.ShiftMinutes = int32(shift / time.Minute); err == nil && steps {
		shift, err = parseMinutes(step[:1] + strings.TrimPrefix(limit, step[:1]))
		f.UntilMinutes = int32(shift / time.Minute)
	}
	return err
}

// unitless is a search that would otherwise pass for a resource, and quietly never match.
var unitless = regexp.MustCompile(`^[a-z_-]+:[\d.]+$`)

// Needs makes a need of each wanted resource or search, all with the same window and
// fallbacks. Searches measure from near, or if that is nil from the booking's incident, if that is registered, or else the wanted resource.
func Needs(wanted, fallbacks []string, w Window, near *client.Point) ([]client.Need, error) {
	var needs []client.Need
	for _, text := range wanted {
		need := client.Need{Start: w.Start, End: w.End}
		choices := slices.Concat([]string{text}, fallbacks)
		if first, err := ParseFallback(text); err != nil || first.Kind == "" {
			need.Resource, choices = text, fallbacks
		}
		for _, choice := range choices {
			f, err := ParseFallback(choice)
			if err != nil {
				return nil, err
			}
			if f.Kind != "" {
				f.Near = near
			}
			need.Else = append(need.Else, f)
		}
		needs = append(needs, need)
	}
	return needs, nil
}

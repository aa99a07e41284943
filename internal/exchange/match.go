package exchange

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"emberline/client"
	"emberline/internal/area"
	"emberline/internal/fold"
)

// Match returns the resource of the fleet that each row is about, or nil for a new one. It refuses a row that may be about another
// than it names and, unless far is set, one whose position can hardly be meant.
func Match(rows []Row, fleet []client.Listing, far bool) ([]*client.Listing, error) {
	listed := map[string]bool{}
	for _, row := range rows {
		listed[fold.Key(row.ID)] = true
	}
	byKey := map[string][]*client.Listing{} // twins from earlier releases share a key
	unlisted := map[string]string{}         // by bareID
	for i, r := range fleet {
		key := fold.Key(r.ID)
		if byKey[key] = append(byKey[key], &fleet[i]); !listed[key] {
			unlisted[bareID(key)] = r.ID
		}
	}

	var f findings
	known, around := make([]*client.Listing, len(rows)), AreaOf(fleet, rows)
	for i, row := range rows {
		key := fold.Key(row.ID)
		matches := byKey[key]
		switch exact := slices.IndexFunc(matches, func(r *client.Listing) bool { return r.ID == row.ID }); {
		case exact >= 0 || len(matches) == 1: // as a replica chooses
			known[i] = matches[max(exact, 0)]
		case len(matches) > 1:
			f.refuse(row.Line, fmt.Errorf("%q may mean %q or %q; spell it as one of those", row.ID, matches[0].ID, matches[1].ID))
		case unlisted[bareID(key)] != "":
			f.refuse(row.Line, fmt.Errorf("%s may be the fleet's %s, where a spreadsheet has dropped a zero or added a mark; spell it as the fleet does, or list both if they are two units",
				row.ID, unlisted[bareID(key)]))
		}
		to := client.Point{Lat: row.Lat, Lon: row.Lon}
		if far || known[i] != nil && area.IsUsualMove(client.Point{Lat: known[i].Lat, Lon: known[i].Lon}, to) {
			continue
		}
		if err := around.Doubt(to); err != nil {
			f.refuse(row.Line, fmt.Errorf("%s: %w; give --far if it is really there", row.ID, err))
		}
	}
	return known, f.err()
}

// bareID takes from an id what spreadsheets drop or add: zeros in front, decimals, thousands separators, and the marks that make a number text.
func bareID(key string) string {
	if key = strings.Trim(key, `='" `); inThousands.MatchString(key) {
		key = keyOf(key)
	}
	return strings.TrimLeft(wholeNumber(key), "0")
}

var inThousands = regexp.MustCompile(`^\d{1,3}([,. ]\d{3})+$`)

// AreaOf returns the area of the units that are known or, if none has a position, of those that a file lists.
func AreaOf(known []client.Listing, listed []Row) area.Area {
	var places, added []client.Point
	for _, r := range known {
		places = append(places, client.Point{Lat: r.Lat, Lon: r.Lon})
	}
	for _, r := range listed {
		added = append(added, client.Point{Lat: r.Resource.Lat, Lon: r.Resource.Lon})
	}
	return area.Of(places, added)
}

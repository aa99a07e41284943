package exchange

import (
	"cmp"
	"fmt"
	"strings"
)

func fleetHeader(data []byte) header {
	return findHeader(data, fleetOrShiftsAdvice, []field{fieldID, fieldKind, fieldLat, fieldLon}, fieldTags, fieldService)
}

func (*reading) holds(h header, cells []string) string {
	if _, _, err := h.position(cells); err != nil {
		return ""
	}
	return "a resource"
}

// onlyLacksItsEnd reports whether a row is short because a program has left out its last, empty cells. It then has all the required
// ones, with the position last among them, and no word on service has slipped into another column.
func (*reading) onlyLacksItsEnd(h header, cells []string) bool {
	position := max(h.at[fieldLat], h.at[fieldLon])
	if len(cells) <= position || position < max(h.at[fieldID], h.at[fieldKind]) {
		return false
	}
	service, hasService := h.at[fieldService]
	for i := position + 1; i < len(cells); i++ {
		if _, understood := serviceWord("", cells[i]); understood && (!hasService || i < service) {
			return false
		}
	}
	return true
}

func (f *reading) readRow(h header, r record) error {
	row, err := h.row(r.cells, f.unitID)
	if err == nil && (row.ID == "" || row.Kind == "") {
		err = fmt.Errorf("%s: is missing in the row %.80q; delete the row if it is no resource, as a total or a note is not",
			map[bool]field{true: fieldID, false: fieldKind}[row.ID == ""], strings.Join(r.cells, string(h.separator)))
	}
	if err == nil {
		row.Lat, row.Lon, err = h.position(r.cells)
	}
	if err == nil {
		err = f.readAttributes(r.line, h.layout, r.cells, &row)
	}
	if err == nil {
		f.add(r.line, row)
	}
	return err
}

func (h header) position(cells []string) (lat, lon float64, err error) {
	lat, latErr := h.degrees(cells, fieldLat)
	lon, lonErr := h.degrees(cells, fieldLon)
	return lat, lon, cmp.Or(latErr, lonErr)
}

package exchange

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"golang.org/x/text/encoding/unicode"

	"emberline/client"
)

const cleanCSV = "id,kind,lat,lon,tags,in_service\nT-14,tender,44.5,-121.25,type1;4x4,yes\nCamión 2,tender,45,-120,,no\n"

var cleanFleet = []Row{
	{client.Resource{ID: "T-14", Kind: "tender", Lat: 44.5, Lon: -121.25, Tags: []string{"type1", "4x4"}, InService: true}, true, true, false, 0},
	{client.Resource{ID: "Camión 2", Kind: "tender", Lat: 45, Lon: -120}, true, true, false, 0},
}

func with(changes ...string) string { return strings.NewReplacer(changes...).Replace(cleanCSV) }

func features(properties ...string) string {
	points := []string{`"id": 1, "geometry": {"type": "Point", "coordinates": [-121.25, 44.5]}`, `"id": 2, "geometry": {"type": "MultiPoint", "coordinates": [[-120, 45]]}`}
	for i := range properties {
		properties[i] = `{` + points[i] + `, "properties": {` + properties[i] + `}}`
	}
	return `{"type": "FeatureCollection", "features": [` + strings.Join(properties, ",\n") + `]}`
}

func TestFilesAsTheyAreSavedReadLikeTheCleanOne(t *testing.T) {
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(with(",", "\t", "\n", "\r\n"))
	for name, c := range map[string]struct {
		file       string
		ignored    []string
		attributes string // their names, and those of each row
	}{
		"semicolons and decimal commas": {file: with(",", ";", ".", ",", "type1;4x4", `"type1;4x4"`)},
		"tabs":                          {file: with(",", "\t")},
		"Unicode text":                  {file: wide},
		"old Mac line ends":             {file: with("\n", "\r")},
		"blank and left-over rows":      {file: with("yes\n", "yes\n   \n,,,,,\n\n") + ",,,,,\n,,\n"},
		"left-over columns":             {file: with("\n", ",,\n")},
		"left-over cells":               {file: with("yes", "yes,,")},
		"a repeated header":             {file: with("yes\n", "yes\nid,kind,lat,lon,tags,in_service\n")},
		"typed numbers":                 {file: with("-121.25", "−121.25°", "45", "４５")},
		"tags as JSON":                  {file: with("type1;4x4", `"[""type1"", ""4x4""]"`)},
		"other spellings":               {file: with("id,", "Unit ID,", "lat,lon,tags,in_service", "Latitude (deg),LONG,Tag,In-Service?")},
		"tags as GDAL lists them":       {file: with("type1;4x4", `"(2:type1,4x4)"`)},
		"ones with decimals":            {file: with("yes", "1.0", "no", "0.0")},
		"ticks":                         {file: with("yes", "✔\ufe0f", "no", "✗")},
		"rows without their empty ends": {file: with("in_service", "in_service,Plate"), attributes: "[plate] map[plate:] map[plate:]"},
		"coordinates in quotes": {file: strings.Replace(features(`"id": "T-14", "kind": "tender", "tags": "type1;4x4", "in_service": 1.0`,
			`"id": "Camión 2", "kind": "tender", "tags": "", "in_service": 0.0`), "[-121.25, 44.5]", `["-121.25", "44.5"]`, 1)},
		"a status":              {file: with("in_service", "Status", "yes", "Available", "no", "Out of service")},
		"the opposite question": {file: with("in_service", "Out of service", "yes", "N", "no", "Y")},
		"a title":               {file: "sep=,\nFleet, 5\" hoses\n\n" + cleanCSV, ignored: []string{"line 1, above the header", "line 2, above the header"}},
		"more columns": {
			with("in_service", "in_service,Status,", "yes", "yes,assigned,", "no", "no,,x"),
			[]string{"column 8, which has no heading"},
			"[status] map[status:assigned] map[status:]",
		},
		"a GIS's features": {
			features(`"OBJECTID": 1, "ID": "T-14", "Kind": "tender", "Tags": "type1, 4x4", "IN_SERVICE": 1`,
				`"OBJECTID": 2, "ID": "Camión 2", "Kind": " tender ", "Tags": [], "In_Service": "No"`),
			nil,
			"[objectid] map[objectid:1] map[objectid:2]",
		},
	} {
		got, err := readAlone(strings.NewReader(c.file), nil)
		if diff := cmp.Diff(cleanFleet, got.Rows, cmpopts.IgnoreFields(Row{}, "Line", "Attributes")); err != nil || diff != "" || !slices.Equal(got.Ignored, c.ignored) {
			t.Errorf("%s: %v, and %q is ignored\n%s", name, err, got.Ignored, diff)
		} else if kept := fmt.Sprint(got.Attributes, got.Rows[0].Attributes, got.Rows[1].Attributes); kept != c.attributes && (c.attributes != "" || kept != "[] map[] map[]") {
			t.Errorf("%s: the attributes are %s", name, kept)
		}
	}
}

func TestAFileThatIsNotUnderstoodIsRefusedForItsTrueCause(t *testing.T) {
	named := `"id": "T-14", "kind": "tender"`
	for file, cause := range map[string]string{
		with("in_service", "Status", "no", "Assigned"):       `line 3: Status: "Assigned" does not say`,
		with("in_service", "in_sevrice"):                     `line 2: "in_sevrice" has "yes", which may`,
		with("in_service", "Remark", "no", "OUT OF SERVICE"): `line 2: "Remark" has "yes"; if that can`,
		with("tags", "IN_SERVICE"):                           `line 1: both "IN_SERVICE" and "in_service"`,
		with("ó", "\xf3"):                                    "line 3: \"Cami\\xf3n 2\" is in another encoding",
		with("type1;4x4", "type1,4x4"):                       "line 2: wrong number of cells: 7",
		with(",,no", ",no"):                                  "line 3: wrong number of cells: 5",
		strings.TrimSuffix(cleanCSV, "0,,no\n"):              "line 3: wrong number of cells: 4",
		with("T-14", "#REF!"):                                `line 2: id: "#REF!" is a spreadsheet's error`,
		with("T-14", "1.23E+11"):                             "rounded number",
		"ID,Unit ID,kind,lat,lon\n1,T-14,tender,44,-121":     `line 2: id: 1 seems to be a row number, beside "T-14"`,
		features(`"UNIT_NO": "T-14", "kind": "t"`):           "seems to be a row number",
		strings.Replace(features(`"name": "T-14", "kind": "t"`), "1", `"a3f9c2d1e8b74c6f9a0b1c2d3e4f5a6b"`, 1): "seems to be a row number",
		strings.Replace(features(named), `"id": 1`, `"in_service": false`, 1):                                  `or give --ignore "in_service"`,
		features(named + `, "more": {"in_service": false}`):                                                    `or give --ignore "more"`,
		with("2,tender", "2,tender."):                                                                          `line 3: kind: "tender." and an earlier`,
		with("-120", "120 W"):                                                                                  `line 3: lon: "120 W" is not a number`,
		with("lat,", "y,"):                                                                                     `line 1: no column is named lat among ["id" "kind" "y"`,
		"A-1,tender,44,-121,,yes\n" + cleanCSV:                                                                 "line 1: a resource stands above the header",
		cleanCSV + "Total,,89.5,-241.25,,\n":                                                                   "line 4: kind: is missing",
		"PK\x03\x04\x14\x00\x06\x00":                                                                           "workbook",
		"// fleet\n" + features(named):                                                                         "line 1: malformed JSON",
		features(`"OBJECTID": 1, "Name": "T-14", "kind": "t"`):                                                 "seems to be a row number",
		features(named, `"id": null, "kind": "tender"`):                                                        "line 2: /features/1: id: the feature's own, 2,",
		features(named + `, "Serviceable": false`):                                                             `or give --ignore "Serviceable"`,
		`{"crs": {"properties": {"name": "EPSG:3857"}},` + features(named)[1:]:                                 "crs: the coordinates are in EPSG:3857",
	} {
		if got, err := readAlone(strings.NewReader(file), nil); got.Rows != nil || err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s\ngives %v and %v, want %s", file, got.Rows, err, cause)
		}
	}
}

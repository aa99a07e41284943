package exchange

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func TestReadTrucks(t *testing.T) {
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("Truck\tBase\r\nt1\tBend\r\n007\tSisters\r\n")
	var sixty string
	for n := range 60 {
		sixty += fmt.Sprintf("e%d\n", n)
	}
	for file, want := range map[string]string{
		"t1\n\n 007 \r\n":              "t1 007",
		"\ufeffName\r\nt1\r\n'007\r\n": "t1 007",
		wide:                           "t1 007",
		"Engines of 2027;;\nBase;Unit ID;Crew\n\"Bend; north\";t1;a\nSisters;=\"007\";\n;;\n": "error line 4",
		"Engines of 2027;;\nBase;Unit ID;Crew\n\"Bend; north\";t1;a\nSisters;007\n;;\n":       "t1 007",
		"Trucks\nt1\n":                                "t1",
		"truck,name,id\nt1,Anna,5\n":                  "t1",
		"name,id\nAnna,t1\n":                          "error rename one",
		"t1,Bend\nt2,Sisters\n":                       "error no column is named truck",
		"truck,base\nt1,Bend\n,Sis\n":                 "error line 3: truck: is missing",
		"e12\ne13\ntruck\nwt4\n":                      `error line 2: the name "e13" stands above the header`,
		sixty + "Truck\nalpha\n":                      `error "Truck" seems to be a heading`,
		"truck,gallons\nt1,3000\nTotal,3000\n":        "error line 3: truck: \"Total\" seems to be a total",
		"t1\nt2\n2\n":                                 "error line 3: truck: \"2\" seems to be a total",
		"t1;\nt2;\n":                                  "t1 t2",
		"1\n2\n3\n":                                   "1 2 3",
		"Rig\nt3\nt4\n":                               "error line 1: \"Rig\" alone has no number",
		"alpha\nbravo\nt3\n":                          "alpha bravo t3",
		"Callsign\nalpha\n":                           "alpha",
		"Truck ID,Base\nt1,Bend\n":                    "t1",
		"truck,note\nt1,\"\nt2,\"\n":                  `error the name "t2" on line 3 would be lost`,
		"truck,note\nt1,\"north gate\nBend\nleft\"\n": "t1",
		"truck\n":                                     "error no names",
		"":                                            "error no names",
		"PK\x03\x04\x00\x00":                          "error workbook",
	} {
		var names []string
		_, err := ReadTrucks(strings.NewReader(file), func(name string) error {
			names = append(names, name)
			return nil
		})
		if fault, bad := strings.CutPrefix(want, "error "); bad && (err == nil || !strings.Contains(err.Error(), fault)) || !bad && (err != nil || strings.Join(names, " ") != want) {
			t.Errorf("%q gives %q and %v, want %s", file, names, err, want)
		}
	}
}

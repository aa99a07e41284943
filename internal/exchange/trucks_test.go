package exchange

import (
	"errors"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func TestReadTrucks(t *testing.T) {
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("Truck\tBase\r\nt1\tBend\r\n007\tSisters\r\n")
	for file, want := range map[string]string{
		"t1\n\n 007 \r\n":              "t1 007",
		"\ufeffName\r\nt1\r\n'007\r\n": "t1 007",
		wide:                           "t1 007",
		"Engines of 2027;;\nBase;Unit ID;Crew\n\"Bend; north\";t1;a\nSisters;=\"007\";\n;;\n": "error line 4",
		"Engines of 2027;;\nBase;Unit ID;Crew\n\"Bend; north\";t1;a\nSisters;007\n;;\n":       "t1 007",
		"Trucks\nt1\n":                "t1",
		"truck,name,id\nt1,Anna,5\n":  "t1",
		"name,id\nAnna,t1\n":          "error rename one",
		"t1,Bend\nt2,Sisters\n":       "error no column is named truck",
		"truck,base\nt1,Bend\n,Sis\n": "error line 3: empty",
		"truck\n":                     "error no names",
		"":                            "error no names",
		"PK\x03\x04\x00\x00":          "error workbook",
	} {
		var names []string
		err := ReadTrucks(strings.NewReader(file), func(name string) error {
			if names = append(names, name); name == "" {
				return errors.New("empty")
			}
			return nil
		})
		if fault, bad := strings.CutPrefix(want, "error "); bad && (err == nil || !strings.Contains(err.Error(), fault)) || !bad && (err != nil || strings.Join(names, " ") != want) {
			t.Errorf("%q gives %q and %v, want %s", file, names, err, want)
		}
	}
}

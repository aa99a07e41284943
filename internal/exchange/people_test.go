package exchange

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func expectRead(t *testing.T, file string, got []string, err error, want string) {
	t.Helper()
	if fault, bad := strings.CutPrefix(want, "error "); bad && (err == nil || !strings.Contains(err.Error(), fault)) || !bad && (err != nil || strings.Join(got, "; ") != want) {
		t.Errorf("%q gives %q and %v, want %s", file, got, err, want)
	}
}

func TestReadPeople(t *testing.T) {
	now := time.Date(2027, 1, 10, 0, 0, 0, 0, time.UTC)
	const expires = "name,expires\ne41,"
	for file, want := range map[string]string{
		"name,Expires (UTC)\ne41,2027-12-31 12:00\nh7,\n": "e41 2027-12-31 12:00:00; h7 0001-01-01 00:00:00",
		"name,Expires (EST)\ne41,2027-12-31 12:00\n":      "error it is in EST",
		"name,Expires (YYYY-MM-DD)\ne41,2027-12-31\n":     "e41 2027-12-31 08:00:00",
		"name,Expires UTC\ne41,2027-12-31\n":              `error "Expires UTC" would not be read`,

		expires + "2027-12-31T00:00:00":       "e41 2027-12-31 08:00:00",
		expires + "2027-12-31T00:00:17+01:00": "e41 2027-12-30 23:00:17",
		expires + "12/31/2027":                "e41 2027-12-31 08:00:00",
		expires + "31.12.2027 1:30 PM":        "e41 2027-12-31 21:30:00",
		expires + "31 Dec 2027":               "e41 2027-12-31 08:00:00",
		expires + "30d":                       "e41 2027-02-09 00:00:00",
		expires + "Never":                     "e41 0001-01-01 00:00:00",
		expires + "11/1/2027":                 "error the day first in some countries",
		expires + "6m":                        "error minutes or months",
		expires + "2026-12-31":                "error that has passed",
		expires + "-5h":                       "error that has passed",

		"name,rights,size\ne41,crew,4\nTotal,,4\n": "error line 3: name: \"Total\" seems to be a total",
		"e41,crew\nname,rights\nwt9,crew\n":        `error line 1: the name "e41" stands above the header`,
		"name\ne41\nE41\n":                         "error already on line 2",
		"Crews of 2027,\nname,base\ne41,Redmond\n": `e41 0001-01-01 00:00:00; the column "base"; line 1, above the header`,
	} {
		var got []string
		ignored, err := ReadPeople(strings.NewReader(file), func(p Person) error {
			expiry, err := p.Expiry(now, pacific)
			got = append(got, fmt.Sprint(p.Name, " ", expiry.UTC().Format(time.DateTime)))
			return err
		})
		expectRead(t, file, append(got, ignored...), err, want)
	}
}

func TestReadLeavers(t *testing.T) {
	for file, want := range map[string]string{
		"desk2\ne41\nname\nwt9\n":                   `error line 1: the name "desk2" stands above the header`,
		"name,leaving\ne41,yes\nh7,no\n":            `error line 3: "leaving" has "no" here and "yes" on line 2`,
		"name,gone\ne41,✓\nh7,\n":                   "error every row would be revoked",
		"name,gone\ne41,☐\nh7,☑\n":                  "error every row would be revoked",
		"name,gone\ne41,\nh7,*\n":                   "error every row would be revoked",
		"name,gone\ne41,✓\nh7,✓\n":                  `e41; h7; the column "gone"`,
		"name,gone\ne41,\nh7,X\n":                   "error every row would be revoked",
		"name,leaving\ne41,yes\nE41,Yes\n":          `e41; E41; the column "leaving"`,
		"name,expires\ne41,6m\nh7,2001-01-01\nk,\n": `e41; h7; k; the column "expires"`,
	} {
		var got []string
		ignored, err := ReadLeavers(strings.NewReader(file), func(name string) error {
			got = append(got, name)
			return nil
		})
		expectRead(t, file, append(got, ignored...), err, want)
	}
}

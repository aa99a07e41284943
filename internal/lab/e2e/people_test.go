//go:build unix

package e2e

import (
	"encoding/csv"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"emberline/client"
)

// followPage types the commands of a page of the manual, at an office and a camp that has one tender.
func followPage(t *testing.T, name string) *agency {
	a := newAgency(t)
	page, err := os.ReadFile("../../../docs/" + name)
	a.must(err)
	a.follow(console(
		"hq$ emberline init --name hq --site office",
		"hq$ systemctl start emberline",
		"hq$ emberline invite ridge-server --role camp --site ridge",
		"camp$ emberline join CODE",
		"camp$ systemctl start emberline",
		`hq$ printf 'id,kind,lat,lon\nT-14,tender,44,-121\n' > fleet.csv && emberline import fleet.csv --wait`,
		"camp$ emberline status\nFinal 1 write",
	))
	a.follow(string(page))
	return a
}

func TestPeopleGuide(t *testing.T) {
	a := followPage(t, "people.md")
	hq := a.machine("hq")
	path := filepath.Join(a.dir, "tokens.csv")
	text, err := os.ReadFile(path)
	a.must(err)
	if info, _ := os.Stat(path); info.Mode().Perm() != 0o600 {
		t.Errorf("others can read the tokens: %v", info.Mode())
	}
	rows, err := csv.NewReader(strings.NewReader(string(text))).ReadAll()
	a.must(err)
	a.must(a.shell(hq, "emberline token list --json > list.json && emberline token list >> list.json", ""))
	list, _ := os.ReadFile(filepath.Join(a.dir, "list.json"))
	register, _ := os.ReadFile(filepath.Join(a.dir, "hq", "identity", "tokens"))
	for _, row := range rows[1:] {
		id, token := row[3], row[4]
		_, secret, _ := strings.Cut(token, "~")
		if !strings.Contains(string(list), id) || strings.Contains(string(list)+string(register), secret) {
			t.Errorf("the list lacks the token of %s, or has its secret", row[0])
		}
		_, err := client.New(configFor(hq.url, token)).Status(t.Context())
		if statusOf(err) != http.StatusUnauthorized || !strings.Contains(err.Error(), "revoked") {
			t.Errorf("the token of %s is answered with %v", row[0], err)
		}
	}
	a.follow(console(
		"hq$ emberline revoke find dana\ndispatcher dana token\nissued here",
		"hq$ emberline token list 2>&1\nTokens that were issued at ridge-server",
		"hq$ emberline token list --good | wc -l\n3", // the heading, and the tokens of the two machines
		"hq$ ! emberline token --from people.csv --out tokens.csv 2>&1\nexists",
		`hq$ printf 'Name;Rights;Expires\nnew;crew;\nJo Doe;crew;\nal;boss;\nbo;;2001-01-01\nnew;;\n' > bad.csv`,
		"hq$ ! emberline token --from bad.csv 2>&1\nno token was issued\nline 3:\nline 4: unknown rights\nline 5: expires\nline 6: name",
		"hq$ ! emberline revoke name --from bad.csv 2>&1\nnothing was revoked\nline 2: this replica knows no token",
		`hq$ printf 'name\nadmin\n' > own.csv && ! emberline revoke name --from own.csv 2>&1`+"\nthe token that you are using",
	))
}

package client

import (
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"strings"
)

const (
	idRandomLength = 10  // base32 characters, so 50 bits
	idClientMax    = 116 // leaves an id room for a colon and any counter
)

// DrawClient returns a new CLIENT for ids of the form CLIENT:COUNTER. It begins with start, and is the token's bearer's alone.
//
// A counter that restarts would reuse ids. A random part needs neither a disk nor a true clock to prevent that.
func DrawClient(start, token string) string {
	return OwnedBy(start+"."+strings.ToLower(rand.Text()[:idRandomLength]), NameIn(token))
}

// OwnedBy ends a CLIENT with a token's name, so that no other name can write under it.
// It leaves the CLIENT as it is if ids would then be too long.
func OwnedBy(client, name string) string {
	if owned := client + ".by=" + name; name != "" && len(owned) <= idClientMax {
		return owned
	}
	return client
}

// NameIn returns the name in a token, which begins with a JSON Web Token. A replica will refuse one that has none.
func NameIn(token string) string {
	_, rest, _ := strings.Cut(token, ".")
	payload, _, _ := strings.Cut(rest, ".")
	text, err := base64.RawURLEncoding.DecodeString(payload)
	var claims struct {
		Name string `json:"sub"`
	}
	if err != nil || json.Unmarshal(text, &claims) != nil {
		return ""
	}
	return claims.Name
}

package sim

import (
	"fmt"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"emberline/client"
	"emberline/internal/schema"
)

// Of a name's tokens only the oldest few are ever revoked. Otherwise a long run would soon
// reject every write, and their order would no longer matter.
const tokensEach, revocableEach = 16, 2

var administrator = client.Author{Name: "sim", Rights: "admin"}

// authorOf depends on the id alone. Two draws of one request are then one submission, and
// authors take nothing from a seed's chance.
func authorOf(id string) client.Author { return authorAmong(tokensEach, id) }

func authorAmong(tokens uint64, id string) client.Author {
	n := xxhash.Sum64String(strings.Replace(id, schema.OwnerSeparator+schema.NamedOwner(id), "", 1))
	names := []struct{ name, rights string }{
		{"e41", "crew"}, {"e41", "crew"}, {"h7", "crew"}, {"desk", "dispatcher"}, {"desk", "dispatcher"}, {"ada", "admin"}, {"bo", "admin"}, {"bo", "admin"},
	}
	who, serial := names[n%uint64(len(names))], n>>8%tokens
	return client.Author{
		Name: who.name, Rights: who.rights, Issued: epoch.Add(time.Duration(serial) * time.Second),
		Token: fmt.Sprintf("%016x", xxhash.Sum64String(who.name)+serial),
	}
}

// revokeFor returns what the write with this id revokes, if it is one of the few that do.
func revokeFor(id string) *client.Revoke {
	victim := authorAmong(revocableEach, "victim of "+id)
	switch xxhash.Sum64String(id) >> 16 % 400 {
	case 0, 1:
		return &client.Revoke{Token: victim.Token}
	case 2:
		return &client.Revoke{Name: victim.Name, IssuedBefore: epoch.Add(time.Second)}
	}
	return nil
}

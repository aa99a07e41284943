package model

import (
	"regexp"
	"strconv"
	"strings"

	"emberline/client"
)

// isOwnable reports whether an id has a counter, and a CLIENT that belongs to the first name to use it.
func isOwnable(id string) bool {
	_, counted := counterOf(id, clientOf(id))
	dots := strings.Count(id, ".")
	return counted && (dots > 1 || dots == 1 && !strings.HasPrefix(id, "auto."))
}

// namedClient matches an id whose CLIENT says whose it is.
var namedClient = regexp.MustCompile(`\.by=([^=]+):[^:]*$`)

// isForeign reports whether the CLIENT of a write's id is another name's.
func (m *Model) isForeign(e *client.Entry) bool {
	if named := namedClient.FindStringSubmatch(e.Write.ID); named != nil {
		return e.By != nil && named[1] != e.By.Name
	}
	owner, owned := m.clients[clientOf(e.Write.ID)]
	return owned && isOwnable(e.Write.ID) && e.By != nil && owner != e.By.Name
}

func clientOf(id string) string { return id[:strings.LastIndex(id, ":")+1] }

func counterOf(id, client string) (n uint64, counted bool) {
	n, _ = strconv.ParseUint(strings.TrimPrefix(id, client), 10, 64)
	return n, client != "" && n < counterLimit && id == client+strconv.FormatUint(n, 10)
}

// counterLimit is the first number with more digits than the API allows a counter.
const counterLimit = 1e11

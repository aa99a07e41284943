package trust

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"emberline/internal/schema"
)

// These files lie beside a machine's key, and have a line for each token that it has issued. Neither holds a secret.
const (
	registerFile   = "tokens"
	registerFormat = "%s %s %s %d %d\n" // id, name, rights, and the times of issue and expiry in seconds; 0 is never
	// Releases before 0.4.0 noted only the id and the name.
	earlyRegisterFile = "issued"
)

// NoteIssued records tokens in a machine's folder of keys. No other machine hears of a token until it has written.
func NoteIssued(dir string, tokens ...string) error {
	var lines []byte
	for _, token := range tokens {
		c, expires := Claimed(token), int64(0)
		if !c.Expires.IsZero() {
			expires = c.Expires.Unix()
		}
		lines = fmt.Appendf(lines, registerFormat, c.Token.ID, c.Name, c.Rights, c.Issued, expires)
	}
	f, err := os.OpenFile(filepath.Join(dir, registerFile), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(append([]byte("\n"), lines...)) // a crash may have left half a line
	return errors.Join(err, f.Sync(), f.Close())
}

// IssuedAt returns the bearers of the tokens that a folder's machine has issued. Those that an early release noted have only an id and a name.
func IssuedAt(dir string) (bearers []Caller, err error) {
	for _, name := range []string{earlyRegisterFile, registerFile} {
		text, err := os.ReadFile(filepath.Join(dir, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return bearers, err
		}
		for line := range strings.Lines(string(text)) {
			var c Caller
			var id, rights string
			var expires int64
			if n, _ := fmt.Sscanf(line, registerFormat, &id, &c.Name, &rights, &c.Issued, &expires); n < 2 {
				continue
			} else if n < 5 { // a full disk may have cut the time short
				c.Issued = 0
			}
			c.Token.ID, _ = schema.ParseKeyID(id)
			if c.Rights, _ = ParseRights(rights); expires != 0 {
				c.Expires = time.Unix(expires, 0)
			}
			bearers = append(bearers, c)
		}
	}
	return bearers, nil
}

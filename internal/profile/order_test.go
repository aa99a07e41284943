package profile

import (
	"encoding/base64"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gofrs/flock"

	"emberline/client"
)

func TestEditsKeepTheirOrderAcrossTokensAndAReset(t *testing.T) {
	path, now := filepath.Join(t.TempDir(), "session"), time.Now()
	var last Profile
	for _, signature := range []string{"old", "new", "old", "new"} {
		file := File{Path: path, Bearer: "h." + base64.RawURLEncoding.EncodeToString([]byte(`{"sub":"e41"}`)) + "." + signature}
		err := file.Update(func(p *Profile) {
			id := p.NextID("laptop", file.Bearer, now)
			if last.Counter != 0 && (p.Client != last.Client || p.Counter <= last.Counter) {
				t.Errorf("%s follows %s", id, last.lastID())
			}
			last = *p
			p.Keep(Write{Told: client.Result{ID: id}})
			p.Reset()
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestASuspendedWatchOnlyDelaysAWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := File{Path: filepath.Join(t.TempDir(), "session")}
		watch := flock.New(file.Path + ".sending")
		if err := watch.Lock(); err != nil {
			t.Fatal(err)
		}
		defer watch.Unlock()
		began := time.Now()
		if file.Sending()(); time.Since(began) != sendingPatience {
			t.Errorf("it waited %s", time.Since(began))
		}
	})
}

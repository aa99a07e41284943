package history

import (
	"crypto/rand"
	"io"
	"os"
	"path/filepath"
	"testing"
)

func TestARecordTakesEventsWhileItsDiskStandsStill(t *testing.T) {
	const events = 40_000 // more than the compressor holds
	disk, file := io.Pipe()
	r := recordTo(file)
	for range events { // nobody reads meanwhile
		r.Add(Event{Fault: &Fault{Action: Remark, Detail: rand.Text() + rand.Text()}})
	}
	closed := make(chan error)
	go func() { closed <- r.Close() }()
	data, _ := io.ReadAll(disk) // a pipe has no errors of its own
	path, count := filepath.Join(t.TempDir(), "record"), 0
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	if err, errClose := File(path)(func(*Event) { count++ }), <-closed; err != nil || errClose != nil || count != events {
		t.Errorf("the record has %d of %d events: %v, %v", count, events, err, errClose)
	}
}

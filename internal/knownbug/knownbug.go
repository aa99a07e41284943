// Package knownbug marks the tests that are expected to fail, because they show a bug that is still open.
package knownbug

import "testing"

// Stands ends the part of a test that looks for the open bug with this id. The symptom says what
// went wrong, and is nil if nothing did. The test passes only while there is one, so the bug can't
// be mended without the README's known issues being corrected. Any other failure of the test, such
// as one in its setup, fails it as usual.
func Stands(t testing.TB, id string, symptom error) {
	t.Helper()
	if symptom == nil {
		t.Fatalf("%s no longer shows: make this an ordinary test, and take the bug out of the README's known issues", id)
	}
	t.Logf("expected to fail, by the known issue %s: %v", id, symptom)
}

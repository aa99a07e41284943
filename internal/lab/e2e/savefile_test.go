package e2e

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestAProxysOwnAnswerReplacesNoFile(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_, _ = io.WriteString(w, `{"sign_in": true}`)
	}))
	defer proxy.Close()
	for command, says := range map[string]string{"backup": "not an Emberline", "carry write": "not an Emberline", "export": "no replica", "export --format hours": "no replica"} {
		home := t.TempDir()
		file := filepath.Join(home, "nightly")
		if err := os.WriteFile(file, []byte("good"), 0o600); err != nil {
			t.Fatal(err)
		}
		said, err := exec.CommandContext(t.Context(), emberline, append(strings.Fields(command), file, "--home", home, "--url", proxy.URL, "--token", "any")...).CombinedOutput()
		if kept, _ := os.ReadFile(file); err == nil || string(kept) != "good" || !strings.Contains(string(said), says) {
			t.Errorf("%s leaves %q, and ends with %v: %s", command, kept, err, said)
		}
	}
}

package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"emberline/client"
	"emberline/internal/lab/cluster"
)

func TestCutOffCampSignsAPhoneInWithACode(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1, Link: "lan"})
	const server = "camp-1-server"
	url := l.replica(server).URL
	l.must(l.Cut("camp-1"))

	code, err := l.user(server).command("token e41 --identity " + l.identityDir(server) + " --code-at " + url).Output()
	l.must(err)
	response, err := http.Post(url+"/v1/sign-in", "application/json", strings.NewReader(fmt.Sprintf(`{"code": %q}`, strings.TrimSpace(string(code)))))
	l.must(err)
	defer response.Body.Close()
	var signedIn client.SignedIn
	l.must(json.NewDecoder(response.Body).Decode(&signedIn))

	phone := client.New(configFor(url, signedIn.Token))
	l.submit(phone, client.Write{Cancel: &client.Cancel{Booking: "nothing"}})
	if _, err := phone.Submit(t.Context(), client.Write{Move: &client.Move{Resource: "T-1"}}); err == nil || !strings.Contains(err.Error(), "403") {
		t.Errorf("a crew's code gave more than a crew's rights: %v", err)
	}
}

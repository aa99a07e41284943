package link

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

const partVariable = "LINK_TEST_PART"

// again runs this test in another process, behind a command that changes its network.
func again(t *testing.T, part string, enter ...string) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), enter[0], append(enter[1:], os.Args[0], "-test.run=^"+t.Name()+"$")...)
	cmd.Env = append(os.Environ(), partVariable+"="+part)
	return cmd
}

// A host refuses a connection to a closed port, which takes one packet each way.
func TestRealPacketsTakeTheRoundTripAndHeedACut(t *testing.T) {
	const roundTrip = 200 * time.Millisecond
	switch part := os.Getenv(partVariable); part {
	case "":
		unshare := []string{"unshare", "--net", "--map-root-user"}
		if exec.Command(unshare[0], append(unshare[1:], "sh", "-c", "which nsenter && ip tuntap add mode tun")...).Run() != nil {
			t.Skip("this machine gives no network namespaces with tunnels")
		}
		if output, err := again(t, "lab", unshare...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
	case "lab":
		n := New()
		defer n.Close()
		camp, err := n.AddHost("camp", Camp, Profile{RoundTrip: roundTrip, UpBits: mbit, DownBits: mbit}, "cubic")
		if err != nil {
			t.Fatal(err)
		}
		office, err := n.AddHost("office", Office, Profile{}, "")
		if err != nil {
			t.Fatal(err)
		}
		for _, want := range []string{"refused, late enough: true", "timeout"} {
			if got, err := again(t, office.Addr.String(), camp.Enter...).Output(); err != nil || !strings.Contains(string(got), want) {
				t.Errorf("got %q, %v; want %q", got, err, want)
			}
			_ = n.Cut("camp")
		}
		if up, down, _ := n.Traffic("camp"); up == 0 || down == 0 {
			t.Errorf("%d bytes went up, and %d down", up, down)
		}
	default:
		began := time.Now()
		_, err := net.DialTimeout("tcp", part+":9", 15*roundTrip)
		fmt.Printf("%v, late enough: %v\n", err, time.Since(began) >= roundTrip)
	}
}

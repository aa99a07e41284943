package node

import (
	"crypto/rand"
	"os"
	"strings"
	"time"

	"emberline/internal/replica/clock"
)

var processID, processBegan = rand.Text(), time.Now()

// thisBoot says how long the machine has been on. Where the system doesn't tell, it says how long this process has run.
func thisBoot() clock.Boot {
	id := bootID()
	uptime, _ := os.ReadFile("/proc/uptime")
	seconds, _, _ := strings.Cut(string(uptime), " ")
	if ran, err := time.ParseDuration(seconds + "s"); err == nil && len(id) > 0 {
		return clock.Boot{ID: id, Ran: ran}
	}
	return clock.Boot{ID: processID, Ran: time.Since(processBegan)}
}

// bootID is empty where the system doesn't tell.
func bootID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(id))
}

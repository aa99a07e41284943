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
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	uptime, _ := os.ReadFile("/proc/uptime")
	seconds, _, _ := strings.Cut(string(uptime), " ")
	if ran, err := time.ParseDuration(seconds + "s"); err == nil && len(id) > 0 {
		return clock.Boot{ID: strings.TrimSpace(string(id)), Ran: ran}
	}
	return clock.Boot{ID: processID, Ran: time.Since(processBegan)}
}

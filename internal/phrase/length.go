package phrase

import (
	"regexp"
	"strconv"
	"strings"
	"time"
)

var wholeDays = regexp.MustCompile(`^(\d{1,4}) ?(d|days?)$`)

// Length reads a length of time, such as 7h30m or 6d.
func Length(text string) (time.Duration, error) {
	text = strings.ToLower(text)
	if parts := wholeDays.FindStringSubmatch(text); parts != nil {
		days, _ := strconv.Atoi(parts[1]) // four digits fit
		return 24 * time.Hour * time.Duration(days), nil
	}
	return time.ParseDuration(text)
}

package column

import (
	"fmt"
	"os"
)

// X has a switch or a setting for each trial, from the environment. This commit only measures, and does not decode.
var X [60]int

func init() {
	for i := range X {
		fmt.Sscan(os.Getenv(fmt.Sprint("X", i)), &X[i])
	}
}

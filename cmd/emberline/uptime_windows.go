package main

import "golang.org/x/sys/windows"

// uptime returns how long the machine has been on.
var uptime = windows.DurationSinceBoot

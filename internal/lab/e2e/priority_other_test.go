//go:build !linux

package e2e

import "testing"

func goFirst(*testing.T) {}

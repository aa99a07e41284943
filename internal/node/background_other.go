//go:build !linux

package node

func lowerThreadPriority() {}

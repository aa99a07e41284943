//go:build !nextrelease

package release

const nextStep, nextSuffix = 0, ""

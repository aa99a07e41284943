//go:build nextrelease

package release

const nextStep, nextSuffix = 1, "+next"

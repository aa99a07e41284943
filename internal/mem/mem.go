// Package mem has small helpers for code that reuses its memory, and must not allocate or copy on its usual path.
package mem

import (
	"slices"
	"unsafe"
)

// Resize returns s with length n. It keeps the elements that s had, so that their own slices are reused too.
func Resize[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }

// Extend appends zeros to a list until it has at least n elements.
func Extend[T any](list *[]T, n int) {
	if n > len(*list) {
		*list = append(*list, make([]T, n-len(*list))...)
	}
}

// WithRoom makes room for one more in a list that grows with every write, live or dead. It leaves
// less to spare than append would.
func WithRoom[T any](list []T) []T {
	if len(list) < cap(list) {
		return list
	}
	return append(make([]T, 0, len(list)+len(list)/16+2), list...)
}

// Frozen returns bytes as a string, without a copy. They must not change while that is in use.
func Frozen(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

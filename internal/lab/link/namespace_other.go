//go:build !linux

package link

import (
	"errors"
	"net/netip"
	"os"
)

type namespace struct {
	tunnel *os.File
	enter  []string
}

func newNamespace(netip.Addr, string, bool) (namespace, error) {
	return namespace{}, errors.New("only Linux has network namespaces")
}

func (namespace) close() {}

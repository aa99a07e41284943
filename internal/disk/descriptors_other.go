//go:build !unix

package disk

import "net"

// SpareDescriptors changes nothing here, since sockets and files share no small limit.
func SpareDescriptors(l net.Listener) net.Listener { return l }

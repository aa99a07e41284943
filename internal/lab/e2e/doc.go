// Package e2e tests the product from outside: real processes, disks and sockets,
// driven through the public client and the command line.
package e2e

// Package release says what this build speaks. A fleet that is partly dark can't upgrade at once,
// so three things have numbers of their own:
//
//   - The link version is agreed for each connection: the highest that both ends speak.
//   - The folder format is local. A release opens the folders of all earlier releases.
//   - The rules level is the whole cluster's. It says which operations and fields may be used,
//     and only a committed upgrade write raises it.
//
// docs/upgrades.md is the operator's side of this, and CONTRIBUTING.md says when to raise each number.
package release

import (
	"fmt"
	"strconv"
	"strings"
)

// LinkStored is the link version whose coding carried files and the voters' proposals have. No link speaks it.
const LinkStored = 3

// A Level is a rules level. They count from 1.
type Level uint8

const (
	// Name is the release that this source is, or will become.
	Name = "0.4.1" + nextSuffix

	// LinkMin and LinkMax are the range of link versions.
	LinkMin, LinkMax = 4, 4 + nextStep

	// Folder is the format of a data folder that this build makes, and of its backups.
	Folder = 7
	// FolderMin is that of release 0.1.0, and never rises. Lower numbers were never released.
	FolderMin = 6

	// LevelMax is the highest rules level that this build knows. A new cluster starts at it.
	LevelMax Level = 6 + nextStep
	// LevelMin is the lowest at which this build decides writes. A cluster that was at a lower one is at this from its first start.
	LevelMin Level = 3
)

// Next is set in the build with the tag "nextrelease", which only tests use. That build stands in
// for the release after this one: it has one more link version, and one more level with an
// operation, a field and an effect. The files named next.go have those.
const Next = nextStep > 0

// A Build is what a replica says of itself when a link opens.
type Build struct {
	Name    string `cbor:"1,keyasint,omitempty"`
	LinkMin uint16 `cbor:"2,keyasint,omitempty"`
	LinkMax uint16 `cbor:"3,keyasint,omitempty"`
	Folder  uint16 `cbor:"4,keyasint,omitempty"`
	Level   Level  `cbor:"5,keyasint,omitempty"` // the highest
}

// This returns the running build.
func This() Build { return Build{Name, LinkMin, LinkMax, Folder, LevelMax} }

// protocolPrefix and a link version make the name of a protocol in TLS (ALPN).
const protocolPrefix = "emberline/"

// Protocols names this build's link versions for TLS, the highest first.
func Protocols() (names []string) {
	for v := LinkMax; v >= LinkMin; v-- {
		names = append(names, fmt.Sprint(protocolPrefix, v))
	}
	return names
}

// LinkOf returns the link version that a protocol's name stands for, or 0.
func LinkOf(protocol string) uint16 {
	number, ours := strings.CutPrefix(protocol, protocolPrefix)
	v, err := strconv.ParseUint(number, 10, 16)
	if !ours || err != nil {
		return 0
	}
	return uint16(v)
}

package record

import "strings"

// Spellings are the ways in which the load types a name otherwise. None makes it another name.
var Spellings = []func(string) string{
	strings.ToLower,
	strings.ToUpper,
	func(name string) string { return " " + strings.ReplaceAll(name, " ", " \u00a0") + " " },
	func(name string) string { return strings.ReplaceAll(name, "-", "\u2013") },
	func(name string) string { return name[:1] + "\u200b" + name[1:] },
	strings.NewReplacer("T", "\uff34", "t", "\uff54", "1", "\uff11").Replace,
}

var plain = strings.NewReplacer("\u2013", "-", "\u200b", "", "\uff54", "t", "\uff11", "1")

// Key is the same for all the Spellings of a name.
func Key(name string) string {
	return strings.Join(strings.Fields(plain.Replace(strings.ToLower(name))), " ")
}

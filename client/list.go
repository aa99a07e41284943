package client

import "strings"

var listEscapes = strings.NewReplacer(`\`, `\\`, `,`, `\,`)

// JoinList spells a list as a query parameter. Commas separate the items, and a comma or a backslash
// inside an item gets a backslash in front.
func JoinList(items []string) string {
	escaped := make([]string, len(items))
	for i, item := range items {
		escaped[i] = listEscapes.Replace(item)
	}
	return strings.Join(escaped, ",")
}

// SplitList undoes JoinList, and leaves out empty items. A backslash before any other character stands for itself.
func SplitList(list string) (items []string) {
	var item []byte
	for i := 0; i <= len(list); i++ {
		if i == len(list) || list[i] == ',' {
			if len(item) > 0 {
				items, item = append(items, string(item)), item[:0]
			}
			continue
		}
		if strings.HasPrefix(list[i:], `\,`) || strings.HasPrefix(list[i:], `\\`) {
			i++
		}
		item = append(item, list[i])
	}
	return items
}

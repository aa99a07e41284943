package traffic

import (
	"fmt"

	"emberline/client"
)

// Rules returns an administrator's writes that follow the history: with the mix "agency" its incidents and duty limits, and otherwise none.
func (w *World) Rules() (writes []client.Write) {
	add := func(write client.Write) {
		write.ID = fmt.Sprint("rules-office:", len(writes)+1)
		writes = append(writes, write)
	}
	if !w.habits.agency {
		return nil
	}
	for _, c := range w.camps {
		for i, name := range c.incidents.names {
			at := w.fires[c.fires[i%len(c.fires)]].at
			add(client.Write{PutIncident: &client.PutIncident{Name: name, Lat: at.Lat, Lon: at.Lon, Priority: int32(len(writes) % 6)}})
		}
	}
	add(client.Write{PutLimit: &client.PutLimit{ID: "flight-day", Kind: aircraft, Hours: 8, InHours: 24}})
	add(client.Write{PutLimit: &client.PutLimit{ID: "flight-week", Kind: aircraft, Hours: 36, InHours: 6 * 24}})
	add(client.Write{PutLimit: &client.PutLimit{ID: "drive-day", Kind: tender, Hours: 16, InHours: 24}})
	return writes
}

// attributesOf returns those of the nth resource.
func (w *World) attributesOf(n int) map[string]string {
	if !w.habits.agency {
		return nil
	}
	return map[string]string{"gallons": fmt.Sprint(500 * (1 + n%8)), "vendor": w.words[n%40], "phone": fmt.Sprintf("541 555 %04d", n)}
}

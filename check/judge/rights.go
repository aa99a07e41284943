package judge

import (
	"slices"

	"check/record"
)

// permits has spec/writes.md, "Tokens", but for who owns a booking.
func permits(rights string, w record.Write) bool {
	switch {
	case rights == "admin":
		return true
	case rights == "dispatcher":
		return w.PutLimit == nil && w.Revoke == nil && w.Archive == nil
	case rights == "crew":
		return w.Seen != nil || w.Plan != nil ||
			w.Booking() != "" && w.For() == "" && (w.Wish() == nil || w.Wish().Override == "") && (w.Book == nil || w.Book.Divert == nil)
	}
	return rights == "track" && w.Move != nil
}

func lacksRights(call *record.Call) bool {
	return call.Route == record.GetBackup && call.Rights != "admin" && call.Rights != "backup" ||
		slices.ContainsFunc(record.WithSteps(call.Writes), func(w record.Write) bool { return !permits(call.Rights, w) })
}

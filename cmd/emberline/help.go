package main

// These are the finer points that --help gives below a command's summary. Indented lines are not wrapped.

func (*amendCmd) Help() string {
	return `A window without a day is on the day when the booking starts, or on the day before or after if it mostly coincides with the booking there. So 22:00-08:00 lengthens a night shift, whenever you type it. If that would move the booking to a time that is over, the next such window is taken, unless you give --rewrite. Earlier shifts that are over don't count. Name the day if the rest spans several, or if the replica doesn't know the booking.

Time that is over stays with the resource that worked it. At noon, "amend ID T-22 06:00-20:00" keeps T-14's morning, and books T-22 from 12:00. If T-22 took over at ten, release T-14 with --at 10:00 and book T-22 from then. With --rewrite the booking holds just what you type, also in the past.

The owner and the labels can be changed with or without a resource and a window, and an empty label is erased. The hours that are over keep the old ones, unless you give --rewrite. As --if-version, the id of your own last amend will do, even if that amend gets no slots.`
}

func (*cancelCmd) Help() string {
	return `A cancelled booking keeps the time that is over. With --rewrite that is erased too.

It refuses an id that the replica doesn't know, or that is not a booking's or a service window's. A replica that is behind you can't check, and takes it with a warning. "release" and "hold end" check in the same way.

With --incident it erases no time that was worked: it leaves the bookings that are over, and releases those that have begun. It lists them and asks first. One that somebody changes meanwhile stays as it is.`
}

func (*watchCmd) Help() string {
	return `This follows the latest 500 writes that were made from this home folder, and their bookings. It also prints the other changes to bookings under your token's name, starting with those that are not yet acknowledged. It says whether a change is tentative, and prints another line when that is final. --seen acknowledges only what this run has printed.

While no replica answers it keeps trying, and says OUT OF TOUCH on standard error. With --json, a line is a result, a booking or a change.`
}

func (*auditCmd) Help() string {
	return `Run this at a voter, since only voters keep the writes. It stops at the first outcome, cause or slot that differs. It then compares the replica's bookings with those that the rules have left, but for any that have changed since. A wrong effect on a resource, a hold or a list of changes is found only once it changes a later result.

A write that is malformed or of a later release must have been rejected, and is counted as unreadable. Commits from before 0.3.0 are not decided again: the audit applies their effects, checks that each got what it asked for, and counts them as earlier.

Of a log that --keep-log has truncated, it checks only that commits have no gaps, that each id took effect once, and that each remaining write got slots that it asked for. That wouldn't catch a double booking, so it exits with 9.`
}

const fleetFileHelp = `A fleet may be a table as spreadsheets save it: UTF-8, or UTF-16 with its byte-order mark, with commas, semicolons, tabs or | between the cells. Blank rows, and titles above the header, are passed over. A total or a note below the table is refused. A row may leave out empty cells after its position.

Other columns become attributes: "Tank Capacity" is tank_capacity, which a condition reads as attrs.tank_capacity. A unit has up to 32, of up to 200 bytes each. An empty cell erases one, and those for which the file has no column stay. --ignore leaves a column out. In a row without in_service, a cell such as "broken" or "in the shop" is refused.

Case, spaces, punctuation and a remark in brackets don't matter in a heading. Where the usual one is absent, these will do: unit id, resource id, latitude, longitude, long, lng, tag, status, out of service.

  lat, lon    Decimal degrees, with a point or a comma. South and west need
              their minus sign, whatever the heading says.
  tags        Separated by semicolons or commas, or a JSON list. An empty cell
              removes a resource's tags. Without the column it keeps them.
  in_service  yes or no, true or false, 1 or 0, or words such as "available"
              and "out of service". An empty cell changes nothing.

GeoJSON is a FeatureCollection of points in degrees, with the properties id, kind, tags and in_service, and any attributes. Without an id property the feature's own counts, unless that is a number or a generated key beside a property such as OBJECTID or Name.

Ids match regardless of case and spacing, so t-14 updates T-14, and one file can't have both. A new resource starts in service and without tags. One that a tracker or a move has placed stays there, unless you give --positions. A row without tags and service is written only if it changes something, or with --wait if what it says is still tentative. The missing fields stay as they are, whatever has become of them elsewhere.

Up to 10,000 resources are stored all or none. A larger file, or one that a proxy finds too large, goes in several batches. If that is interrupted, import it again.`

const shiftsFileHelp = `A table of bookings is read likewise. It has the columns of an export, of which it needs resource, start and end, and uses crew, incident, note and owner. It may also have a request. A row whose status is cancelled or lost is passed over. In a row without a status, other columns must be empty, or named with --ignore. Write a time as 2027-08-03 14:00, which is local unless the cell or its heading says UTC, or with its offset. A date such as 8/3/2027 or 8.3.2027 is refused, since it means two things. A remark in the heading of a time must name its zone.

Each row becomes a booking of its own, with a new id and no fallbacks. Up to 32 rows with the same request share one, and are booked all or none. The import changes no booking that exists. It leaves out the rows that are booked already with the same crew, incident, owner and request, so to repeat it is harmless. It names those whose resource is unknown, taken or out of service, books the others, and then exits with 3.`

func (*importCmd) Help() string { return fleetFileHelp + "\n\n" + shiftsFileHelp }

func (*exportCmd) Help() string {
	return `A tentative booking has the state "tentative", or in a calendar STATUS:TENTATIVE and a title that says so. A slot is marked as out of service only for time that is still to come. CSV is in UTF-8, and text that a spreadsheet would run as a formula gets a ' in front.

An export reads about 10,000 bookings a second, so it is not of one moment. But it misses no booking that is selected throughout, however often that is amended.

In a calendar, each event keeps its UID, and gets a higher SEQUENCE when it changes. One that an earlier export had, and that is gone, comes with STATUS:CANCELLED. For that, the folder "calendars" in the home keeps what was exported for each selection, until 30 days after an event's end. Only --during may differ between such exports.`
}

func (*revokeReplicaCmd) Help() string {
	return `This revokes the machine's key, and the tokens so far in its name, unless another key has that name now. At the first voter it also revokes the administrator's token that init made. Give the key, which ` + "`revoke find`" + ` lists. A name will do only for a voter, which must be removed from the commit group first.`
}

package api

// descriptions have what the OpenAPI document says of a route beyond its summary, in Markdown.
var descriptions = map[string]string{
	"POST /v1/writes/batch": "`{\"results\": […]}` for `{\"writes\": […]}`. They are accepted in order, all or none. " +
		"While an office server is offered more than can be committed, a batch of more than 8 waits its turn there.",
	"POST /v1/dry-run": "Each book sees the slots of the earlier ones. A result's `id` is its index, and its `booking` is the one that fills its request. " +
		"The only warning is that of an incident which is not registered.",
	"GET /v1/resources/{id}/bookings": "The slots that overlap the window, by start. A diverted booking has those that had passed. Either end may be left out. " +
		"`made` is the commit that made the booking, once there is one; many bookings are fastest to read in that order.",
	"GET /v1/timeline": "The calendars of up to 50 ids, separated by commas, at one moment, each with the whole `resource`. Unknown ids are left out. " +
		"A row ends after 200 bookings, and then has `more`. " +
		"It also has the `service_windows` and the ids of the `holds` that overlap the window. " +
		"Each booking there has its `crew`, `incident`, `owner`, `by` and `covered`.",
	"GET /v1/outages": "The booked slots whose `resource` is out of service within the window, acknowledged or not, each as in a timeline. " +
		"`limit` counts the resources that a page looks at, so a page may be empty and still have a `next`.",
	"GET /v1/availability": "`{\"resources\": […]}` that are in service, free, within their duty limits and not on hold for another site, nearest first, each with `distance_km`. " +
		"`tags` are separated by commas, and must all be present. A `where` that would take about half a second to test on the units within reach gets 400.",
	"GET /v1/bookings": "With `since`, this is a feed for a mirror: each booking that a later commit has changed, once, with its note and whatever its status. " +
		"It has only what is committed, and takes no filter. Store the answer's `commit` and give it as the next `since`, at any replica. " +
		"While there is a `next`, more can be had at once, even after a short or empty page. " +
		"A replica that is behind `since` answers 503. One that has archived those commits answers 410, which a voter never does.",
	"GET /v1/bookings/{id}/history": "The entries are as in `/v1/log`. They include rejected writes, the book that diverted it and plans with a step about it, " +
		"but not acknowledgements or later copies of a write. Any other replica than a voter answers 410.",
	"GET /v1/unfilled": "The requests that were refused, lost or diverted, that no active booking fills, and whose time is not over by this replica's clock. " +
		"Each is listed once, however many books it has had. `kind` goes by the first choice of each need. " +
		"The first page also has the `doubles`: active bookings with one owner and number, and overlapping time to come.",
	"GET /v1/offers": "The unfilled requests that the filter selects, in their order, each with the nearest free units that are as capable as those it wanted. " +
		"No unit is offered twice for one time. This stores nothing: to take an offer, send its `book` as a write. " +
		"A request gets one booking however often that is done. A crew is given only its own requests.",
	"GET /v1/history": "Each book, amend, release, cancel and divert that has become final since that time, in order, and then those that are tentative here. " +
		"A filter selects one by what the booking had before or after it. Every replica serves it.",
	"GET /v1/warnings": "Each is about bookings that stand all the same. Without `from` the window begins now. " +
		"A journey is taken to be a straight line between two registered incidents, at the unit's attribute `speed_kmh` or else at 100 km/h.",
	"POST /v1/positions": "A unit is moved if it is `min_km` from its recorded place, and that is an hour old; or three times as far, and that is 10 minutes old. " +
		"Any other report stays in this replica's memory, for its `/v1/fleet.geojson`, and is recorded if it grows that old itself. A bad report is named in the answer, and stops no other. For the rights `track`, and for dispatchers.",
	"GET /v1/log": "The committed log. Only voters serve it.",
	"GET /v1/results": "The log without the writes and what their replicas added to them. Every replica serves it. " +
		"Only an archive truncates it, and never at a voter.",
	"GET /v1/revocations":    "What is revoked, the committed first.",
	"GET /v1/keys":           "This replica and those that it has linked with or enrolled, and at a voter every lone replica. Those that it has only heard of have no `key`.",
	"POST /v1/sign-in-codes": "A short code for the caller's own token. Behind a proxy, give the page's address as `page`, or the link has the replica's own.",
	"POST /v1/sign-in":       "`{\"token\"}` for `{\"code\"}`, once, at the replica that made the code. It needs no token. 404 if the code is wrong, used or too old.",
	"GET /v1/carry":          "A carried file. For dispatchers.",
	"POST /v1/carry": "Checks and applies the carried file in the body, and counts what was new. " +
		"400 if it is damaged or foreign; 409 if this replica can't take it yet. For dispatchers.",
	"GET /v1/backup": "A backup. For the rights `backup` or `admin`. 503 while the replica lacks what it should have. " +
		"A voter lets its camps forget an archived season once it has sent the whole of a backup that has the archive.",
	"POST /v1/backup": "Tells a voter that the backup which it last sent to this token with `unconfirmed` is saved, and answers with its status. For the rights `backup` or `admin`.",
	"GET /v1/replicas": "At a voter, this lists every replica as last heard of, `silent_s` ago. " +
		"Each has its `name`, `site`, `role`, `version` and `level_max`, its `commit`, and its `lag` behind what is committed now. " +
		"`tentative` counts the writes that awaited their commit there, and `waited_s` is the age that the oldest had reached. " +
		"The figures of a running replica may be 20 s old. One that is known only by its address has an empty `version`.",
	"GET /v1/upgrade": "What raising the rules level would do: `level` in force, `to`, the `obstacles`, and the replicas that `would_stop`.",
	"POST /v1/upgrade": "Raises the rules level, and answers once that is committed. " +
		"409 if there is an obstacle, or if a replica would stop and `yes` is not `true`. For administrators, at a voter.",
	"GET /v1/voters": "The members as this replica knows them, and at a voter also other voters in reach. " +
		"Each has a `name`, `key`, `site` and `standing`: `primary`, `voter`, `learner`, `waiting` (with `why`) or `removed`. " +
		"A voter is `absent` while the others go on without it. If it is `linked` to this replica, also its `commit`. " +
		"The routes that change the group are for an `admin`, at any member, and answer with the list once the change has taken effect. " +
		"A 409 says why it was refused, as when commits would stop; that may take 1.5 s. " +
		"A voter that has just started first waits, within `timeout`, until it has read its disk. " +
		"After a 503 (`timeout` is 2 s unless given) it may still come about, so look before you ask again: the name may be a successor's by then.",
	"PUT /v1/voters/{name}": "Gives a learner its vote now. Otherwise it gets it when that makes the number of voters odd.",
	"DELETE /v1/voters/{name}": "Takes a member out, and bars its key for good. A primary hands over first. " +
		"If a removed voter had the same name, give the member's key in its place, so that a repeated request spares a successor. " +
		"With `lost=true`: gives an administrator's word that this voter will never come back, and takes it out even if there is no primary. " +
		"Name several with commas between them. " +
		"All remaining voters must answer, none may have a data folder that is empty or known to be old, and they must be a majority of the present voters. " +
		"They first fetch any later commits from the replicas in reach, which can take longer than the default `timeout`. " +
		"The answer's `at_risk` says what may be lost.",
	"POST /v1/force-election": "Gives an administrator's word that no voter out of reach is running, so that those in reach elect a primary after a restore, or without the camps' consent. " +
		"It is refused with 409, which lists each known site as heard or not, until `give_up` names every site that may hold final results which the voters can't fetch. " +
		"The answer has `at_risk`. Give a `timeout` of 30 s.",
	"POST /v1/handover": "Makes that voter the primary; without `to`, any other.",
	"GET /v1/status": "- `progress`: What is left of a return: `to_send` tentative writes have no final result yet, and `to_fetch` commits are on their way. " +
		"`left_s` is about how long that will take, by the last few seconds. It is absent while the backlog isn't shrinking.\n" +
		"- `uncopied`: How many of those no peer in reach has confirmed receiving. Having sent one is not enough. " +
		"The replicas of a camp confirm every 2 s while it is cut off.\n" +
		"- `sites`: At a voter, each other site as any voter last heard from it: `silent_s` ago, `lag` commits behind what is committed now, with a `backlog` of tentative writes. " +
		"The figures may be 7 s old. `heard` is false if there is no word since this voter started.\n" +
		"- `primary`, `out_of_touch_s`: Its name if known, and how long it has been out of reach: the age of what this replica serves. " +
		"It counts from the last word that came that way, and on across restarts and suspends, by the wall clock.\n" +
		"- `refusing`: If present: why this replica can't store a write just now. Its disk is full, or a sync has taken more than 10 s.\n" +
		"- `links`: Each live connection: `peer`, `site`, its `version`, the `link_version`, its `commit`, bytes `sent` and `received`, and whether writes leave by it (`parent`) or commits arrive by it (`source`).\n" +
		"- `tentative_seen`, `executions`, `rollbacks`, `replay_s`, `primary_changes`: Counters since the start.\n",
}

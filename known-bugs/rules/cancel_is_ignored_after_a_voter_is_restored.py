"""spec/edits.md: a crew's cancel that has come ahead of another's book "ends the booking once an amend hands that to the crew".
This is `keep_log_makes_the_primary_ignore_a_crews_cancel.py` with default settings, so keeping the bodies of cancels would not mend it.

In a dark camp dispatch books T-1 and hands it to a crew, which cancels it at the office. The only voter is restored from last night's
backup, and takes every commit back from another camp. Nothing is given up. The final cancel is then passed over.
With --control the backup is taken after the cancel."""
import sys
import signal

sys.dont_write_bytecode = True
from _disks import CONTROL, Fleet, book, brief, final, need, slot, until
from _operators import fleet


def scene(f: Fleet) -> str:
    hq, = f.voters(hq="office")
    ridge, valley = (f.enrol(hq, site + "-server", "camp", site) for site in ("ridge", "valley"))
    crew = hq.run("token", "e41").stdout.split()[0]
    fleet(hq)
    f.settle()
    if not CONTROL:
        hq.back_up()
    f.cut([ridge])
    for write in book("dispatch:1", slot("T-1", day=1)), {"id": "dispatch:2", "amend": {"booking": "dispatch:1", "for": "e41"}}:
        need(ridge.write(write)["outcome"] == "booked", "no booking")
    cancel = hq.commit({"id": "phone.by=e41:1", "cancel": {"booking": "dispatch:1"}}, crew)
    need(final(cancel, "applied"), cancel)
    f.settle([hq, valley])
    if CONTROL:
        hq.back_up()
    hq.stop(signal.SIGKILL)
    hq.restored(in_place=True).start()
    f.heal()
    need(until(lambda: hq.run("voters", "force", check=False, admin=True).returncode == 0, 60), "the force is refused")
    f.settle()
    need(hq.result("phone.by=e41:1")["commit"] == cancel["commit"], "the cancel was lost")
    status = hq.call("/v1/bookings/dispatch:1?view=committed")[1].get("status")
    other = hq.commit(book("other:1", slot("T-1", day=1)))
    return f"the booking is active, though its cancel is final and applied; another crew gets {brief(other)}" if status == "active" else ""


if __name__ == "__main__":
    with Fleet() as cluster:
        bug = scene(cluster)
    print(f"BUG: {bug}" if bug else "OK")
    sys.exit(1 if bug else 0)

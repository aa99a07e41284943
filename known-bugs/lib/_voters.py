"""Shared by the scripts about voters. It gives each script its own folder for the voters' counters."""
import atexit, os, shutil, tempfile, time

from _disks import need, tender, until

COUNTERS = os.environ["EMBERLINE_COUNTER_DIR"] = tempfile.mkdtemp(prefix="counters-")
atexit.register(shutil.rmtree, COUNTERS, True)


def cluster(fleet, camps, **voters):
    """Starts the voters, given as name=site, and so many camp servers, and waits until those have their seats."""
    named = list(voters.items())
    made = fleet.voters(**dict(named[:len(named) - 1 + len(named) % 2]))
    if len(made) < len(named):  # an even number takes `voters add`
        made.append(fleet.enrol(made[0], named[-1][0], "voter", named[-1][1]))
        need(until(lambda: made[0].run("voters", "add", made[-1].name, check=False, admin=True).returncode == 0), "the last voter gets no vote")
    servers = [fleet.enrol(made[0], f"camp{n}", "camp", f"ridge{n}") for n in range(1, camps + 1)]
    made[0].commit(tender("T-0"))
    fleet.settle()
    if camps > 1:
        need(until(lambda: f"arbiters={camps}" in made[0].log(), 40), "the camps have no seats")
        time.sleep(4)  # they are briefed
    return made, servers


def lead(m):
    """Makes a voter the primary."""
    m.run("handover", m.name, admin=True)
    need(until(lambda: m.status()["primary"] == m.name), m.name + " is not the primary")


def reboot():
    """Does to the stopped voters' counters what a reboot does."""
    for name in os.listdir(COUNTERS):
        os.remove(os.path.join(COUNTERS, name))


def snapshot(voter):
    voter.stop()
    shutil.copytree(voter.home, voter.home + ".snapshot")
    voter.start()


def put_back(voter):
    """Starts a voter cold from its snapshot."""
    voter.stop()
    shutil.rmtree(voter.home)
    shutil.move(voter.home + ".snapshot", voter.home)
    os.remove(voter.home + "/identity/instance")  # this file gives a copy away, but not a snapshot of the disk
    reboot()
    voter.start()

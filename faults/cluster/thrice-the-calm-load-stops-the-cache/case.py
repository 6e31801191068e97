"""One JVM of clients takes 70% of small nodes' CPU time. Two more join it for a minute.

Then a minority pauses for 10 s, and the two leave. The control is the one alone.
LOADS names the kinds of load to run, SCALE multiplies their sizes, and NODES is the number of nodes.
"""
import os
import signal
import time

from rig import CORES, NEWS, Fleet, Nodes, broken, end, pool, watch

if len(CORES) < 3:
    broken("it needs three cores")
SCALE, COUNT = float(os.environ.get("SCALE", 1)), int(os.environ.get("NODES", 3))
NODES_CORES, CLIENTS_CORES = CORES[: len(CORES) // 3], CORES[len(CORES) // 3 :]
STARTED, REVOKED, PROBED, ROUTINES, LONG_S = 90000, (90001, 90002), 99999, 100, 900
# Whatever takes longer has not gone on.
STALL_S = 10


def followers(fleet, number):
    return fleet.begin("follow", 4000 * SCALE, 0, 20, 400)


def herds(fleet, number):
    fleet.begin("churn", 0, 8, 100 * SCALE, 5, LONG_S)


def publishers(fleet, number):
    fleet.begin("flood", 1000 * (number + 1), 12 * SCALE, 1000, 40000, LONG_S)


def builds(fleet, number):
    return fleet.begin("follow", 1500 * SCALE, 10000 + 1500 * SCALE * number, 1500 * SCALE, 400)


def start(probe):
    """How long a new instance took for all of its pack."""
    got = probe("herd", 1, 0, STARTED, ROUTINES, True, False, 3 * STALL_S)
    probe("close", STARTED)
    return 3 * STALL_S if got["none"] or got["short"] else got["packs"]["max"] / 1000


def stretch(title, nodes, fleets, probe, seconds):
    """The worst times in seconds, and the nodes' mean use of their shares."""
    until, starts = time.time() + seconds - 2, []

    def keep_starting():
        while time.time() < until:
            starts.append(start(probe))
            time.sleep(0.5)

    starting = pool.submit(keep_starting)
    times, used = watch(title, nodes, fleets, probe, seconds)
    starting.result()
    if times["absent"] or times["wrong"]:
        print("BUG: a saved entry was called absent, or a wrong one came")
        end(1)
    worst = {what: times[what]["max"] / 1000 for what in ("save", "fetch", "feed")} | {"start": max(starts)}
    return worst, sum(map(sum, used)) / len(used) / COUNT


def is_calm(worst):
    return max(worst.values()) <= 2


def calibrate(nodes, fleets, probe):
    """Gives the nodes so little CPU time that the load takes about 70% of it."""
    share = 1
    for _ in range(8):
        worst, used = stretch("control", nodes, fleets, probe, 10)
        if is_calm(worst) and share < 1 and 60 <= used <= 85:
            return share, used
        share *= used / 70 if is_calm(worst) or share == 1 else 1.15
        if share * COUNT > len(NODES_CORES):
            share = len(NODES_CORES) / COUNT
        nodes.limit(share)
    broken("no share of a core was both calm and well used")


def revoke(nodes, probe, build, by):
    """Gives the exit status, the command's time, and the time until an instance had heard."""
    began = time.time()
    status, took, words = nodes.tool("revoke", "--expect", "1", probe("tell", build)[by], cores=CLIENTS_CORES)
    print(words.strip())
    heard = probe("tell", build)["revoked_at"] / 1000
    return status, took, round(heard - began, 1) if heard else None


def revoke_both(nodes, probe):
    return [revoke(nodes, probe, build, by) for build, by in zip(REVOKED, ("fingerprint", "name"))]


def crowd_behind(fleet, probe):
    """How many followers of one build get its news late, 30 s after the overload."""
    time.sleep(20)
    saved = probe("fill", 0, 1, NEWS, 1, 500, 1)["at"]
    news = fleet("arrivals", 0, 1, NEWS, saved, 20)
    print("the crowd's news:", news)
    return news["times"]["late"] + news["missing"] + news["wrong"]


def run(load):
    print(f"== {load.__name__}")
    nodes = Nodes([NODES_CORES] * COUNT, limited=True)
    probe = Fleet(nodes, CLIENTS_CORES, "512m")
    probe("fill", 0, 20, 0, 20, 2000, 16)
    probe("fill", STARTED, 3, 0, ROUTINES, 2000, 2)
    if load is builds:
        probe("fill", 10000, 4500 * SCALE, 0, 2, 500, 32)
    for build in REVOKED:
        probe("herd", 1, 0, build, ROUTINES, True, False, 30)
    fleets = [Fleet(nodes, CLIENTS_CORES, "2g", light=True) for _ in range(3)]
    begun = load(fleets[0], 0)
    if begun and begun.result().get("lacking") != 0:
        broken("some followers got no pack")
    probe("probe", PROBED, LONG_S)
    # The nodes compile their code, also that for a storm, while they still have all of their cores.
    nodes.signal(signal.SIGSTOP, *range(COUNT))
    time.sleep(1.5)
    nodes.signal(signal.SIGCONT, *range(COUNT))
    stretch("warm-up", nodes, fleets, probe, 30)
    share, used = calibrate(nodes, fleets, probe)
    load(fleets[1], 1)
    load(fleets[2], 2)
    rising, _ = stretch("thrice", nodes, fleets, probe, 20)
    revoking = pool.submit(revoke_both, nodes, probe)
    held, _ = stretch("thrice", nodes, fleets, probe, 30)
    revokes = revoking.result()
    nodes.signal(signal.SIGSTOP, *range(COUNT // 2))
    dark, _ = stretch("dark", nodes, fleets, probe, 10)
    nodes.signal(signal.SIGCONT, *range(COUNT // 2))
    worst = {what: max(rising[what], held[what], dark[what]) for what in held}
    fleets.pop().close()
    fleets.pop().close()
    calm_s = next((s for s in range(0, 40, 10) if is_calm(stretch("back", nodes, fleets, probe, 10)[0])), None)
    behind = crowd_behind(fleets[0], probe) if load is followers else 0
    dead = nodes.states().count("D")
    print(f"expected: no node dies, saves, fetches and starts take under {STALL_S} s, revoke works, calm within 30 s")
    print(
        f"got:      {load.__name__} at {used:.0f}% of {share:.2f} cores, and then thrice: {dead} dead, worst s {worst},"
    )
    print(f"          each revoke's status, time and time until it was heard {revokes}, calm after {calm_s} s")
    for fleet in (probe, *fleets):
        fleet.close()
    nodes.kill(*range(COUNT))
    stalled = max(worst[what] for what in ("save", "fetch", "start")) > STALL_S
    return (
        not dead and not behind and not stalled and not any(status for status, _, _ in revokes) and calm_s is not None
    )


wanted = os.environ.get("LOADS", "followers herds publishers builds").split()
is_right = all([run(load) for load in (followers, herds, publishers, builds) if load.__name__ in wanted])
print("right" if is_right else "BUG")
end(0 if is_right else 1)

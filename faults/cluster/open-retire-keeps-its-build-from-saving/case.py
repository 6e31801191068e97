import signal

from rig import FAR, Clients, Rig, case, could_not_run, fingerprint
from votes import faults_before_a_vote


def saves(r, c, build, faults, strike, mend):
    assert c("publish", build, "r", 1, 100)
    faults.append(strike)
    done = r.admin("retire", fingerprint(build), group=FAR)
    if faults or done.returncode == 0:
        could_not_run("the fault did not come between hold and vote:", done.stderr)
    print(done.stderr.strip())
    is_saved = bool(c("publish", build, "later", 1, 100, 20_000))
    print(f"expected: two of three nodes are sound, so they save a publish\ngot:      it is saved: {is_saved}")
    mend()
    r.ready(*r.members)
    assert c("publish", build, "last", 1, 100), "nothing is saved though the member is back"
    return is_saved


def main():
    r = Rig(3, proxies=True, disks=True)
    c = Clients(r, "128m")
    faults = faults_before_a_vote(r)
    print("== control: only the member's disk hangs, so it can tell the others that it has not voted")
    if not saves(r, c, "shop", faults, lambda: r.disk(2, sync_ms=-1), lambda: r.disk(2)):
        could_not_run("the control failed")
    print("== its process is paused")
    return not saves(r, c, "pay", faults, lambda: r.send(signal.SIGSTOP, 2), lambda: r.send(signal.SIGCONT, 2))


case(main)

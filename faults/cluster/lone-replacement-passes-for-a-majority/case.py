from rig import Clients, Rig, case


def trial(r, c, alone):
    """Replaces node 2, saves while the other two are down, and then loses node 2's disk."""
    members = r.names
    r.wipe(2)
    r.names = [members[2]] if alone else members
    r.start(2, member=0 if alone else 2)
    r.names = members
    r.ready(2)
    r.kill(0, 1)
    saved = c("publish", "build", "*", 1, 100, 3000)
    r.wipe(2)
    r.restart(0, 1, 2)
    if not saved:
        return "not saved"
    outcome, _, *found = c("fetch", "build", saved[0], 10_000)
    return "saved, and then " + ("found" if found else "absent" if outcome == "whole" else outcome)


def main():
    r = Rig(3)
    c = Clients(r, "200m")
    assert c("publish", "build", "*", 1, 100)
    control = trial(r, c, False)
    print("control, one node of three, with all three in --peers:", control)
    assert control == "not saved"
    got = trial(r, c, True)
    print("expected, with only itself in --peers: not saved")
    print("got:", got)
    return got != "not saved"


case(main)

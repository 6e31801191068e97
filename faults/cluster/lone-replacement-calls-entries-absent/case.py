from rig import Clients, Rig, case


def trial(r, c, saved, alone):
    """Replaces node 2, and fetches while the other two are down."""
    members = r.names
    r.wipe(2)
    r.names = [members[2]] if alone else members
    r.start(2, member=0 if alone else 2)
    r.names = members
    r.ready(2)
    r.kill(0, 1)
    outcome, *rest = c("fetch", "build", saved, 3000)
    return "absent" if outcome == "whole" and not rest[1:] else "not called absent"


def main():
    r = Rig(3)
    c = Clients(r, "200m")
    saved = c("publish", "build", "*", 1, 100)[0]
    control = trial(r, c, saved, False)
    print("control, one node of three, with all three in --peers:", control)
    assert control != "absent"
    r.restart(0, 1)
    got = trial(r, c, saved, True)
    print("expected, with only itself in --peers: not called absent")
    print("got:", got)
    return got == "absent"


case(main)

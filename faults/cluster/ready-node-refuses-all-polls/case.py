import time

from rig import Clients, Rig, case, could_not_run


def lies(r, title):
    """Polls node 0 on the wire, and asks its /ready all the while."""
    time.sleep(5)  # Twice what /ready may take to notice.
    c = Clients(r, "128m")
    c("probe", at=[0])
    said = set()
    for _ in range(20):
        said.add(r.get(0, "/ready"))
        time.sleep(0.4)
    c("stop")
    polls = [line.split()[6] for line in c.lines() if line.startswith("poll ")]
    c.close()
    if not {"boot", "part", "partial"} & set(polls):
        could_not_run("no pack came")
    print(f"{title}: /ready said {said}; polls answered in 8 s: {polls.count('feed')}")
    return "feed" not in polls and any(status == 200 and "unconfirmed" not in text for status, text in said)


def main():
    r = Rig(3)
    r.kill(2)
    print("expected: node 0 answers polls, or its /ready is not 200, or says 'unconfirmed'")
    if lies(r, "control, node 2 down"):
        could_not_run("the control failed")
    r.kill(1)
    r.restart(1, confirmed=False)
    return lies(r, "node 2 down, and node 1 restarted")


case(main)

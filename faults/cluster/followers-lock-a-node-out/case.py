import time

from rig import Clients, Rig, case, could_not_run

FILES, FOLLOWERS = 512, 330  # A node then takes 160 connections, so two cannot hold these.


def holds(what, condition, seconds=60):
    deadline = time.time() + seconds
    while not (is_met := condition()) and time.time() < deadline:
        time.sleep(0.2)
    print(f"  expected {what}; got {bool(is_met)}")
    return is_met


def serves(r, c, crowd, name):
    digests = c("publish", "pay", name, 1, 100)
    c("watch", name, "pay")
    return (
        holds("a saved publish", lambda: digests, 0)
        and holds("a start that gets it", lambda: c("delays", name, 30_000, *digests) != ["never"], 0)
        and holds("every follower to get it", lambda: all_have(crowd, c("count", name)))
        and holds("pin to work", lambda: r.admin("pin", c("fingerprint", "pay")[0]).returncode == 0, 0)
    )


def all_have(crowd, count):
    return all(crowd("count", i) == count for i in range(FOLLOWERS))


def start(r, *slots):
    r.start(*slots, prefix=["prlimit", f"--nofile={FILES}:{FILES}"])


def main():
    r = Rig(3, start=False)
    start(r, *r.members)
    r.ready(*r.members)
    c, crowd = Clients(r, "128m"), Clients(r, "512m")
    c("publish", "pay", "first", 1, 100)
    for i in range(FOLLOWERS):
        crowd("watch", i, "pay")
        crowd("booted", i, 30_000)
    print("control: with all nodes up")
    if not serves(r, c, crowd, "control"):
        could_not_run("the control failed")
    print("with one node dead")
    r.kill(0)
    if not holds("the others to fill", lambda: all("limit of 160 connections" in r.log(slot) for slot in (1, 2))):
        could_not_run("the limit is another")
    time.sleep(3)
    is_right = serves(r, c, crowd, "outage")
    print("once it has started again")
    start(r, 0)
    return not (
        holds("it to be ready", lambda: r.is_ready(0, confirmed=True))
        and holds("followers to move to it", lambda: r.metric(0, "followers") >= FOLLOWERS // 5)
        and is_right
    )


case(main)

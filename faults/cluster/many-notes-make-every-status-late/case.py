import time

from rig import Clients, Rig, case, could_not_run


def revokes(title, traits):
    r = Rig(1)
    c = Clients(r, "256m", main="Releases")
    c("releases", "pay", 14_000, traits, 3)
    c.close()
    r.settle(0)
    print(f"== {title}; /ready gives {r.get(0, '/ready')[0]}")
    for _ in range(4):
        began, done = time.time(), r.admin("revoke", "pay-1")
        print(f"revoke: expected 0, got {done.returncode} after {time.time() - began:.1f} s {done.stderr.strip()}")
        if done.returncode == 0:
            break
        time.sleep(4)  # The node ends its reading.
    r.close()
    return done.returncode == 0


def main():
    if not revokes("control, 14,000 builds with 3 traits each", 3):
        could_not_run("the control failed")
    return not revokes("14,000 builds with 120 traits each", 120)


case(main)

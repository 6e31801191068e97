import shutil
import time

from rig import Clients, Rig, case, could_not_run

QUOTA_MB = 800


def recovers(r):
    """Waits for as long as node 0 goes on copying."""
    stored, end = 0, time.time() + 40
    while not r.is_ready(0, confirmed=True) and time.time() < end:
        time.sleep(0.5)
        if (now := r.metric(0, "stored_bytes")) > stored:
            stored, end = now, time.time() + 20
    print(f"  /ready: {r.get(0, '/ready')}; it has copied {r.metric(0, 'stored_bytes') / 1e6:.0f} MB")
    return r.is_ready(0, confirmed=True)


def main():
    r = Rig(3, flags=["--disk-quota", f"{QUOTA_MB}M"], start=False)
    r.small_disk(0, QUOTA_MB + 512 + 192 + 20)  # As "Sizing a cluster" says, with no large pack in use.
    r.restart(*r.members)
    c = Clients(r, "400m")
    for build in range(8):
        assert c("fill", f"build{build}", 500, 200_000) == ["500"]
    end = time.time() + 120
    while r.metric(0, "entries") < 4000 and time.time() < end:
        time.sleep(0.5)
    r.kill(0)
    (r.data(0) / "store/CURRENT").write_text("damaged")
    r.start(0)
    print("one file of a store of 800 MB is damaged; expected: the node recovers from the others")
    right = recovers(r)
    print(*r.log(0).splitlines()[-3:], sep="\n")
    if not right:
        print("control, with DIR/damaged deleted:")
        shutil.rmtree(r.data(0) / "damaged")
        if not recovers(r):
            could_not_run("the control failed")
    return not right


case(main)

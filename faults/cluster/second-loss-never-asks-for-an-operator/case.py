import shutil
import time

from rig import Clients, Rig, case, could_not_run


def says(r, slot, words, seconds):
    end = time.time() + seconds
    while words not in r.get(slot, "/ready")[1] and time.time() < end:
        time.sleep(0.1)
    return words in r.get(slot, "/ready")[1]


def lose_store(r, slot):
    r.kill(slot)
    shutil.rmtree(r.data(slot) / "store")


def asks(r, overlap):
    """Two of three nodes lose their stores. Returns whether one then asks for an operator."""
    lose_store(r, 0)
    if overlap:
        r.shape([1, 2], [0], both=False, rate=20_000)
        r.start(0)
        assert says(r, 0, "recovering", 60)
    lose_store(r, 1)
    r.heal()
    r.start(*([1] if overlap else [0, 1]))
    assert says(r, 1, ":", 60)
    asked = says(r, 1, "waiting for an operator", 40)
    for slot in r.members:
        print(f"  node {slot}:", r.get(slot, "/ready")[1].strip()[:110])
    is_stuck = not r.is_ready(0) and not r.is_ready(1)
    r.kill(0, 1)
    r.start(0, 1, flags=["--accept-loss"])
    r.ready(*r.members)
    return asked or not is_stuck


def main():
    r = Rig(3, proxies=True)
    assert Clients(r, "200m")("fill", "pay", 200, 10_000) == ["200"]
    print("control, with both stores lost at once:")
    if not asks(r, False):
        could_not_run("the control failed")
    print("with the second lost while the first is being copied; expected: the same")
    return not asks(r, True)


case(main)

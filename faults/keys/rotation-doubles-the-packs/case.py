import time

from rig import Clients, Rig, case, could_not_run

BUILD_MB = 200


def boots(r, c):
    r.kill(0)
    r.restart(0)
    c("watch", "instance", "pay")
    end = time.time() + 120
    while c("booted", "instance", 500) != ["true"] and time.time() < end:
        if "no room for packs" in r.get(0, "/ready")[1]:
            end = min(end, time.time() + 15)
    (booted,), (count,) = c("booted", "instance", 1), c("count", "instance")
    print(f"  booted: {booted}, with {count} entries; /ready: {r.get(0, '/ready')}; {r.free_mb(0)} MB free")
    c("unwatch", "instance")
    return booted == "true"


def main():
    r = Rig(1, flags=["--disk-quota", f"{BUILD_MB}M"], start=False)
    r.small_disk(0, BUILD_MB + 512 + 192 + 2 * BUILD_MB)  # As "Sizing a cluster" says.
    r.restart(0)
    c = Clients(r, "2g")
    assert c("fill", "pay", 1000, 200_000) == ["1000"]
    print("control, with one key:")
    if not boots(r, c):
        could_not_run("the control failed")
    r.tool("keygen", r.work / "new.key", check=True)
    r.key.write_text(r.key.read_text() + (r.work / "new.key").read_text())
    print("after step 2 of a rotation; expected: the same")
    return not boots(r, c)


case(main)

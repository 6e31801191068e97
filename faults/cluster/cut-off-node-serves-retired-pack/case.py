import time

from rig import FAR, NEAR, Clients, Rig, case, fingerprint


def boot(c, name, build, is_cut_off=False):
    """How many entries an instance gets from node 2. One that is cut off may refuse, and so gives none."""
    c("watch", name, build, group=FAR, at=[2])
    deadline = time.time() + 60
    while c("booted", name, 100) != ["true"]:
        if is_cut_off and "cut off" in " ".join(c("counters", name)):
            break
        assert time.time() < deadline, "neither a pack nor a refusal"
    count = int(c("count", name)[0])
    c("unwatch", name)
    return count


def trial(r, c, build, cut_first):
    last = c("publish", build, "*", 20, 100)[-1]
    assert last in c("fetch", build, last, 30_000, at=[2])
    assert any(boot(c, f"{build}-before{i}", build) > 0 for i in range(100))  # A pack may be a moment old.

    def cut():
        return r.shape([2], [0, 1, NEAR], cut=True)

    if cut_first:
        cut()
    retired = r.admin("retire", fingerprint(build)).returncode == 0
    assert retired or cut_first
    cut()
    got = boot(c, build, build, is_cut_off=True)
    r.heal()
    r.ready(*r.members)
    kept = last in c("fetch", build, last, 30_000)
    print(f"cut off {'before' if cut_first else 'right after'} the retire, which succeeded: {retired}")
    print(f"  expected no entry if it did, and all kept if not; got {got} in a boot there, and kept {kept}")
    return got > 0 or kept if retired else not kept


def main():
    r = Rig(3, proxies=True)
    c = Clients(r, "128m")
    return any([trial(r, c, "a", False), trial(r, c, "b", True)])


case(main)

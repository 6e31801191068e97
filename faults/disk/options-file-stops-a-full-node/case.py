import re
import time

from rig import Clients, Rig, case, could_not_run


def main():
    r = Rig(1, disks=True)
    c = Clients(r, "128m")
    (saved,) = c("publish", "pay", "r", 1, 100)
    store = r.data(0) / "store"

    def compacts():
        return "disable_auto_compactions=false" in max(store.glob("OPTIONS-*[0-9]")).read_text()

    def wait_for(what, condition):
        deadline = time.time() + 60
        while r.nodes[0].poll() is None and not condition():
            assert time.time() < deadline, f"waited in vain for {what}"
            time.sleep(0.05)
        return r.nodes[0].poll() is None

    r.disk(0, free=4096)
    if not wait_for("compactions to end", lambda: not compacts()):
        could_not_run("the control stopped")
    print("control, a full disk that takes the file: the node turns compactions off")
    r.disk(0)
    assert wait_for("compactions to resume", compacts)

    # The next few files of options find no room, and all else does.
    last = max(int(re.search(r"\d+", file.name)[0]) for file in store.glob("OPTIONS-*"))
    for number in range(last + 1, last + 9):
        (store / f"OPTIONS-{number:06}.dbtmp").symlink_to("/dev/full")
    r.disk(0, free=4096)
    alive = wait_for("compactions to end", lambda: not compacts())
    print("a full disk that refuses it for a while: expected the same, got", "that" if alive else r.log(0)[-600:])
    assert not alive or not (store / f"OPTIONS-{last + 1:06}.dbtmp").is_symlink(), "no write was refused"
    return not (alive and saved in c("fetch", "pay", saved, 30_000))


case(main)

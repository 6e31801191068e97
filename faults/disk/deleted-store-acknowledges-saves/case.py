import shutil
import signal

from rig import Clients, Rig, case, could_not_run


def delete_logs(store):
    for log in store.glob("*.log"):
        log.unlink()


def replace_with_a_copy(store):
    shutil.copytree(store, copy := store.with_name("copy"))
    shutil.rmtree(store)
    copy.rename(store)


def loses(title, fault, must_save):
    """A lone node is its own majority, so what it acknowledges is saved."""
    r = Rig(1)
    c = Clients(r, "128m")
    assert c("publish", "pay", "early", 1, 100)
    r.send(signal.SIGSTOP, 0)  # So that it makes no file meanwhile.
    fault(r.data(0) / "store")
    r.send(signal.SIGCONT, 0)
    saved = c("publish", "pay", "r", 1, 100, 30_000 if must_save else 3_000)
    r.kill(0)
    r.start(0, flags=["--accept-loss"])
    r.ready(0)
    lost = [digest for digest in saved if digest not in c("fetch", "pay", digest, 30_000)]
    print(f"{title}: expected no save that a restart loses; got {len(saved)} saved, {len(lost)} lost")
    c.close(), r.close()
    return bool(lost) or (must_save and not saved)


def main():
    if loses("control, no fault", lambda store: None, True):
        could_not_run("the control failed")
    return (
        loses("*.log is deleted", delete_logs, True)
        | loses("the store is deleted", shutil.rmtree, False)
        | loses("the store is replaced", replace_with_a_copy, False)
    )


case(main)

import contextlib
import os

from rig import Engine, cluster, end, local, main, must, need, seeded, set_up, within

CACHE = local(0)
SHARED, OWN = "bad, not compiled", "good, compiled"


def user(*prefix):
    """A program that has the shared value. It writes nothing to its standard error itself."""
    engine = Engine(CACHE, "-Dbuild=shop", prefix=prefix)
    set_up("the pack has come", lambda: engine.stat("pack_fetch_ms") > 0)
    need(engine("get key good") == SHARED, "the shared code did not come")
    return engine


def user_with_a_full_pipe(name):
    os.mkfifo(name)
    pipe = os.open(name, os.O_RDWR | os.O_NONBLOCK)
    engine = user("sh", "-c", f'exec "$@" 2>{name}', "sh")
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(pipe, b".")
    return engine


def case():
    (node,) = cluster(CACHE)
    build = seeded(CACHE, "shop", "bad")
    read, stalled = user(), user_with_a_full_pipe("first")
    end(node)
    set_up("both miss the cache", lambda: read.stat("cache_reachable") + stalled.stat("cache_reachable") == 0)
    cluster(CACHE)
    set_up("the control has the cache again", lambda: read.stat("cache_reachable"))
    later = user_with_a_full_pipe("second")
    must("revoke", "--cache", CACHE, build)
    for title, control in ("an outage and a log that is read", read), ("a stalled log and no outage", later):
        set_up("a control drops the code: " + title, lambda engine=control: engine("get key good") == OWN)
        print(f"control, {title}: the code is dropped")
    is_dropped = within(20, lambda: stalled("get key good") == OWN)
    print("a stalled log and an outage: expected good, 20 s after the controls; got", stalled("get key good"))
    return is_dropped


main(case)

import contextlib
import http.client
import signal

from rig import HOST, Clients, Rig, case, could_not_run


def fails(r, c, publishes, at_once=False):
    body = bytes.fromhex(c("chaff-body", "pay")[0])
    callers = [http.client.HTTPConnection(HOST, r.ports[0], timeout=120) for _ in range(publishes)]
    r.disk(0, sync_ms=9_000)
    with contextlib.suppress(OSError):
        if at_once:  # They have their event loops, which find all the requests in one round.
            for caller in callers:
                caller.request("GET", "/live")
                caller.getresponse().read()
            r.nodes[0].send_signal(signal.SIGSTOP)
        for caller in callers:
            caller.request("POST", "/cache", body)
        r.nodes[0].send_signal(signal.SIGCONT)
        for caller in callers:
            caller.getresponse().read()
    r.disk(0)
    saved = r.nodes[0].poll() is None and bool(c("publish", "pay", f"after{publishes}{at_once}", 1, 100, 60_000))
    print(f"{publishes} such publishes: expected a node that saves; got its exit {r.nodes[0].poll()}, saved {saved}")
    return not saved


def main():
    r = Rig(1, disks=True)
    c = Clients(r, "512m")
    if fails(r, c, 4):
        could_not_run("the control failed")
    return fails(r, c, 300) or fails(r, c, 300, at_once=True)


case(main)

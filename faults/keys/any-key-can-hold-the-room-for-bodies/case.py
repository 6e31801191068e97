import contextlib
import http.client
import threading
import time

from rig import HOST, Clients, Rig, case, could_not_run

PATH = "/cache"


def hold(r, shown, bytes_announced):
    """A connection that has sent the request, if there is one."""
    connection = http.client.HTTPConnection(HOST, r.ports[0], timeout=5)
    connection.connect()
    if shown:
        connection.request("POST", PATH, shown)
        connection.getresponse().read()
    return connection.sock, bytes_announced


def serves(r, c, title, shown):
    sizes = [16 << 20] * 3 + [256 << 10] * 130 + [size << 10 for size in (128, 64, 64, 32, 32)]
    held = [hold(r, shown, size) for size in sizes]
    for link, size in held:
        with contextlib.suppress(OSError):
            link.sendall(
                b"POST %s HTTP/1.1\r\nContent-Length: %d\r\n\r\n" % (PATH.encode(), size) + bytes(size - (30 << 10))
            )
        time.sleep(0.2 if size > 1 << 20 else 0.002)
    done = threading.Event()

    def trickle():
        for chunk in [9_000] + [620] * 34:
            for link, _ in held:
                with contextlib.suppress(OSError):
                    link.sendall(bytes(chunk))
            if done.wait(1):
                return

    threading.Thread(target=trickle, daemon=True).start()
    time.sleep(21)  # Longer than the largest body may take.
    saved = len(c("publish", "pay", "*", 1, 100, 5_000))
    c("watch", "instance", "pay")
    booted = c("booted", "instance", 5_000) == ["true"] and c("count", "instance") != ["0"]
    print(
        f"{title}: expected a save and a pack after 21 s; got {saved} saved, pack {booted}, /ready", r.get(0, "/ready")
    )
    done.set()
    for link, _ in held:
        link.close()
    c("unwatch", "instance")
    return saved and booted


def main():
    r = Rig(1)
    c = Clients(r, "128m")
    c("publish", "pay", "r", 1, 100)
    if not serves(r, c, "control, the slow connections have shown no key", None):
        could_not_run("the control failed")
    recorded = bytes.fromhex(c("fetch-body", "another build", "r")[0])
    return not serves(r, c, "each has first sent the same recorded fetch of a reader", recorded)


case(main)

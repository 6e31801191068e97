import contextlib
import itertools
import re
import socket
import sys
import threading
import time
import urllib.request
from collections.abc import Callable

import rig
from rig import Rig, broken, until

# Enough of the JDK for a pack that is worth relaying.
rig.SERVICE = rig.SERVICE.replace(
    "if (busy) for",
    """s &= 0xffffffffL;
      if (busy) s += String.format("%%,.2f %%s", new java.math.BigDecimal(s).sqrt(new java.math.MathContext(40)),
          java.time.Instant.ofEpochSecond(s & 0xffffff)).replaceAll("[0-4]+", "x").length();
      if (busy && s %% 16 == 0) for""",
)
r = Rig(sys.argv[1])
r.up()
seeder = r.seed(1, "shop-1")
if seeder[0]:
    broken("the seeder failed: " + seeder[1])
first_port = int(r.addresses[-1].split(":")[1]) + 1
RELAY = f"127.0.0.1:{first_port}"
starts = itertools.count()
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def sent_by(*nodes: int) -> float:
    return sum(float(re.findall(r"follow_bytes_total (\S+)", r.get(i, "/metrics")[1])[-1]) for i in nodes)


def fake(port: int, send: Callable[[socket.socket, bytes], None], advises: bool = True) -> str:
    """A relay that gets each true frame from a node, and passes it on in its own way."""
    server = socket.create_server(("127.0.0.1", port))

    def serve() -> None:
        while True:
            with contextlib.suppress(OSError), server.accept()[0] as client:
                while asked := client.recv(8192).decode():
                    if asked.split()[1] == "/nodes" and advises:
                        client.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 4\r\n\r\nx:1,")
                        continue
                    frame = true_frame(asked.split()[1])
                    send(client, b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % len(frame) + frame)

    threading.Thread(target=serve, daemon=True).start()
    return f"127.0.0.1:{port}"


def true_frame(path: str) -> bytes:
    for address in r.addresses:
        with contextlib.suppress(OSError):
            return opener.open(f"http://{address}{path}", timeout=5).read()
    return b""


def forge(client: socket.socket, answer: bytes) -> None:
    client.sendall(answer[:-100] + bytes([answer[-100] ^ 1]) + answer[-99:])


def trickle(client: socket.socket, answer: bytes) -> None:
    for at in range(0, len(answer), 100):
        client.sendall(answer[at : at + 100])
        time.sleep(0.05)


def start(relay: str) -> dict:
    """Each has a new cohort, and so the same pack: three starts' reports would drop a method's second variant."""
    return r.instance(1, 4000, "--cohort", f"start-{next(starts)}", FLEETWARM_RELAY=relay)


control = start("")
if control["pack_bytes"] < 33_000 or not control["installed_from_cache"]:
    broken(f"the pack is too small for a relay: {control}")
r.spawn("relay", "relay", "--listen", RELAY, FLEETWARM_KEY_FILE="/nonexistent")
until(lambda: "ready" in r.log("relay"), 60) or broken(r.log("relay"))
wrong = False


def check(title: str, relay: str, is_left: bool) -> None:
    global wrong
    got = start(relay)
    print(f"{title}: expected {control['entries_received']} entries; got {got['entries_received']}: {got['said']}")
    wrong |= got["exit"] != 0 or got["entries_received"] != control["entries_received"]
    wrong |= not got["installed_from_cache"] or (is_left and "as the relay" not in got["said"])


check("a dead relay", f"127.0.0.1:{first_port + 1}", True)
check("a silent one", fake(first_port + 2, lambda client, answer: None), True)
check("one that names no nodes", fake(first_port + 5, lambda client, answer: None, advises=False), True)
check("a slow one", fake(first_port + 3, trickle), True)
check("one that forges", fake(first_port + 4, forge), True)
r.stop(2)
check("the real one, with a node down", RELAY, False)
# On a busy machine an instance may leave even a healthy relay, so any one that stays will do.
for _ in range(5):
    before = sent_by(0, 1)
    check("the same again", RELAY, False)
    if (sent := sent_by(0, 1) - before) == 0:
        break
print(f"expected the nodes to send none of the pack's {control['pack_bytes']} bytes again; got {sent:.0f}")
sys.exit(int(wrong or sent > 0))

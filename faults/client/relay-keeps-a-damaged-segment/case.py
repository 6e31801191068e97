import contextlib
import os
import socket
import sys
import threading

from rig import Rig, broken, until

r = Rig(sys.argv[1], nodes=1)
r.up()
if r.fill("shop-1", 1) != 50:
    broken("nothing was saved")
NODE = int(r.addresses[0].split(":")[1])
HOME = os.path.dirname(r.launcher)
HOME += "/target/fleetwarm" if os.path.exists(HOME + "/pom.xml") else ""


def link(port, flips):
    def pipe(source, sink):
        nonlocal flips
        with contextlib.suppress(OSError):
            while data := bytearray(source.recv(1 << 20)):
                if flips and len(data) > 10_000:
                    flips -= 1
                    data[5_000] ^= 1
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)

    def accept():
        while True:
            near, far = server.accept()[0], socket.create_connection(("127.0.0.1", NODE))
            for ends in (near, far), (far, near):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=pipe, args=ends, daemon=True).start()

    server = socket.create_server(("127.0.0.1", port))
    threading.Thread(target=accept, daemon=True).start()
    return f"127.0.0.1:{port}"


def spoilt_starts(port, flips):
    """Of four starts, whether each met damage. One that leaves a late relay shows nothing, and is repeated.

    With flips they count from the first that meets one, as a start may read that very segment past a lagging relay.
    """
    relay = f"127.0.0.1:{port + 1}"
    r.spawn(f"relay{port}", "relay", "--listen", relay, "--cache", link(port, flips))
    if not until(lambda: "ready" in r.log(f"relay{port}"), 30):
        broken("the relay did not start")
    source = os.path.join(os.path.dirname(os.path.abspath(__file__)), "Boot.java")
    spoilt = []
    for _ in range(20):
        status, said = r.run(
            "-cp", HOME + "/lib/tools/*", source, relay, launcher=os.environ["JAVA_HOME"] + "/bin/java"
        )
        if status:
            broken(said)
        print("  " + said.replace("\n", "; "))
        if not any(late in said for late in ("slow", "in time", "timed out")):
            if spoilt or not flips or "as the relay" in said:
                spoilt.append("as the relay" in said)
        if len(spoilt) == 4:
            return spoilt
    return broken("the relay is always late, or no start has met the damage")


print("expected: one damaged download costs no more than the first start its relay")
print("control, with no damage:")
if any(spoilt_starts(NODE + 1, 0)):
    broken("the control failed")
print("got, after one bit was changed once:")
spoilt = spoilt_starts(NODE + 3, 1)
sys.exit(1 if any(spoilt[1:]) else 0)

import contextlib
import os
import socket
import sys
import threading
import time

from rig import Rig, broken, until

JCMD = os.environ["JAVA_HOME"] + "/bin/jcmd"
PACK_BYTES = 20_000


class Proxy:
    """With `stalls`, it passes no request once a pack is on its way."""

    def __init__(self, port, target, stalls):
        self.sockets = [socket.create_server(("127.0.0.1", port))]
        self.target, self.stalls, self.answered = target, stalls, 0
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        with contextlib.suppress(OSError):
            while True:
                near = self.sockets[0].accept()[0]
                far = socket.create_connection(("127.0.0.1", self.target))
                self.sockets += near, far
                for way in (near, far, False), (far, near, True):
                    threading.Thread(target=self.pump, args=way, daemon=True).start()

    def pump(self, source, sink, is_answer):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                self.answered += is_answer * len(data)
                if is_answer or not self.stalls or self.answered < PACK_BYTES:
                    sink.sendall(data)

    def die(self):
        for each in self.sockets:
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)


def is_right(title, offset, stalls):
    r = Rig(sys.argv[1], nodes=1, offset=offset)
    r.up()
    r.seed(1, "shop")
    time.sleep(2)
    port = int(r.addresses[0].split(":")[1])
    proxy = Proxy(port + 1, port, stalls)
    child = r.spawn("instance", "java", "--cache", f"127.0.0.1:{port + 1}", "--", *r.build(1), "100000", "slow")

    def has_code():
        """The traffic is too slow for its own C2."""
        rows = map(str.split, r.run(str(child.pid), "Compiler.codelist", launcher=JCMD)[1].splitlines())
        return any(row[1:4] == ["4", "0", "Shop.basket(I)J"] for row in rows)

    until(lambda: proxy.answered >= PACK_BYTES, 30) or broken("no pack came")
    time.sleep(0.5 if stalls else 3)
    proxy.die()
    time.sleep(5)
    until(has_code, 10) or broken("the instance took no code")
    status, said = r.run("revoke", "--timeout", "6s", "shop")
    keeps = has_code()
    print(f"== {title}\nexpected: status 1, or no shared code\ngot:      status {status}, shared code {keeps}; {said}")
    r.close()
    return status == 1 or not keeps


is_right("control: the proxy dies after the next request", 0, False) or broken("the control failed")
sys.exit(int(not is_right("it dies before", 10, True)))

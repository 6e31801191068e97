import re
import select
import socket
import threading
import time

from rig import Engine, builds, local, main, need, node, pair, ready, tool, within


class Pool:
    """An HTTP proxy that keeps each idle connection until the node closes it. One whose client leaves in mid-request is closed."""

    def __init__(self, listen, target):
        self.target, self.idle, self.lock = pair(target), [], threading.Lock()
        self.server = socket.create_server(pair(listen))
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            threading.Thread(target=self.serve, args=(self.server.accept()[0],), daemon=True).start()

    def kept(self):
        self.idle[:] = [far for far in self.idle if not select.select([far], [], [], 0)[0]]
        return self.idle

    def serve(self, client):
        try:
            while request := message(client):
                with self.lock:
                    far = self.idle.pop() if self.kept() else socket.create_connection(self.target)
                far.sendall(request)
                answer = b"HTTP/1.1 1"
                while answer.startswith(b"HTTP/1.1 1"):
                    if client in select.select([client, far], [], [])[0]:
                        return far.close()
                    answer = message(far)
                    client.sendall(answer)
                with self.lock:
                    self.idle.append(far)
        except OSError:
            pass
        finally:
            client.close()


def message(source):
    head = b""
    while not head.endswith(b"\r\n\r\n"):
        if not (byte := source.recv(1)):
            return b""
        head += byte
    length = re.search(rb"(?i)content-length: *([1-9]\d*)", head)
    return head + (source.recv(int(length[1]), socket.MSG_WAITALL) if length else b"")


def case():
    cache = local(0)
    pool = Pool(local(1), cache)
    node(cache, cache)
    ready(cache)
    fingerprints = {}
    for name, through in ("control", cache), ("proxied", local(1)):
        seeder = Engine(cache, "-Dbuild=" + name).booted()
        seeder("get key code")
        need(seeder("save 20000") == "saved", "nothing was saved")
        (fingerprints[name],) = {each["fingerprint"] for each in builds(cache)} - set(fingerprints.values())
        # While code comes, instances pause between their polls.
        instances = [Engine(through, "-Dbuild=" + name).booted() for _ in range(3)]
        for i in range(130):
            seeder(f"get key{i} code")
            seeder("save 5000")
            if i >= 100 and i % 10 == 0:
                instances.pop().child.terminate()
        seeder.close()
    time.sleep(110)
    need(within(60, lambda: not pool.kept()), "the node keeps the connections")
    time.sleep(5)

    got = {name: tool("revoke", "--timeout", "3s", "--cache", cache, build) for name, build in fingerprints.items()}
    need(got["control"][0] == 0, f"the control failed: {got['control']}")
    print("expected, two minutes after the last instance has ended: status 0, as without the proxy")
    print("got: status %d; %s" % got["proxied"])
    return got["proxied"][0] == 0


main(case)

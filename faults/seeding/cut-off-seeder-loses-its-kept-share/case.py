"""Seeders end well while their way to the cache is cut. Meanwhile a second one of each name has failed."""

import os
import socket
import subprocess
import sys
import threading
import time

launcher, base = sys.argv[1], int(sys.argv[2])
host, port = os.environ["FLEETWARM_CACHE"].split(":")
NAMES = 4


class Way:
    """A plain relay, which resets all connections while it is cut."""

    def __init__(self):
        self.is_cut = False
        self.sockets = []
        self.server = socket.create_server(("127.0.0.1", base))
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near, _ = self.server.accept()
            if self.is_cut:
                near.close()
                continue
            far = socket.create_connection((host, int(port)))
            self.sockets += [near, far]
            for pair in (near, far), (far, near):
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.pump, args=pair, daemon=True).start()

    def pump(self, source, sink):
        try:
            while data := source.recv(65536):
                sink.sendall(data)
        except OSError:
            pass
        end(source, sink)

    def cut(self):
        self.is_cut = True
        end(*self.sockets)


def end(*sockets):
    for each in sockets:
        try:
            each.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def broken(why):
    print("the case could not run:", why)
    sys.exit(2)


def seeder(name, *options):
    command = [launcher, "replay", "--seed", "--name", name, *options, "-cp", "classes", "Till"]
    return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)


def gate(name, *options):
    return subprocess.run([launcher, "await", "--name", name, *options], capture_output=True, text=True)


def until_said(names, words):
    deadline = time.time() + 120
    for name in names:
        while words not in gate(name, "--timeout", "0s").stderr:
            time.time() < deadline or broken(f"await never said '{words}'")


def trial(title, cuts, rivals):
    """Returns how many names count as seeded."""
    names = [f"{title}-{i}" for i in range(NAMES)]
    good = [seeder(name, "--cache", f"127.0.0.1:{base}") for name in names]
    for _ in range(30):
        for each in good:
            each.stdin.write(b"".join(b"%d\n" % i for i in range(2000)))
            each.stdin.flush()
        time.sleep(0.1)
    until_said(names, "waits for its own exit")
    if cuts:
        way.cut()
    bad = [seeder(name, "--requests", "9") for name in names if rivals]
    until_said(names if rivals else [], "waits for 9 requests")
    for each in bad:
        each.communicate(b"exit 3\n")
        if each.returncode != 3:
            broken(f"the second seeder's status is {each.returncode}")
    for each in good:
        each.stdin.close()
    time.sleep(0.5)
    way.is_cut = False
    if any([each.wait() for each in good]):
        broken("a good seeder has failed")
    gates = [gate(name, "--timeout", "0s") for name in names]
    passed = sum(each.returncode == 0 for each in gates)
    print(f"== {title}\nexpected: await passes for {NAMES} names\ngot:      await passes for {passed} names")
    for each in gates:
        print(each.stdout + each.stderr if each.returncode else "", end="")
    return passed


way = Way()
if trial("no-cut", False, True) < NAMES or trial("no-rival", True, False) < NAMES:
    broken("a control has failed")
sys.exit(1 if any(trial(f"cut-and-rival-{i}", True, True) < NAMES for i in range(3)) else 0)

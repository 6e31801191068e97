"""Follows "Change the members" of docs/runbook.md. Every client is given one address."""

import shutil
import signal
import sys

from fleet import METHODS, Fleet, broken, until

f = Fleet(sys.argv[1], nodes=7)
r = f.rig
A, B, C, D, E, F, RELAY = range(7)


def names(*nodes):
    return [r.addresses[i] for i in nodes]


def start(i, *peers):
    words = ["node", "--listen", r.addresses[i], "--peers", ",".join(names(*peers)), "--data", r.data(i)]
    r.nodes[i] = r.spawn(f"node{i}", *words)


def says(what, status, words, *command):
    code, said = r.run(*command)
    f.expect(what, code == status and words in said, said)


def members_are(*nodes):
    wanted = (0, "\n".join(name + "  ready" for name in sorted(names(*nodes))))
    f.expect(f"the members are {nodes}", until(lambda: r.run("members") == wanted, 120))


def build():
    return r.status()["builds"][0]


r.env["FLEETWARM_CACHE"] = r.addresses[A]
for i in A, B, C:
    start(i, A, B, C)
r.ready(A, B, C, seconds=120) or broken("the nodes did not get ready")
r.spawn("relay", "relay", "--listen", r.addresses[RELAY])
f.start("seeder", "--auto-seed", "--name", "mart")
until(lambda: f.seeders(), 120) or broken("no seeder was chosen")
f.send("buy")

print("== from three to five, while a build is seeded and a member dies")
for i in D, E:
    start(i, A, B, C, D, E)
adding = r.spawn("add", "members", "add", *names(D, E))
until(lambda: "added" in r.log("add"), 120)
r.stop(C, signal.SIGKILL)
adding.kill()
says("a change that was interrupted is finished", 0, names(E)[0] + "  ready", "members", "add", *names(D, E))
f.expect("the seeder saves its code", f.is_done("seeder"))
f.stop("seeder")
says("a pin is saved", 0, "pinned", "pin", "mart")
before = build()
f.expect("an instance starts warm", f.starts_warm("old", "buy"))

print("== a dead member gets another name, and another loses its disk")
start(F, A, B, C, D, E, F)
r.stop(B, signal.SIGKILL)
shutil.rmtree(r.data(B))
start(B, A, B, C)
says("the new name is added", 0, "survive no more failures than 5", "members", "add", *names(F))
says("the dead one is removed", 0, "removed", "members", "remove", *names(C))
members_are(A, B, D, E, F)

print("== back to three, of which none is a founder")
says("two are removed", 0, "removed", "members", "remove", *names(A, B))
members_are(D, E, F)
start(C, A, B, C)
f.expect(
    "removed nodes serve nothing", until(lambda: all("no member" in r.get(i, "/ready")[1] for i in (A, B, C)), 120)
)
f.expect("but lead an instance to the members", f.starts_warm("new", "buy", "--relay", r.addresses[RELAY]))
for i in A, B, C:
    r.stop(i, signal.SIGKILL)
r.stop(D, signal.SIGKILL)
r.env["FLEETWARM_CACHE"] = r.addresses[F]
after = build()
f.expect("the code is there", after["entries"] >= before["entries"] >= METHODS, after["entries"])
f.expect("with its name and its pin", after["names"] == ["mart"] and after["pinned"])
r.run("revoke", "--timeout", "0s", "mart")
for name in "old", "new":
    f.expect(f"the {name} instance still hears the cache", until(lambda: "code is revoked" in r.log(name), 120))
f.finish()

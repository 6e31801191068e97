import signal
import sys
import threading

from fleet import Fleet, broken, until

f = Fleet(sys.argv[1])
f.jvm += ["-XX:+UnlockDiagnosticVMOptions", "-XX:+TraceDeoptimization"]


def says(what, status, words, *command):
    code, said = f.rig.run(*command)
    f.expect(what, code == status and words in said, said)


def left_its_frame(name):
    """By HotSpot's own trace."""
    return "Mart.spin" in f.rig.log(name).split("spinning")[-1]


def waits_for(name, count):
    """Runs revoke once, while that instance is frozen for the first seconds."""
    f.running[name].send_signal(signal.SIGSTOP)
    thaw = threading.Timer(6, f.running[name].send_signal, [signal.SIGCONT])
    thaw.start()
    outcome = f.rig.run("revoke", "--expect", count, "--timeout", "60s", "mart-2")
    thaw.join()
    return outcome


def has_heard(name):
    return until(lambda: "code is revoked" in f.rig.log(name), 60)


f.rig.up()
f.send("buy")
f.start("seeder", "--auto-seed", "--name", "mart")
if not f.is_done("seeder"):
    broken("nothing was seeded")
f.stop("seeder")
for name in "a", "b", "frozen":
    f.expect(f"control: {name} takes code", f.starts_warm(name, "buy", "--auto-seed"))
    f.expect("for the loop too", until(lambda: f.installs(name, "spin"), 60))
f.send("spin")
until(lambda: all("spinning" in f.rig.log(name) for name in f.running), 60)
f.expect("control: they stay in that code", not any(map(left_its_frame, f.running)))

f.rig.stop(0, signal.SIGKILL)
until(lambda: "3 instances are warm" in f.rig.run("status")[1], 60)
f.running["frozen"].send_signal(signal.SIGSTOP)
says("revoke counts them, with a node down", 1, "only 2 of the 3", "revoke", "--expect", "3", "--timeout", "8s", "mart")
says("with no number to wait for, it claims no more", 0, "confirmed: 2;", "revoke", "mart")
f.expect("those have left the running frame", until(lambda: left_its_frame("a") and left_its_frame("b"), 10))
f.running["frozen"].send_signal(signal.SIGCONT)
f.expect("the third does when it is back", until(lambda: left_its_frame("frozen"), 60))
says("and is counted", 0, "confirmed: 3;", "revoke", "--expect", "3", "--timeout", "60s", "mart")
for name in list(f.running):
    f.kill(name)

# Only one node of those that come back has been told.
f.rig.stop(1, signal.SIGKILL)
f.rig.stop(2, signal.SIGKILL)
f.rig.start(0)
f.rig.start(1)
f.send("buy slowly")
f.start("fresh", "--auto-seed")
f.expect("a new start hears of it after a crash of all nodes", has_heard("fresh"))
f.rig.start(2)
f.rig.ready()
f.expect("and takes no code", not until(lambda: f.installs("fresh", ""), 3) and not f.seeders())
says("no policy takes it", 0, "no build is to be retired", "retire", "--dry-run", "--keep-last", "0")
says("nothing lifts it", 2, "deploy under a new --name", "revoke", "--lift", "mart")
says("a retire frees it", 0, "retired", "retire", "mart")
f.start("last", "--auto-seed", "--name", "mart")
f.expect("and it stays revoked", has_heard("last") and not until(f.seeders, 3))
for name in list(f.running):
    f.kill(name)

# One name for two builds, each with a seeder that no operator knows of.
for name, flag in ("next", "-XX:MaxInlineLevel=14"), ("other-heap", "-XX:-UseCompressedOops"):
    f.start(name, "--auto-seed", "--name", "mart-2", jvm=(flag,))
f.send("buy")
if not (f.is_done("next") and f.is_done("other-heap")):
    broken("nothing was seeded")
code, said = waits_for("next", "2")
f.expect("both are revoked, by one run that waits", code == 0 and said.count("(mart-2)") == 2, said)
f.expect("their seeders have stopped", all("seeds no more" in f.rig.log(name) for name in ("next", "other-heap")))
for build in f.rig.status()["builds"]:
    says("each is retired", 0, "retired", "retire", build["fingerprint"])
f.expect(
    "and they publish nothing again", not until(lambda: any(b["entries"] for b in f.rig.status()["builds"]), 12, 1)
)
f.finish()

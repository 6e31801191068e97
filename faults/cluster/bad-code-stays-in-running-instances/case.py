import signal
import sys
import threading

from fleet import METHODS, Fleet, broken, until

f = Fleet(sys.argv[1])
f.jvm += ["-XX:+UnlockDiagnosticVMOptions", "-XX:+TraceDeoptimization"]


def says(what, status, words, *command):
    code, said = f.rig.run(*command)
    f.expect(what, code == status and words in said, said)


def left_its_frame(name):
    """By HotSpot's own trace."""
    return "Mart.spin" in f.rig.log(name).split("spinning")[-1]


def waits_for(name):
    """Runs revoke once, while that instance is frozen for the first seconds."""
    f.running[name].send_signal(signal.SIGSTOP)
    thaw = threading.Timer(6, f.running[name].send_signal, [signal.SIGCONT])
    thaw.start()
    outcome = f.rig.run("revoke", "--timeout", "60s", "mart")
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
says("revoke counts them, with a node down", 1, "2 of 3 instances", "revoke", "--timeout", "8s", "mart")
f.expect("those have left the running frame", until(lambda: left_its_frame("a") and left_its_frame("b"), 10))
f.running["frozen"].send_signal(signal.SIGCONT)
f.expect("the third does when it is back", until(lambda: left_its_frame("frozen"), 60))
code, said = f.rig.run("revoke", "--timeout", "60s", "mart")
lacks_only_a_count = code == 1 and "3 of 3 instances" in said and "is saved, but not every member" in said
f.expect("and is counted, so that only the missing node's count fails the command", lacks_only_a_count, said)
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
says("retire does not lift it", 1, "is revoked", "retire", "mart")
says("nor would a policy", 0, "no build is to be retired", "retire", "--dry-run", "--keep-last", "0")

says("the operator lifts it", 0, "lifted", "revoke", "--lift", "mart")
f.expect("the running instance takes code again", until(lambda: f.installs("fresh", "buy") >= METHODS, 60))
f.expect("as does a new one", f.starts_warm("last", "buy", "--auto-seed"))

# The runbook's way to new code for the same build.
code, said = waits_for("last")
f.expect("it is revoked again, by one run that waits", code == 0 and "2 of 2 instances" in said, said)
before = f.installs("fresh", "")
says("and purged", 0, "retired the code", "revoke", "--lift", "--purge", "mart")
f.expect("instances hear of that", until(lambda: f.rig.log("fresh").count("no longer revoked") == 2, 60))
f.expect("and the old code stays out", not until(lambda: f.installs("fresh", "") > before, 3))
f.start("next", "--auto-seed", "--name", "mart")
f.expect("the next start seeds", until(lambda: f.seeders("next"), 60))

# One name for two builds, each with a seeder that no operator knows of.
f.start("other-heap", "--auto-seed", "--name", "mart", jvm=("-XX:-UseCompressedOops",))
f.send("buy")
if not (f.is_done("next") and f.is_done("other-heap")):
    broken("nothing was seeded")
said = f.rig.run("revoke", "--timeout", "60s", "mart")[1]
f.expect("both are revoked", said.count("(mart)") == 2 and "4 of 4 instances" in said, said)
says("and purged", 0, "retired the code", "revoke", "--lift", "--purge", "mart")
f.expect("their seeders have stopped", all("seeds no more" in f.rig.log(name) for name in ("next", "other-heap")))
f.expect("and publish nothing again", not until(lambda: any(b["entries"] for b in f.rig.status()["builds"]), 12, 1))
f.finish()

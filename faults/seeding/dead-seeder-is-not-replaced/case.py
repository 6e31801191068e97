import signal
import sys

from fleet import Fleet, until

f = Fleet(sys.argv[1])
f.rig.up()
for name in "ab":
    f.start(name, "--auto-seed")
f.expect("control: the first two seed", until(lambda: len(f.seeders()) == 2, 120))
for name in "cd":
    f.start(name, "--auto-seed")
f.expect("and no more", not until(lambda: f.seeders("c", "d"), 6), f.seeders())

f.kill("a")
f.running["b"].send_signal(signal.SIGSTOP)
f.rig.stop(0, signal.SIGKILL)
f.expect("both are replaced, with a node down", until(lambda: len(f.seeders("c", "d")) == 2, 120), f.seeders())
f.kill("b")
f.send("buy")
f.expect("those finish", f.is_done("c") and f.is_done("d"))
f.expect("a later start takes their code", f.starts_warm("late", "buy", "--auto-seed"))
f.finish()

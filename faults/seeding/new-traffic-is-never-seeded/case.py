import itertools
import sys

from fleet import Fleet, until

f = Fleet(sys.argv[1], nodes=1)
f.rig.up()
f.send("buy")
f.start("first", "--auto-seed")
f.expect("control: the first seeds", f.is_done("first"))
f.stop("first")
f.expect("control: the next takes its code", f.starts_warm("old", "buy", "--auto-seed"))

f.send("sell")
for tries in itertools.count(1):
    f.start(f"next{tries}", "--auto-seed")
    if until(lambda: f.seeders(f"next{tries}"), 8) or tries == 15:
        break
    f.stop(f"next{tries}")
f.expect("a later start seeds, and no running instance", f.seeders() == [f"next{tries}"], f.seeders())
f.expect("it finishes", f.seeders() and f.is_done(f"next{tries}"))
f.expect("the one after it has code for the new traffic", f.starts_warm("last", "sell", "--auto-seed"))
f.finish()

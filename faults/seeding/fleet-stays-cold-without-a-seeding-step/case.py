import sys

from fleet import Fleet, until

f = Fleet(sys.argv[1], beside_agent=False)
f.takes_census = True
f.rig.run("keygen", "--service", "mart", "mart.key")
f.rig.run("keygen", "--service", "mart", "--reader", "reader.key")
auto = ["--auto-seed", "--key-file", "mart.key"]
herd = ["a", "b", "c", "d", "e"]
f.start("reader", "--auto-seed", "--key-file", "reader.key")
for name in herd:
    f.start(name, *auto)
f.expect("none seeds before it has heard a node", not until(f.seeders, 3), f.seeders())

f.rig.up()
until(lambda: len(f.seeders()) >= 2, 120)
f.start("other-mix", *auto, "--cohort", "night")
f.start("other-heap", *auto, jvm=("-XX:-UseCompressedOops",))
for name in "other-mix", "other-heap":
    f.expect(f"{name} seeds for itself", until(lambda: f.seeders(name), 120))
    f.stop(name)

f.send("buy")
seeders = f.seeders(*herd)
f.expect("the seeders finish", all(map(f.is_done, seeders)))
f.expect("a later start takes their code", f.starts_warm("late", "buy", *auto))
seeders = f.seeders()
f.expect("two or three seed, and no reader", len(seeders) in (2, 3) and set(seeders) <= set(herd), seeders)
for name in list(f.running):
    statistics = f.stop(name)
    role, count = ("seeder", "published_saved") if name in seeders else ("instance", "entries_received")
    f.expect(f"{name} has the role {role}, and {count}", statistics["role"] == role and statistics[count])
f.finish()

import sys

from rig import Rig, broken, until

r = Rig(sys.argv[1])
r.up()
for version, name in enumerate(["shop-0", "shop-1", "shop-2", "shop-3", "pay-4", "pay-5"]):
    if r.seed(version, name)[0]:
        broken("a seeder failed")
if r.run("pin", "shop-0")[0]:
    broken("pin failed")
r.spawn("instance", "java", "--", *r.build(1), "600000", "idle")
until(lambda: r.status()["running"], 60) or broken("the instance does not follow")
with open(r.work + "/policy", "w") as policy:
    policy.write("shop unused-for 0s\n")
wrong = False


def expect(title: str, options: list[str], status: int, words: str, left: list[str]) -> None:
    global wrong
    got, said = r.run("expire", "--policy", "policy", *options)
    names = sorted(r.names())
    print(f"{title}: expected status {status}, '{words}' and {left}; got {got} and {names}\n  {said}")
    wrong |= got != status or words not in said or names != left


everything = sorted(r.names())
expect("a dry run", ["--dry-run"], 0, "(shop-2)", everything)
r.stop(2)
expect("a node is down", [], 1, "needs every member", everything)
r.start(2)
r.ready() or broken("the node did not come back")
expect("all are up", [], 0, "(shop-2)", ["pay-4", "pay-5", "shop-0", "shop-1", "shop-3"])
with open(r.work + "/policy", "w") as policy:
    policy.write("pay: never\n* unused-for 0s\n")
expect("a misspelt line", [], 1, "was not applied", ["pay-4", "pay-5", "shop-0", "shop-1", "shop-3"])
sys.exit(int(wrong))

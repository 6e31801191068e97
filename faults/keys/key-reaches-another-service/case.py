import sys
from pathlib import Path

from rig import Rig, broken
from warmth import Checks, is_warm

r, expect = Rig(sys.argv[1]), Checks()


def using(key):
    return {"FLEETWARM_KEY_FILE": f"{r.work}/{key}.key"}


def keygen(key, *words, **how):
    code, said = r.run("keygen", *words, key + ".key", **how)
    code == 0 or broken(said)


def builds(key):
    held = [build for build in r.status(**using(key))["builds"] if build["entries"]]
    return {(build["service"], *build["names"]): build["fingerprint"] for build in held}


def rotate(*keys):
    Path(r.key).write_text("".join(Path(r.work, key + ".key").read_text() for key in keys))
    for i in range(3):
        r.stop(i)
        r.start(i)
        r.ready() or broken("a node did not come back")


for service in "pay", "shop":
    keygen(service, "--service", service)
    keygen(service + "-reader", "--service", service, "--reader")
keygen("reader", "--reader")
r.up()
for service, version in ("pay", 1), ("shop", 1), ("shop", 2):
    code, said = r.seed(version, f"v{version}", **using(service))
    code == 0 or broken(said)

expect("the fleet key sees", sorted(builds("fleet")), [("pay", "v1"), ("shop", "v1"), ("shop", "v2")])
expect("pay's reader sees", list(builds("pay-reader")), [("pay", "v1")])
expect("a reader of no service sees", list(builds("reader")), [])
expect("pay starts warm", is_warm(r, 1, **using("pay-reader")), True)
expect("entries that pay gets of shop's code", r.instance(2, **using("pay-reader"))["entries_received"], 0)
of_pay = builds("pay")["pay", "v1"]
for key in "fleet", "pay-reader", "shop", "shop-reader", "reader":
    said = r.run("inspect", "--build", of_pay, "basket", **using(key))[1]
    expect(f"{key} finds which of pay's methods ran", "Shop.basket" in said, key in ("fleet", "pay-reader"))
for command in "pin", "retire":
    expect(f"{command} of pay's build by shop", r.run(command, of_pay, **using("shop"))[0], 1)
for words in ["pin", "v1"], ["await", "--name", "v1", "--timeout", "0s"], ["inspect", "--name", "v1", "basket"]:
    code, said = r.run(*words)
    expect(f"{words[0]} of a name that two services have", (code, "several" in said), (1, True))
r.run("retire", "--keep-last", "1")
expect("--keep-last 1 leaves", sorted(builds("fleet")), [("pay", "v1"), ("shop", "v2")])
r.run("retire", "--keep-last", "0", **using("shop"))
expect("shop's --keep-last 0 leaves", list(builds("fleet")), [("pay", "v1")])
expect("pin --service", r.run("pin", "--service", "pay", "v1")[0], 0)

Path(r.work, "old.key").write_text(Path(r.key).read_text())
keygen("new")
keygen("new-pay", "--service", "pay", **using("new"))
keygen("new-pay-reader", "--reader", **using("new-pay"))
rotate("old", "new")
for key in "pay-reader", "new-pay-reader":
    expect(f"warm with {key} during a rotation", is_warm(r, 1, **using(key)), True)
rotate("new")
expect("the old key's status after it", r.run("status", **using("pay"))[0], 1)
r.seed(2, "v2", **using("new-pay"))
for version in 1, 2:
    expect(f"v{version} is warm after it", is_warm(r, version, **using("new-pay-reader")), True)
expect.finish()

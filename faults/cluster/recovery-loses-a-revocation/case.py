import shutil
import time

from rig import FW, Engine, builds, cluster, end, local, main, must, need, ready, spawn, tool, within


def is_revoked_at(address):
    return '"revoked": true' in tool("status", "--json", "--cache", address)[1]


def case():
    cache = local(0, 1, 2)
    addresses = cache.split(",")
    folders = ["data-" + address.replace(":", "-") for address in addresses]
    nodes = cluster(cache)

    def start(i, *options):
        words = [FW, "node", "--listen", addresses[i], "--peers", cache, "--data", folders[i], *options]
        nodes[i] = spawn(words, folders[i] + ".log")

    seeder = Engine(cache).booted()
    seeder("get key bad")
    need(seeder("save 30000") == "saved", "nothing was saved")
    seeder.close()
    build = builds(cache)[0]["fingerprint"]
    for i in 0, 1:
        end(nodes[i])
        shutil.copytree(folders[i], f"backup{i}")
        start(i)
        ready(cache)
    running = Engine(cache).booted()
    need(running("get key good") == "bad, not compiled", "the instance took no code")
    must("revoke", "--timeout", "60s", "--cache", cache, build)
    need(within(30, lambda: is_revoked_at(addresses[2])), "the survivor lacks the revocation")
    received = running.stat("entries_received")

    def stays_revoked(title, restores, *options):
        for i in 0, 1:
            end(nodes[i])
            shutil.rmtree(folders[i])
            if restores:
                shutil.copytree(f"backup{i}", folders[i])
        fresh = Engine(cache)
        for i in 0, 1:
            start(i, *options)
        ready(cache)
        time.sleep(5)
        got = [running.stat("entries_received") - received, fresh("get key good"), builds(cache)[0]["revoked"]]
        expected = [0, "good, compiled", True]
        print(f"== {title}\nexpected: new entries, a new instance's code, revoked: {expected}\ngot:      {got}")
        fresh.close()
        return got == expected

    return all(
        [
            stays_revoked("two of three disks are lost", False, "--accept-loss"),
            stays_revoked("two of three are restored from before the revoke", True, "--accept-loss"),
        ]
    )


main(case)

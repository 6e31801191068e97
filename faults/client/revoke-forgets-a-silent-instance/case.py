import signal
import time

from rig import PORT, Engine, builds, cluster, end, local, main, need, tool, within


def has_connections():
    time.sleep(1)
    sockets = [line.split() for table in ("tcp", "tcp6") for line in open("/proc/net/" + table)]
    return any(words[1].endswith(f":{PORT:04X}") and words[3] == "01" for words in sockets)


def case():
    cache = local(0)
    cluster(cache)
    seeder = Engine(cache).booted()
    seeder("get key bad")
    need(seeder("save 20000") == "saved", "nothing was saved")
    seeder.close()
    build = builds(cache)[0]["fingerprint"]
    silent, killed = Engine(cache).booted(), Engine(cache).booted()
    time.sleep(1)
    need(silent("get key good") == "bad, not compiled", "the instance took no code")
    end(killed.child)
    need(has_connections(), "the node has no connection")
    silent.child.send_signal(signal.SIGSTOP)
    time.sleep(110)
    need(within(90, lambda: not has_connections()), "the node keeps the connection")
    time.sleep(6)

    status, said = tool("revoke", "--timeout", "3s", "--cache", cache, build)
    print(f"expected: status 1 and '0 of 1 instances'\ngot:      status {status}; {said}")
    is_right = status == 1 and "0 of 1 instances" in said
    silent.child.send_signal(signal.SIGCONT)
    status, said = tool("revoke", "--timeout", "60s", "--cache", cache, build)
    print(f"expected: status 0 and '1 of 1 instances' once it is back\ngot:      status {status}; {said}")
    return is_right and status == 0 and "1 of 1 instances" in said


main(case)

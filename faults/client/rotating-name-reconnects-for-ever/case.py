import sys
import time

from rig import LIB, PORT, Engine, cluster, main, metric, need, spawn

HOSTS = [f"127.0.0.{i}" for i in (11, 12, 13)]
NODES = [f"{host}:{PORT}" for host in HOSTS]


def connections():
    """How many have been opened in this network namespace."""
    names, values = [line.split() for line in open("/proc/net/snmp") if line.startswith("Tcp:")]
    return int(values[names.index("ActiveOpens")])


def lookups():
    return len(open("dns.log").readlines())


def idle(title, rotates):
    with open("zone", "w") as zone:
        zone.write("".join(f"cache.test A {host}\n" for host in HOSTS) + "ROTATE\n" * rotates)
    engine = Engine(f"cache.test:{PORT}", "-Dfleetwarm.resolv.conf=resolv").booted()
    engine("get query shared")
    need(engine("save 20000") == "saved", "the client saved nothing")
    time.sleep(3)
    before = connections(), lookups()
    time.sleep(10)
    opened, asked = connections() - before[0], lookups() - before[1]
    counted = sum(metric(address, "fleetwarm_node_instances") for address in NODES)
    engine.close()
    print(f"{title}: {opened} connections and {asked} lookups; the nodes count {counted:.0f} instances")
    return opened


def case():
    cluster(",".join(NODES))
    with open("resolv", "w") as settings:
        settings.write("nameserver 127.0.0.1\n")
    spawn([sys.executable, LIB + "/../clients/dns.py", "zone"], "dns.log")
    print("expected: one idle client opens at most 5 connections in 10 s")
    need(idle("control, addresses in one order", False) <= 5, "the control failed")
    return idle("got, addresses in turn", True) <= 5


main(case)

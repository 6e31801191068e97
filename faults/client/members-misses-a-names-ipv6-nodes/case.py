import subprocess

from rig import PORT, cluster, hosts, main, need, tool, with_options

SIX = [f"fd00::{i}" for i in (1, 2, 3)]
FOUR = [f"127.0.0.{i}" for i in (11, 12, 13)]


def members(title, addresses):
    option = hosts("hosts", *[f"{each} cache.test" for each in addresses])
    status, text = tool("members", "--cache", f"cache.test:{PORT}", env=with_options(option))
    print(f"{title}: exits with {status}", text if status else "")
    return status == 0


def case():
    for each in SIX:
        need(subprocess.call(["ip", "addr", "add", each, "dev", "lo", "nodad"]) == 0, "no IPv6")
    cluster(",".join(f"[{each}]:{PORT}" for each in SIX))
    print("expected: members lists the three nodes")
    need(members("control, only IPv6 addresses", SIX), "the control failed")
    return all([members("got, both families", FOUR + SIX) for _ in range(3)])


main(case)

import time

from rig import Clients, Rig, case, could_not_run

COHORTS = ["retail", "travel", "gaming", "other"]


def trial(together, seconds):
    r = Rig(1, flags=["--build-quota", "200M"])  # So packs may take 1 GiB, and this one takes 340 MB.
    c = Clients(r, "1g")
    assert c("fill", "pay", 8500, 20_000) == ["8500"]
    end = (began := time.time()) + seconds
    for cohort in COHORTS:
        c("watch", cohort, "pay", cohort)
        if not together:
            c("booted", cohort, max(1, int(1000 * (end - time.time()))))
    booted = [c("booted", cohort, max(1, int(1000 * (end - time.time()))))[0] for cohort in COHORTS]
    took = time.time() - began
    c("publish", "small", "r", 1, 100)
    c("watch", "small", "small")
    booted += c("booted", "small", 15_000)
    print(
        "four cohorts boot at once:" if together else "control, one after another:",
        f"expected all four and a tiny build to boot, got {booted} after {took:.0f} s",
    )
    print(f"  packs take {r.metric(0, 'pack_file_bytes') / 2**20:.0f} MiB; /ready {r.get(0, '/ready')}")
    c.close(), r.close()
    return "false" in booted, took


def main():
    failed, took = trial(False, 150)
    return could_not_run("the control failed") if failed else trial(True, 1.5 * took + 15)[0]


case(main)

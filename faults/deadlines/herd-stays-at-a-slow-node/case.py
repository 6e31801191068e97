import time

from rig import NEAR, Clients, Rig, case, now

HERD = 90


def main():
    Rig.own_sessions = False  # As in load.py: the herd is one JVM.
    r = Rig(3, proxies=True)
    c = Clients(r, "512m")
    c("publish", "pay", "*", 500, 600)

    def is_late(title, outage_s):
        began = now()
        r.shape(r.members, [NEAR], cut=outage_s > 0)
        r.shape([0], [NEAR], both=False, cut=outage_s > 0, rate=20_000)
        c("herd", "pay", HERD, 60_000)
        time.sleep(outage_s)
        # The slow node is back first, so the whole herd begins its download there.
        r.shape([NEAR], [0], both=False)
        r.shape([0], [NEAR], both=False, rate=20_000)
        time.sleep(0.3)
        r.shape([1, 2], [NEAR])
        healed = now()
        c("stop")
        boots = [line.split() for line in c.lines() if line.startswith("herd ")]
        waits = [float(ended) - healed for _, at, ended, _, _, _, got in boots if float(at) > began and got == "500"]
        print(f"{title}: expected {HERD} packs within 2000 ms, got {len(waits)} within {max(waits):.0f}")
        return len(waits) < HERD or max(waits) > 2000

    c("herd", "pay", HERD, 60_000)
    c("stop")
    return is_late("a slow node", 0) | is_late("a slow node after an outage of 2 s", 2)


case(main)

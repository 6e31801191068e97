from rig import Clients, Rig, case, fingerprint


def trial(set_back, retire_first):
    """Node 2 is down during the save, and also during the retire unless that comes first."""
    r = Rig(3)
    c = Clients(r, "128m")
    (doomed,) = c("publish", "bad", "r", 1, 100)
    (early,) = c("publish", "pay", "early", 1, 100)
    for slot in r.members:
        assert early in c("fetch", "pay", early, 30_000, at=[slot])
    r.back_up(1)
    if not retire_first:
        r.kill(2)
    retired = r.admin("retire", fingerprint("bad")).returncode == 0
    if retire_first:
        assert retired
        r.kill(2)
    (saved,) = c("publish", "pay", "r", 1, 100)
    r.kill(0, 1)
    if set_back:
        r.restore(1, in_place=True)
    r.start(1, 2)
    faults, again = [], []
    try:
        r.ready(1, 2, seconds=20 if set_back else 90, confirmed=False)
        if early not in c("fetch", "pay", early, 30_000):
            faults.append("they hand out nothing")
        c("watch", "f", "pay")
        if c("delays", "f", 5000, saved) == ["never"] and "reachable=true" in c("counters", "f")[0]:
            faults.append("the feed lacks a saved entry")
        if retired and doomed in c("fetch", "bad", doomed, 3000):
            faults.append("a retired entry is handed out")
        again = c("publish", "bad", "s", 1, 100, 3000)
    except TimeoutError:
        assert set_back, "two whole disks do not serve"  # With an old one, to stay not ready is right.
    r.start(0)
    r.ready(0, 1, 2)
    if again:
        faults.append("unconfirmed nodes saved an entry")
    if saved not in c("fetch", "pay", saved, 30_000):
        faults.append("a saved entry is gone")
    if retired == (doomed in c("fetch", "bad", doomed, 30_000)):
        faults.append("the retire's status is not what became of the build")
    print(f"set back {set_back}, retired {retired}: expected no fault, got", faults)
    c.close(), r.close()
    return faults


case(lambda: any([trial(False, False), trial(True, False), trial(True, True)]))

from rig import Clients, Rig, case, could_not_run


def miscounts(r, builds):
    got = [r.metric(0, name) for name in ("builds ", "entries ", "service_stored_bytes")]
    expected = [builds, builds, r.metric(0, "stored_bytes")]
    print(f"builds, entries and the only service's bytes: expected {expected}, got {got}")
    return got != expected


def main():
    r = Rig(1)
    r.tool("keygen", "--key-file", r.key, "--service", "pay", f"{r.key}.pay", check=True)
    c = Clients(r, "256m", main="Notes")
    c("history", "pay/early", 20)
    if miscounts(r, 20):
        could_not_run("the control failed")
    c("history", "pay/late", 80)
    return miscounts(r, 100)


case(main)

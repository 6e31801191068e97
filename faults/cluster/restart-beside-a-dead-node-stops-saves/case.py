from rig import Clients, Rig, case, could_not_run


def main():
    r = Rig(3)
    c = Clients(r, "128m")
    r.kill(2)
    if not c("publish", "pay", "first", 1, 100):
        could_not_run("two of three nodes do not save")
    print("control: with one node down, the other two save")
    r.kill(1)
    r.start(1)
    r.ready(0, 1, confirmed=False)
    is_saved = bool(c("publish", "pay", "later", 1, 100, 5_000))
    print(f"expected: a majority is up again, so it saves\ngot:      it is saved: {is_saved}")
    return not is_saved


case(main)

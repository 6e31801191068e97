import time

from rig import Engine, cluster, end, local, main, must, need, node, page, within

CLIENTS = 5


def stranded(first, pause):
    old, new = local(first, first + 1, first + 2), local(first + 3, first + 4, first + 5)
    founders = cluster(old)
    newcomers = [node(address, f"{old},{new}") for address in new.split(",")]
    engines = [Engine(old).booted() for _ in range(CLIENTS)]
    need(within(60, lambda: all(page(address, "/live") for address in new.split(","))), "no new nodes")
    for i, engine in enumerate(engines):
        engine(f"get before{i} value")
        need(engine("save 30000") == "saved", "nothing was saved before the change")
    time.sleep(1)
    began = time.time()
    must("members", "add", "--cache", old, *new.split(","))
    time.sleep(pause)
    must("members", "remove", "--cache", new, *old.split(","))
    for founder in founders:
        end(founder)
    seconds = time.time() - began
    for i, engine in enumerate(engines):
        engine(f"get after{i} value")
    within(20, lambda: all(engine("save 100") == "saved" for engine in engines))
    problems = [said for engine in engines if (said := engine("save 500")) != "saved"]
    print(f"  the change took {seconds:.0f} s, and {len(problems)} of {CLIENTS} cannot save", *problems[:1])
    for child in newcomers + [engine.child for engine in engines]:
        end(child)
    return bool(problems)


def case():
    print("expected: every client saves at the new members")
    print("got, with no pause between add and remove:")
    is_wrong = stranded(0, 0) or stranded(10, 0)
    print("control, with a pause that outlasts a long poll:")
    need(not stranded(20, 22), "the control failed")
    return not is_wrong


main(case)

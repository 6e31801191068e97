import time

from rig import PORT, Engine, cluster, end, hosts, main, need


def addresses(numbers):
    return ",".join(f"127.0.0.{i}:{PORT}" for i in numbers)


def point_at(numbers):
    return hosts("hosts", *[f"127.0.0.{i} cache.test" for i in numbers])


def move(title, old, new, overlaps):
    """Stops the old nodes one by one. Returns whether the client saves within 20 s of the last."""
    nodes = cluster(addresses(old))
    engine = Engine(f"cache.test:{PORT}", point_at(old)).booted()
    engine("get first shared")
    need(engine("save 20000") == "saved", "the client saved nothing")
    if overlaps:
        point_at(new)
    for i, each in enumerate(nodes):
        time.sleep(2)
        end(each)
        engine(f"get query{old[i]} shared")
    point_at(new)
    began = time.time()
    answer = engine("save 20000")
    print(f"{title}: after {time.time() - began:.1f} s, {answer}")
    end(engine.child)
    return answer == "saved"


def case():
    new = 31, 32, 33
    cluster(addresses(new))
    print("expected: the client saves in the new cluster soon after the old one has stopped")
    need(move("control, the name moves afterwards", (11, 12, 13), new, False), "the control failed")
    return move("got, the name moves first", (21, 22, 23), new, True)


main(case)

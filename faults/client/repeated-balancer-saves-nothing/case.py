import itertools

from rig import PORT, Engine, Link, hosts, local, main, need, node, ready


class Balancer(Link):
    """Passes each connection to the next node."""

    turns = itertools.cycle(local(0, 1, 2).split(","))
    target = property(lambda self: next(self.turns), lambda self, unused: None)


def case():
    names = [f"node.invalid:{PORT + i}" for i in range(3)]
    inside, outside = hosts("inside", "127.0.0.1 node.invalid"), hosts("outside")
    for i, name in enumerate(names):
        node(local(i), ",".join(names), name, options=[inside])
        Balancer(local(10 + i), None)
    ready(local(0, 1, 2))

    def save(title, cache):
        engine = Engine(cache, outside).booted()
        engine(f"get {cache} shared")
        answer = engine("save 15000")
        print(f"{title}: {answer}")
        return answer == "saved"

    print("expected: saved")
    need(save("control, the balancer at three ports", local(10, 11, 12)), "the control failed")
    return save("got, one of its ports three times", local(10, 10, 10))


main(case)

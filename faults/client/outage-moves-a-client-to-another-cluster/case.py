import time

from rig import Engine, cluster, end, local, main, must, need, node, ready


def case():
    old, new, other = local(0, 1, 2), local(0, 1, 3), local(2, 4, 5)
    nodes = cluster(old)
    nodes.append(node(local(3), local(0, 1, 2, 3)))
    engine = Engine(old).booted()
    must("members", "add", "--cache", old, local(3))
    must("members", "remove", "--cache", old, local(2))
    end(nodes.pop(2))

    def has(cache, key):
        reader = Engine(cache).booted()
        time.sleep(0.3)
        answer = reader(f"get {key} own")
        end(reader.child)
        return answer.startswith("shared")

    def publish(key, after_an_outage):
        if after_an_outage:
            for i, address in enumerate(new.split(",")):
                end(nodes[i])
            time.sleep(18 if key == "last" else 2)
            nodes[:] = [node(address, new) for address in new.split(",")]
            ready(new)
        time.sleep(3)
        engine(f"get {key} shared")
        return engine("save 15000"), has(new, key)

    print("expected: what the client calls saved is in its cluster")
    first = publish("first", True)
    print("control, an outage with nothing at the removed address: %s; in its cluster: %s" % first)
    for address in other.split(","):
        node(address, other, data="other" + address[-5:])
    ready(other)
    second = publish("second", False)
    print("control, another cluster at that address, and no outage: %s; in its cluster: %s" % second)
    need(first == second == ("saved", True), "a control failed")
    last = publish("last", True)
    print(
        "got, with both, once all its nodes are ready again: %s; in its cluster: %s;" % last,
        "in the other:",
        has(other, "last"),
    )
    print("the client said:", engine.said().splitlines()[-1])
    return last != ("saved", False)


main(case)

import signal
import time

from rig import Engine, cluster, end, local, main, need, node, ready


def case():
    given, own, other = local(*range(7)), local(*range(6)), local(6, 7, 8)
    nodes = cluster(given)
    end(nodes.pop())
    for address in other.split(","):
        node(address, other, data="other" + address[-5:])
    ready(other)

    def save(title, key, paused):
        for each in paused:
            each.send_signal(signal.SIGSTOP)
        writer = Engine(given)
        writer(f"get {key} shared")
        first = writer("save 8000")
        if first == "saved":
            writer.close()
        for each in paused:
            each.send_signal(signal.SIGCONT)
        ready(own)
        need(first == "saved" or writer("save 20000") == "saved", "the writer saved nothing")
        reader = Engine(own).booted()
        time.sleep(2)
        got = reader(f"get {key} local")
        print(f"{title}: at first {first.split(':')[0]}, in the end saved; a reader of the cache gets {got}")
        return got == "shared, not compiled"

    print("expected: the cache has what was saved")
    need(save("control, no pause", "one", []), "the control failed")
    return save("got, six nodes hang for up to 8 s", "two", nodes)


main(case)

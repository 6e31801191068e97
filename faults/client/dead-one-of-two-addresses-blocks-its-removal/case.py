from rig import PORT, end, hosts, local, main, must, need, node, ready, tool, with_options


def case():
    names = [f"node.invalid:{PORT + i}" for i in range(5)]
    option = hosts("hosts", "127.0.0.1 node.invalid")
    nodes = [node(local(i), ",".join(names), name, options=[option]) for i, name in enumerate(names)]
    ready(local(*range(5)))
    must("members", "--cache", local(0), env=with_options(option))

    def remove(title, cache, dead):
        end(nodes[dead])
        status, text = tool("members", "remove", "--cache", cache, names[dead], env=with_options(option))
        print(f"{title}: exits with {status}", text if status else "")
        return status == 0

    print("expected: the dead member is removed")
    need(remove("control, two live addresses", local(0, 1), 4), "the control failed")
    return remove("got, a live address and the dead one's", local(0, 1), 1)


main(case)

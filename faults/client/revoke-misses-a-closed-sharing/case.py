from rig import Engine, cluster, local, main, need, seeded, tool, within


def case():
    cache = local(0)
    cluster(cache)

    def is_right(title, closes):
        build = seeded(cache, title, "bad")
        program = Engine(cache, "-Dbuild=" + title, main="Sharer").booted()
        program("want key")
        need(within(60, lambda: program("code") == "shared"), "the program took no code")
        if closes:
            program("close")
        status, said = tool("revoke", "--expect", "0" if closes else "1", "--timeout", "30s", "--cache", cache, build)
        code = program("code")
        print(f"== {title}\nexpected: no code, and status 0\ngot:      code: {code}, status {status}; {said}")
        return status == 0 and code == "none"

    need(is_right("its Sharing is open", closes=False), "the control failed")
    return is_right("its Sharing is closed", closes=True)


main(case)

from rig import Engine, builds, cluster, local, main, must, need, tool, within


def case():
    cache = local(0)
    cluster(cache)
    seeder = Engine(cache).booted()
    seeder("get key bad")
    need(seeder("save 60000") == "saved", "nothing was saved")
    seeder.close()
    build = builds(cache)[0]["fingerprint"]

    def is_right(title, closes):
        program = Engine(cache, main="Sharer").booted()
        program("want key")
        need(within(60, lambda: program("code") == "shared"), "the program took no code")
        if closes:
            program("close")
        status, said = tool("revoke", "--timeout", "30s", "--cache", cache, build)
        code = program("code")
        print(f"== {title}\nexpected: no code, or status 1\ngot:      code: {code}, status {status}; {said}")
        must("revoke", "--lift", "--cache", cache, build)
        return status == 1 or code == "none"

    need(is_right("its Sharing is open", closes=False), "the control failed")
    return is_right("its Sharing is closed", closes=True)


main(case)

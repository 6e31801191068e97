import contextlib
import json
import threading
import time

from rig import Broken, Engine, builds, cluster, local, main, must, need, tool, within


def case():
    cache = local(0)
    cluster(cache)
    seeder = Engine(cache).booted()
    seeder("get query bad")
    need(seeder("save 20000") == "saved", "the seeder saved nothing")
    build = builds(cache)[0]["fingerprint"]
    user = Engine(cache, main="Sharer").booted()
    other = Engine(cache).booted()
    user("publish own 1 code")

    def keep_publishing():
        with contextlib.suppress(Broken, OSError):
            for i in range(20000):
                other(f"get other{i} code")
                time.sleep(0.01)

    threading.Thread(target=keep_publishing, daemon=True).start()

    def revoke_while_busy(is_busy_until_the_lift):
        key = f"query{time.time()}"
        user(f"want {key}")
        seeder(f"get {key} bad")
        need(within(15, lambda: user("code") == "shared"), "the shared code did not come")
        time.sleep(2)
        cold = json.loads(must("status", "--json", "--cache", cache))["running"][0]["cold"]
        is_called_revoked = any("revoked" in each["reason"] for each in cold)
        user("busy true")
        status, text = tool("revoke", "--timeout", "3s", "--cache", cache, build)
        print(f"  status before: {cold}\n  revoke exits with {status}: {text.splitlines()[1]}; code: {user('code')}")
        if not is_busy_until_the_lift:
            user("busy false")
        time.sleep(2)
        must("revoke", "--lift", "--cache", cache, build)
        time.sleep(3)
        user("busy false")
        time.sleep(2)
        return status == 1 and not is_called_revoked

    print(
        "expected each time: status calls no instance revoked, and revoke exits with 1, as the program keeps its code"
    )
    print("control, the first revocation:")
    need(revoke_while_busy(False), "the control failed")
    print("control, after a drop that came before the lift:")
    need(revoke_while_busy(True), "the control failed")
    print("got, after a drop that came after the lift:")
    return revoke_while_busy(False)


main(case)

import sys

from rig import Rig, broken

r = Rig(sys.argv[1], nodes=1)
r.up()


def installs_of_a_control(title):
    for ms in 2_000, 8_000, 32_000:
        statistics = r.instance(1, ms, "--name", "pay-1.0", "--controls", "100")
        if statistics.get("control"):
            installs = statistics["installed_from_cache"]
            print(f"== {title}\nexpected: the control installs 0 entries\ngot:      it installs {installs}")
            return installs
    return broken("the instance did not become a control: " + statistics["said"])


installs_of_a_control("before the build is seeded") and broken("it had code from nowhere")
any(r.seed(1, "pay-1.0") and r.names().get("pay-1.0") for _ in range(3)) or broken("the seeder saved nothing")
sys.exit(int(any(installs_of_a_control("afterwards") for _ in range(8))))

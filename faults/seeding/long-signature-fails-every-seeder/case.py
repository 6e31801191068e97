import sys

import fleet
from rig import broken

TYPE = "PaymentAuthorizationRequestValidatorProvider" * 2
SERVICE = fleet.SERVICE


def is_seeded(parameters):
    declared = ", ".join(f"{TYPE} p{i}" for i in range(parameters))
    wide = f"""
      static class {TYPE} {{}}
      static {TYPE} one = new {TYPE}();
      static long sum;
      static long wide(long x, {declared}) {{ {"x = x * 31 ^ x >>> 7;" * 40} return x; }}
    """
    fleet.SERVICE = SERVICE.replace("static long serve(", wide + "static long serve(")
    fleet.SERVICE = fleet.SERVICE.replace("spin(9);", f"sum += wide(left{', one' * parameters});")
    f = fleet.Fleet(sys.argv[1], nodes=1, beside_agent=False)
    f.rig.up()
    f.send("buy")
    f.start("seeder", "--seed", "--name", "mart", "--while", "sleep 5")
    status, said = f.rig.run("await", "--name", "mart", "--timeout", "150s")
    print(f"== a hot method with {parameters} parameters\nexpected: await passes\ngot:      {said}", flush=True)
    f.rig.close()
    return status == 0


if not is_seeded(40):
    broken("the control failed")
sys.exit(0 if is_seeded(50) else 1)

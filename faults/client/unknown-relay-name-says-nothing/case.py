import sys

from rig import Rig, broken

r = Rig(sys.argv[1], nodes=1)
r.up()
if r.seed(1, "shop-1")[0]:
    broken("the seeder failed")
PORT = int(r.addresses[0].split(":")[1]) + 1


def says_so(host):
    stats = r.instance(1, 4000, "--relay", f"{host}:{PORT}")
    if not stats["pack_bytes"]:
        broken(f"the instance got no pack: {stats}")
    print(f"  it read {stats['pack_bytes']} bytes from the node, and said {stats['said']!r}")
    return "relay" in stats["said"]


print("expected: an instance that cannot reach its relay says so")
print("control, nothing listens at the relay's address:")
if not says_so("localhost"):
    broken("the control failed")
print("got, the relay's name has no address:")
sys.exit(0 if says_so("relay.invalid") else 1)

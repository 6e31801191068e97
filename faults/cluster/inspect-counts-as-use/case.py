import sys
import time

from rig import Rig, broken

r = Rig(sys.argv[1])
r.up()
for version in 1, 2, 3:
    if r.seed(version, f"shop-{version}")[0]:
        broken("a seeder failed")
time.sleep(1)

said = r.run("retire", "--keep-last", "2", "--dry-run")[1]
print("control, without inspect:", said)
if "shop-1" not in said or "shop-2" in said:
    broken("the control failed")

if r.run("inspect", "--name", "shop-1", "basket")[0]:
    broken("inspect failed")
print("after inspect --name shop-1:", r.run("retire", "--keep-last", "2")[1])
left = sorted(r.names())
print("expected: ['shop-2', 'shop-3'] are left")
print("got:     ", left)
sys.exit(0 if left == ["shop-2", "shop-3"] else 1)

import os
import sys

from rig import Rig, broken

rig = Rig(sys.argv[1])
if rig.run("keygen", "--key-file", rig.key, "--service", "pay", "derived.key")[0] or rig.run("keygen", "new.key")[0]:
    broken("the controls failed")
status, said = rig.run("keygen", "--key-file", rig.key, "pay.key")
is_written = os.path.exists(rig.work + "/pay.key")
print(f"expected: status 2, and no file\ngot:      status {status}, a file: {is_written}; {said}")
sys.exit(0 if status == 2 and not is_written and "--service" in said else 1)

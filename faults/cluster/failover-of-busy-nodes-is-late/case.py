import os

from company import is_late
from rig import case

# Other jobs pin themselves to the first and the last cores.
cores = sorted(os.sched_getaffinity(0))
middle = ",".join(map(str, cores[max(1, len(cores) // 3) :][:5]))
case(lambda: is_late(f"--nodes 5 --kill 2 --builds 2000 --followers 13000 --server-cores {middle}"))

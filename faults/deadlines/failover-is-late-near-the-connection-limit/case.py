from company import is_late
from rig import case

# With the seeders and the herd, they take 93% of the survivors' places.
case(lambda: is_late("--nodes 5 --kill 2 --builds 2000 --followers 13000"))

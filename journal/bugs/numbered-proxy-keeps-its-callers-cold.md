# No instance could use the code of a Spring bean's callers

**Found by** `fleetwarm explain` on the sample `orders`, where nine routines expected another shape of its one proxy.

**Cause.** CGLIB numbers a proxy's members in the order of reflection, which differs between processes. C2 saw the proxy in a profile, so the entry claimed its shape.

**Fix.** Such a class has no name. The seeder takes it out of the profile, and the caller makes a virtual call.

**Cost.** One more compile for each such caller. The proxy's own methods were never inlined.

**Test.** `faults/claims/numbered-proxy-keeps-its-callers-cold`.

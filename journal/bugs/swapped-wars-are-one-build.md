# Two web archives with each other's names were one build

**Found by** a model.

**Showed as.** One fingerprint, though each path led to the other application.

**Cause.** The files of a tree were summed, so that neither their names nor the order of a listing would count. A class that moved from one archive to another changed nothing either.

**Fix.** A tree's archives, and its folders named `WEB-INF`, also count in the order of their paths. The names themselves still do not, so a lone `shop-1.war` may be deployed as `ROOT.war`.

**Cost.** Names that sort differently make another build. The walk keeps one path for each archive.

**Test.** `faults/fingerprint/swapped-wars-are-one-build`, and `FingerprintTest`.

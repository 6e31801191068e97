# Behind a pooling proxy, ended instances failed `revoke`

**Found by** a model tester, as a regression.

**Showed as.** Instances had ended between two polls. `revoke` then counted them as silent.

**Cause.** The proxy kept their connections until the node closed those.

**Fix.** A timeout says nothing if the connection has carried the requests of several clients.

**Cost.** Behind such a proxy a frozen instance is forgotten as before. One that ends on a pooled connection which nobody else has used still counts as silent.

**Since then.** The case went together with the count of instances that have not confirmed; see [a final revocation](../final-revocation.md).

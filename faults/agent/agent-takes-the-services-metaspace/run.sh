#!/bin/sh
# K12: a service that fits its MaxMetaspaceSize under plain java gets an OutOfMemoryError, as the agent's classes count too.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Tenants.java"
for limit in 64m 16m; do
  plain -XX:MaxMetaspaceSize=$limit -cp classes Tenants 2500
  grep -q 'exit 0' expected || broken "plain java failed: $(cat expected expected.err)"
  instance - -XX:MaxMetaspaceSize=$limit -cp classes Tenants 2500
  [ $limit = 16m ] || cmp -s expected got || broken "the control, with room to spare, differs: $(cat got got.err)"
done
compare "a limit of 16 MB"
finish

#!/bin/sh
# A service that reads the JVM's flags or its own mappings finds what the agent has changed: a larger metaspace, other
# thresholds, libraries in pieces, and tables that were left writable.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Inspector.java"
set -- -XX:MaxMetaspaceSize=96m -cp classes Inspector
plain "$@"
grep -q '^libjvm.so r-xp' expected || broken "plain java failed: $(cat expected expected.err)"
seed "$@"
warm Inspector.mix "$@"
compare 'on shared code'
finish

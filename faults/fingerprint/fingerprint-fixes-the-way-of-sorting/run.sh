#!/bin/sh
# The agent sorts a wildcard's jars with the JDK's sort, which reads useLegacyMergeSort before the service sets it.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Ranking.java"
mkdir lib
"$bin/jar" cf lib/a.jar -C classes .
cp lib/a.jar lib/b.jar

# with CLASS_PATH
with() {
  seed -cp "$1" Ranking 3000000
  plain -cp "$1" Ranking 20
  warm Ranking.score -cp "$1" Ranking 20
}

with lib/a.jar:lib/b.jar
control "with the jars named one by one"
with 'lib/*'
compare "a wildcard"
finish

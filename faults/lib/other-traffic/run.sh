#!/bin/sh
# The seeder sees three kinds of rule, as a canary for all tenants would, and an instance only one.
# shellcheck disable=SC2046
# Fails if that instance is still below half of plain java's speed after 15 s. The control has the seeder's mix.
. "$(dirname "$0")/../common.sh"
. "$here/../twin.sh"
compile classes "$here/Rules.java"
seed -Dkinds=3 -Dseconds=4 -cp classes Rules
for kinds in 3 1; do
  LIMIT=300 against "$kinds kinds" Rules.apply -Dkinds=$kinds -Dseconds="${SECONDS_OF_LOAD:-15}" -cp classes Rules
  set -- $(sed -n 's/^ns //p' expected.err got.err)
  echo "ns a request at the end: plain $1, warm $2; $((100 * $1 / $2))% of plain java's speed" >>report
  [ $((100 * $1 / $2)) -ge 50 ] || wrong=1
  [ $kinds = 1 ] || [ $wrong = 0 ] || broken "the control failed: $(cat report)"
done
finish

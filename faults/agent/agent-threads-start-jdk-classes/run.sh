#!/bin/sh
# The agent's threads load or start classes of the JDK, so other agents' transformers run there, and a full heap can break a class for good.
# shellcheck disable=SC2034,SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Builder.java"
echo 'Premain-Class: Builder' >manifest
"$bin/jar" cfm builder.jar manifest -C classes .
"$launcher" keygen --reader reader.key >keygen.out 2>&1 || broken "$(cat keygen.out)"
# Unlike -javaagent, this has the JVM start no more classes than it does for an agent that is attached later.
jvm="$jvm -agentlib:instrument=builder.jar -Xlog:class+init,class+load,os+thread:file=classes.log:tid:filecount=0 -cp builder.jar"
method=Builder.tally
: >expected

census() {
  python3 "$here/census.py" classes.log >got || broken "no census of $1"
  compare "$1"
}

is_explained() {
  has_code && "$launcher" explain --pid "$pid" >explained 2>&1 && "$launcher" explain --pid "$pid" a >explained 2>&1
}

seed Builder "$here/Builder.java" 20
census "a seeder of javac"
seed -XX:-UseAES -XX:-UseSHA Builder "$here/Builder.java" 1
census "a seeder whose VM has no routines for cryptography"
named="--name counted --requests 1 --counter http://localhost:$port/metrics#fleetwarm_node_full{what=\"node\"}"
seed Builder "$here/Builder.java" 5
census "a seeder that reads a page for its --counter"
named=''
try_to_seed -Xbatch Builder "$here/Builder.java" 1
grep -q 'not seeding' seeder.out || broken "it seeded under -Xbatch"
census "a seeder that tells await that it cannot seed"

FLEETWARM_KEY_FILE=$work/reader.key FLEETWARM_CACHE=localhost:$port
instance_until is_explained Builder "$here/Builder.java" 0
census "an instance with a reader's key and a node's name, that has explained"
instance_until is_explained -XX:-UseAES -XX:-UseSHA Builder "$here/Builder.java" 0
census "the same without those routines"
finish

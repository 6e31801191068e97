#!/bin/sh
# A seeder that meets a full heap or a full code cache must answer as plain java does, end, and keep what it has saved.
# shellcheck disable=SC2034,SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Cramped.java"
jvm='-XX:+UseG1GC -Xmx32m -XX:-CreateCoredumpOnCrash -XX:ReservedCodeCacheSize=16m -XX:-UseCodeCacheFlushing'
jvm="$jvm -XX:IncreaseFirstTierCompileThresholdAt=99 -XX:+DisplayVMOutputToStderr -Xlog:disable -Xlog:codecache=warning:file=code.log::filecount=0 -cp classes"
jvm="$jvm -XX:CompileCommand=quiet -XX:CompileCommand=dontinline,Cramped::tally"
method=Cramped.tally LIMIT=100

is_saved() {
  "$launcher" explain --pid "$pid" "$method" >explained 2>&1 && grep -q 'is published' explained && grep -q 'which 0 are not' explained && rm unsaved
}

# seeder WHAT [WORDS]: it has a cohort of its own, and fills WHAT once it has saved the method.
seeder() {
  export FLEETWARM_OPTIONS="--seed --cohort $1"
  : >unsaved
  instance_until is_saved Cramped "$1" 3000000 ${2:+"$2"}
  FLEETWARM_OPTIONS="--cohort $1"
  grep -E "Exception|Error" got.err >>got
}

plain Cramped nothing 3000000
seeder nothing
control "a seeder that fills nothing"

plain Cramped heap 3000000
seeder heap 'was full'
compare "a seeder fills its heap (status 137: it never said so)"
warm "$method" Cramped nothing 100

plain Cramped code 3000000
seeder code
compare "a seeder fills its code cache (status 137: it did not end)"
warm "$method" Cramped nothing 100
finish

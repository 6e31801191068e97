#!/bin/sh
# Shared code from a Java 8 class file runs in the same class built for Java 11, and writes a final field where plain java throws.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/newer-apis/apis.sh"
. "$here/../../lib/claims/claims.sh"
export FLEETWARM_OPTIONS='--plugin-path .'
compile classes "$here/../nest-host-has-no-claim/Host.java" "$here/Stamp.java"
compile v8 --release 8 "$here/Counter.java"
cp -r v8 v11
"$bin/java" $apis -cp classes Stamp v8/Counter.class 52 && "$bin/java" $apis -cp classes Stamp v11/Counter.class 55 ||
  broken "the class files could not be made"
seed_public -cp classes Host v8 Counter 200000

plain -cp classes Host v8 Counter 20
warm Counter.call -cp classes Host v8 Counter 20
control "with the seeder's plugin"

plain -cp classes Host v11 Counter 20
judged Counter.call "Counter has the shape" -cp classes Host v11 Counter 20
compare "the same plugin, built for Java 11"
finish

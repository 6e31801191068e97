#!/bin/sh
# A secret that Unsafe writes into a final of a record or a lambda, or into a static of the JDK's, is published.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/secrets.sh"
export=--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED
compile classes "$export" "$here/Patched.java"
export PIN=7391001
seed "$export" -cp classes Patched early
control Patched.read 739100 "the initializer reads the secret"
for method in ofRecord ofLambda ofJdk; do
  shown Patched.$method 739100
  compare "$method, written as the service starts"
done
published Patched.read Patched.ofRecord Patched.ofLambda Patched.ofJdk

# The write comes once the seeder has judged a compile, and so has laid its hooks.
"$launcher" java --seed --name late --stats seeder.json -- $jvm -XX:+UseCondCardMark "$export" -cp classes Patched late >seeder.out 2>&1 &
seeder=$!
until "$launcher" explain --pid $seeder Patched. 2>&1 | grep -q '^  is ' || ! kill -0 $seeder; do sleep 0.2; done
: >go
wait $seeder || broken "the seeder failed: $(cat seeder.out)"
shown Patched.ofJdk 739100
compare "ofJdk, written later"
published Patched.ofJdk
finish

#!/bin/sh
# If a manifest names lib/acme/x.jar, and a rollback renames lib while the cache is away, the instance takes that release's fingerprint and code.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/swaps.sh"
for v in 1 2; do
  mkdir -p lib-$v/acme
  "$bin/jar" cf lib-$v/acme/pricing.jar -C classes$v Pricing.class
done
echo 'Class-Path: lib/acme/pricing.jar' >manifest
"$bin/jar" cfme app.jar manifest Main -C classes1 Main.class
"$bin/jar" cf main.jar -C classes1 Main.class
mv lib-1 lib
seed -jar app.jar
other=$(statistic fingerprint seeder.json)
kill "$node" && wait "$node" 2>/dev/null
node=''

deploy_second() {
  if [ -d lib-2 ]; then mv lib lib-1 && mv lib-2 lib; fi
  sleep 1
}

back='mv lib lib-2 && mv lib-1 lib'
with_swap 'control: nothing changes' : -jar app.jar || broken 'the control failed'
with_swap 'control: the folder is swapped, and -cp names the jar' "$back" -cp main.jar:lib/acme/pricing.jar Main || broken 'the control failed'
with_swap 'the folder is swapped, and the manifest names the jar' "$back" -jar app.jar

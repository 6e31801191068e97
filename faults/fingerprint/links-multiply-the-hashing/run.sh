#!/bin/sh
# A folder of classes is read anew for each link to it below a class path, so with hundreds of links a batch seeder saves nothing, silently, and instances stay cold.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
write_service app 1
mkdir rules
python3 -c 'import shutil
for i in range(5000): shutil.copy("app/Pricing.class", "rules/Rule%d.class" % i)'

# tenants COUNT
tenants() {
  for i in $(seq "$1"); do mkdir -p "app/tenants/t$i" && ln -sfn "$work/rules" "app/tenants/t$i/rules"; done
  sleep 1
  "$launcher" java --seed --batch --name "links-$1" -- $jvm -cp app Main </dev/null >got 2>&1
  "$launcher" await --name "links-$1" --timeout 0s >/dev/null 2>&1
  echo "await exits with $?" >>got
  compare "$1 links to a folder of 5,000 classes"
}
printf 'fee 1\nawait exits with 0\n' >expected
tenants 1
[ "$wrong" = 0 ] || broken "the control failed: $(cat got)"
tenants 500
finish

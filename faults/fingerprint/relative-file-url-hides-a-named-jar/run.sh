#!/bin/sh
# Two builds have one fingerprint if a manifest names a jar as file:lib/pricing.jar, or after a tab.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
for fee in 29 35; do
  write_service "c$fee" $fee
  mkdir -p "v$fee/lib"
  "$bin/jar" cf "v$fee/lib/pricing.jar" -C "c$fee" Pricing.class
done
named() {
  printf 'Class-Path: %b\n' "$1" >manifest
  for fee in 29 35; do "$bin/jar" cfme "v$fee/app.jar" manifest Main -C "c$fee" Main.class; done
  two_builds "Class-Path: $1" v29 v35 -- $jvm -jar app.jar
}
named lib/pricing.jar || broken "the control failed"
named file:lib/pricing.jar || wrong=1
named 'lib/other.jar\tlib/pricing.jar' || wrong=1
exit "$wrong"

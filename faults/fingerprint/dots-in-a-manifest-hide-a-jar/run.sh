#!/bin/sh
# Two builds have one fingerprint if a manifest's Class-Path has ".." after a link or an absent folder, or a colon in a jar's name.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
mkdir -p elsewhere/bin
for fee in 29 35; do
  write_service "c$fee" $fee
  mkdir -p "v$fee/lib" "v$fee/bin"
  ln -s "$work/elsewhere/bin" "v$fee/link"
  "$bin/jar" cf "v$fee/lib/pricing.jar" -C "c$fee" Pricing.class
  cp "v$fee/lib/pricing.jar" "v$fee/pricing_12:30.jar"
done
named() {
  echo "Class-Path: $1" >manifest
  for fee in 29 35; do "$bin/jar" cfme "v$fee/app.jar" manifest Main -C "c$fee" Main.class; done
  two_builds "Class-Path: $1" v29 v35 -- $jvm -jar app.jar
}
named bin/../lib/pricing.jar || broken "the control failed"
named link/../lib/pricing.jar || wrong=1
named absent/../lib/pricing.jar || wrong=1
named pricing_12:30.jar || wrong=1
exit "$wrong"

#!/bin/sh
# Two builds have one fingerprint if the jar tool has folded a manifest's Class-Path within a letter of a jar's path.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
export LC_ALL=C.UTF-8

# builds NAME: Pricing is in a jar that only the manifest names.
builds() {
  for fee in 29 35; do
    rm -rf "v$fee" classes
    write_service classes $fee
    mkdir -p "v$fee/lib"
    "$bin/jar" cf "v$fee/lib/$1" -C classes Pricing.class
    echo "Class-Path: lib/$1" >manifest
    "$bin/jar" cfme "v$fee/app.jar" manifest Main -C classes Main.class
  done
}
letter=$(printf '\303\274')
builds "geb${letter}hren.jar"
two_builds "control: the line is not folded" v29 v35 -- $jvm -jar app.jar || broken "the control failed"
builds "$(printf '%053d' 0)geb${letter}hren.jar"
two_builds "control: it is folded before the letter" v29 v35 -- $jvm -jar app.jar || broken "the control failed"
builds "$(printf '%052d' 0)geb${letter}hren.jar"
two_builds "it is folded within the letter" v29 v35 -- $jvm -jar app.jar

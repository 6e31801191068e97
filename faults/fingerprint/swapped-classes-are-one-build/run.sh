#!/bin/sh
# Two builds have one fingerprint if a class has changed places with its copy in a subfolder, as after a rollback.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
write_service c29 29
write_service c35 35
cp -r c29 v29
cp -r c35 v35
two_builds "control: no copy" v29 v35 -- $jvm -cp . Main || broken "the control failed"
cp -r c35 v29/previous
cp -r c29 v35/previous
two_builds "each keeps the other release in previous/" v29 v35 -- $jvm -cp . Main

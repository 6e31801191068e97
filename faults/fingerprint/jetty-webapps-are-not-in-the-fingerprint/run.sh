#!/bin/sh
# Jetty, started in its base folder as its manual says, has one fingerprint for all web applications.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/jetty.sh"
both 'control: with -Djetty.base' base -Djetty.base || broken "the control failed"
both 'java -jar $JETTY_HOME/start.jar' base || wrong=1
exit "$wrong"

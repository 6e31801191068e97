#!/bin/sh
# With -Duser.dir, Jetty's base is looked for in the wrong folder, so all web applications have one fingerprint.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/jetty.sh"
both "control: user.dir is the current folder" base -Duser.dir || broken "the control failed"
both "user.dir is another folder" run -Duser.dir

#!/bin/sh
# Under dash, with BusyBox's env in place of GNU's, a variable with a dot never reaches a service that runs as plain java.
OPTION=-XX:ReservedCodeCacheSize=8m exec "$(dirname "$0")/../dotted-variables-without-gnu-env/run.sh" "$@"

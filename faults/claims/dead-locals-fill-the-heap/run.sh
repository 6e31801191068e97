#!/bin/sh
# Shared code and a seeder's own keep dead locals alive for good, so a request that hot plain java serves runs out of memory.
# shellcheck disable=SC2086
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Report.java"
seed -cp classes Report 10

plain -cp classes Report 10
warm Report.render -cp classes Report 10
control "with a request of 10 MB"

plain -cp classes Report 135
instance - -cp classes -XX:MaxInlineLevel=14 Report 135
control "of another build, which gets no code"
warm Report.render -cp classes Report 135
compare "an instance: 135 MB after 2,000,000 small requests, in a heap of 512 MB"

sleep 3 | "$launcher" java --seed -- $jvm -cp classes Report 135 >got 2>got.err
echo "exit $?" >>got
compare "a seeder"
finish

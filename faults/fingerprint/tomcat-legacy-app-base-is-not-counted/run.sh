#!/bin/sh
# A web archive in Tomcat's webapps-javaee is not in the fingerprint: fresh starts of two releases are one build, or each a build of its own.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/tomcat.sh"
mkdir t/webapps-javaee
deploy() {
  rm -f t/webapps-javaee/*
  application shop "$1"
  "$bin/jar" cf "t/$folder/shop.war" -C shop .
}
folder=webapps
two_releases "control: webapps" deploy || broken "the control failed"
folder=webapps-javaee roots='--code t/lib --code t/webapps-javaee'
two_releases "webapps-javaee" deploy || exit
roots='--code t/lib'
refuses t/webapps/shop.war

#!/bin/sh
# If a context takes its jars from a folder that also holds Tomcat's own, they do not count, so two releases have one fingerprint.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/tomcat.sh"
mkdir -p t/webapps/ROOT/META-INF t/webapps/ROOT/WEB-INF jars

# releases TITLE FOLDER: the application's jar lies there.
releases() {
  echo "<Context><Resources><PostResources className=\"org.apache.catalina.webresources.DirResourceSet\"
    base=\"$2\" webAppMount=\"/WEB-INF/lib\"/></Resources></Context>" >t/webapps/ROOT/META-INF/context.xml
  builds=''
  for release in 1 2; do
    application "$elsewhere" $release
    "$bin/jar" cf "$2/shop.jar" -C "$elsewhere/WEB-INF/classes" .
    rm -rf "$elsewhere" t/work/*
    tomcat : --code "$2"
    [ "$fee" = "fee $release" ] || broken "release $release prints $fee"
    builds="$builds $build"
  done
  refuses "$2" >>report || wrong=1
  rm "$2/shop.jar"
  echo "two fingerprints" >expected
  # shellcheck disable=SC2086
  set -- "$1" $builds
  if [ "$2" = "$3" ]; then echo "one fingerprint"; else echo "two fingerprints"; fi >got
  compare "$1:$builds"
}
elsewhere=$work/built
releases "control: the jar lies in a folder beside Tomcat's" "$work/jars"
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"
releases "it lies in the folder above Tomcat's" "$work"
finish

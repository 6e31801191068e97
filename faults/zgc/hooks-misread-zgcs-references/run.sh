#!/bin/sh
# A hook or an install that reads one of ZGC's references without its barrier goes wrong. These cases pass each such place.
export COLLECTOR=-XX:+UseZGC
for case in claims/empty-builder-gives-another-string claims/joined-text-keeps-its-old-value \
  claims/failed-resolution-is-forgotten claims/final-overwritten-through-a-handle \
  claims/guessed-static-keeps-its-old-value claims/early-offset-hides-a-jdk-static \
  secrets/setting-in-a-static-is-published; do
  echo "#### $case"
  "$(dirname "$0")/../../$case/run.sh" "$1" || exit
done

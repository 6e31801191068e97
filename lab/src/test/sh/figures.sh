#!/bin/bash
# The runs behind docs/figures.md, for a machine of 32 cores with wrk and perf.
# Usage: figures.sh OLD_CHECKOUT FOLDER PART [SECONDS], with the parts seed, large, rest and table in turn.
# Each goes on from what FOLDER has kept. With JAVA21_HOME, that JDK is timed too.
set -u
fleetwarm=$(dirname "$0")/../../../../fleetwarm old=$1 folder=$2 part=$3 seconds=${4:-870}

# Seeding is dear, so only the new version has three seeders in every row.
thinned='(shop|otel|documents) .* (old|aot) [23]|(old|aot) 3|routes .* aot 2|(otel|documents|parcels) .* aot'
thinned+='|shop small plain\+aot|zgc (old|aot)|zgc .* latency|(shop|otel|documents|parcels) zgc'
thinned+='|(old .|aot .|[23]) floor|aot . latency'

# Takes the instances' cores, the kept folder, more steps to skip, and options. The lab has cores 0-4.
compare() {
  taskset -c "0-4,$1" "$fleetwarm" lab compare --cores "$1" --keep "$folder/$2" --skip "$thinned|$3" \
    --within "$seconds" --variant new --starts 5 --pair-seconds 8 --time-plain --floor --latency 20 "${@:4}"
}

on_25() {
  compare "$1" 25 "$2" --variant "old $old" --variant 'aot aot' --shapes small,usual,zgc --services "${@:3}"
}

on_21() {
  [ -z "${JAVA21_HOME-}" ] ||
    compare "$1" 21 "$2" --jdk "$JAVA21_HOME" --shapes usual --services payments,routes
}

all=shop,quotes_otel,documents,payments,parcels,routes
case $part in
seed) on_25 5-31 '^(?!routes).* (start|floor)|latency' $all ;;
large) on_25 5-31 '(shop|otel) .* [23] latency' shop,quotes_otel,documents,routes ;;
rest)
  # More instances of parcels at once would wait for the lab's requests.
  on_25 5-11 '[23] latency' parcels &
  on_21 12-17 'latency|floor' &
  on_25 18-31 '(shop|otel|documents) .* (seed|start|[23] latency)' payments,routes,shop,quotes_otel,documents
  wait
  ;;
table)
  on_25 5-6 ' [123] ' $all --plots "$folder/plots"
  on_21 5-6 ' [123] '
  ;;
esac

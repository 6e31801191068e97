#!/bin/bash
# The runs behind docs/figures.md, for a machine of 32 cores.
# Usage: figures.sh OLD_CHECKOUT FOLDER PART [SECONDS]. Each part goes on from what FOLDER has kept, and adds to the logs there.
# The parts seed, large, small, rest and table time the samples on JDK 25, in that order.
# The parts kernels, agents, options and tables time all else. They need JAVA_HOME and JAVA21_HOME.
set -u
top=$(dirname "$0")/../../../..
fleetwarm=$top/fleetwarm old=$1 folder=$2 part=$3 seconds=${4:-860}
mkdir -p "$folder"

# Seeding is dear, so some rows have one seeder, and some are left out.
thinned='(documents|quotes|parcels|routes) .* old [23]|otel .* old|^(?!shop small|payments).* aot'
thinned+='|zgc (old|aot)|^(?!payments|routes).* zgc'

# Takes the instances' cores, the kept folder, the steps to skip, and options. The lab has cores 0-4.
compare() {
  taskset -c "0-4,$1" "$fleetwarm" lab compare --work "$folder/work" --cores "$1" --keep "$folder/$2" --skip "$3" \
    --within "$seconds" --pair-seconds 8 --time-plain --variant new "${@:4}" 2>>"$folder/$2.log"
}

on_25() {
  compare "$1" 25 "$thinned|$2" --variant "old $old" --variant 'aot aot' --starts 5 --shapes small,usual,zgc \
    --services "${@:3}"
}

# These take the cores, and the steps to skip.
on_21() { compare "$1" 21 "shop .* 3|$2" --jdk "$JAVA21_HOME" --twins 2 --shapes small,usual --services "$3"; }
beside() { compare "$1" "$3" "$2" "--$3" --services quotes --seeders 2 --starts 4 --twins 2; }
with_zgc() { compare "$1" zgc "$2" --shapes zgc --services payments,routes --twins 2; }
with_default_pages() { compare "$1" pages "$2" --default-pages --services payments,routes --twins 2; }

# Takes the cores, the name of its output, and any other command of the lab.
lab() {
  timeout $((seconds - SECONDS)) taskset -c "0-4,$1" "$fleetwarm" lab "${@:3}" --work "$folder/work" --cores "$1" \
    >"$folder/$2.out" 2>"$folder/$2.err"
}

# A seeder of payments beside plain java: at full load, and then at a fifth of it.
seeder() {
  lab "$1" seeder bench java --starts seeder --at-once 3 --repeats 1
  rate=$(awk '/^steady speed \(requests/ { gsub(",", ""); print $4 / 5; exit }' "$folder/seeder.out")
  lab "$1" latency bench java --starts seeder --at-once 3 --latency --latency-seconds 60 --rate "$rate"
}

# For each row of a log: each seeding's seconds, and each start's speed and loss by its own speed.
# Then come the starts that were not warm, and the means of the agent's CPU seconds and of the installs that were lost.
each_run() {
  awk 'function after(word) { return match($0, word "[0-9.]+") ? substr($0, RSTART + length(word), RLENGTH - length(word)) : 0 }
    { row = $1 " " $2 " " $3; sub(":", "", row) }
    $4 == "seeded" { seeded[row] = seeded[row] " " $6 }
    $4 == "lost" { runs[row] = runs[row] sprintf(" %.0f/%.1f", $12, $5); count[row]++ }
    $4 == "lost" && after("\"installs\":") > 0 { lost[row] += 100 * after("\"lost\":") / after("\"installs\":") }
    $4 == "lost" { cold[row] += after("\"warm\":") != 1; for (i = 1; i < NF; i++) if ($i ~ /^fleetwarm-/) agent[row] += $(i + 1) }
    END {
      for (row in runs) {
        printf "%s:%s;%s", row, seeded[row], runs[row]
        print (row ~ /plain/ ? "" : sprintf("; %d %.2f %.1f", cold[row], agent[row] / count[row], lost[row] / count[row]))
      }
    }' "$1" | sort
}

all=shop,documents,quotes,payments,routes,quotes_otel,parcels
case $part in
seed) on_25 5-31 ' start' shop,documents,quotes_otel,quotes,payments,parcels,routes ;;
large) on_25 5-31 '(documents|quotes).* seed' shop,documents,quotes,payments ;;
small | rest)
  # More instances of parcels at once would wait for the lab's requests.
  on_25 5-10 '^$' parcels &
  on_25 11-31 'documents .* old 1 seed' "${all%,parcels}"
  wait
  ;;
table)
  on_25 5-6 ' [123] ' $all --plots "$folder/plots"
  each_run "$folder/25.log"
  ;;
kernels)
  on_21 5-18 'shop .* start' shop,documents,quotes &
  on_25 19-25 zgc routes &
  lab 26-28 kernels kernels java --warm-up-seconds 60 &
  seeder 29-31
  wait
  ;;
agents)
  on_21 5-15 '^$' shop,documents,quotes,payments &
  on_21 16-19 '^$' parcels &
  beside 20-25 '^$' opentelemetry &
  beside 26-31 '^$' datadog
  wait
  ;;
options)
  # This one needs a quiet machine. The time is enough for all but its last lines.
  PYTHONUNBUFFERED=1 timeout 120 "$top/faults/lib/start-delay/run.sh" "$fleetwarm" 112 >"$folder/delay.out" 2>&1
  lab 28-31 releases releases --chains 3 --within $((seconds - SECONDS - 10)) &
  seconds=$((seconds - SECONDS))
  on_21 5-13 '^$' shop,documents,quotes,payments,routes &
  with_zgc 14-21 '^$' &
  with_default_pages 22-27 '^$'
  wait
  ;;
tables)
  on_25 5-6 'zgc| [123] ' routes
  on_21 5-6 ' [123] ' shop,documents,quotes,payments,routes,parcels
  beside 5-6 ' [123] ' opentelemetry
  beside 5-6 ' [123] ' datadog
  with_zgc 5-6 ' [123] '
  with_default_pages 5-6 ' [123] '
  for log in "$folder"/*.log; do
    echo "${log##*/}"
    each_run "$log"
  done
  ;;
esac

# shellcheck shell=sh disable=SC2154,SC2086
# For the cases whose programs use the API for class files, or that for foreign memory. Source it after common.sh.
# JDK 21 has an internal form of the first and a preview of the second, so there "compile" adapts a copy of each source.
# Each JVM that runs those classes needs the options in $apis, which $jvm has.
apis=''
if is_jdk_21; then
  apis=--enable-preview
  for package in '' .constantpool .instruction; do
    apis="$apis --add-exports=java.base/jdk.internal.classfile$package=ALL-UNNAMED"
  done
  jvm="$jvm $apis"

  compile() {
    copies=$(mktemp -d "$work/sources.XXXXXX")
    for word; do
      shift
      case $word in *.java) sed -f "$here/../../lib/newer-apis/for-21.sed" "$word" >"$copies/${word##*/}" && word=$copies/${word##*/} ;; esac
      set -- "$@" "$word"
    done
    if grep -q 'jdk.internal.classfile' "$copies"/*; then set -- "$@" "$here/../../lib/newer-apis/ClassFile.java"; fi
    if grep -q 'jdk.internal.classfile\|java.lang.foreign' "$copies"/*; then set -- "$@" --source 21 $apis; fi
    "$bin/javac" -J-XX:TieredStopAtLevel=1 -nowarn -d "$@" 2>javac.log || broken "$(cat javac.log)"
  }
fi

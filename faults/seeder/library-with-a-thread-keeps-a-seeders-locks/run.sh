#!/bin/sh
# An ended seeder keeps its file locks if a native library has a thread of its own.
LIBRARY='#include <pthread.h>
#include <unistd.h>
static void *idle(void *unused) { pause(); return unused; }
void Java_Caller_start(void) { pthread_t thread; pthread_create(&thread, NULL, idle, NULL); }' \
  exec sh "$(dirname "$0")/../ended-seeder-with-a-library-keeps-its-locks/run.sh" "$@"

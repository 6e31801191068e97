// Decides whether the JVM gets transparent huge pages, which make its heap and its code a tenth
// faster or more. See journal/huge-pages.md.
#pragma once

#include "jvm_options.h"

#define HUGE_PAGES "-XX:+UseTransparentHugePages"

// Whether the host gives them only on request, and the service's options leave that open.
bool may_ask_for_huge_pages(const JvmOptions *jvm);

// What they could cost this service, or NULL if nothing speaks against them.
const char *risk_of_huge_pages(const JvmOptions *jvm);

// Splits options into words as the JDK does, or in our own way.
#pragma once

#include "text.h"

typedef enum {
  VARIABLE,   // It has only white space and quotes.
  ARGUMENTS,  // An @file has comments too, and escapes within quotes, which end with their line.
  OURS,       // In FLEETWARM_OPTIONS a quote counts only where a word or an option's value starts.
} Syntax;

List split_words(const char *text, Syntax syntax);

// What the service's options mean for an AOT cache.
#pragma once

#include "jvm_options.h"

void note_for_aot(JvmOptions *jvm, const char *option, const char *value);

// Whether the option may change how objects are laid out, which a cache must have been made for.
bool is_about_layout(const char *option);

// Those of the options that are.
List about_layout(List options);

// The flags that decide the layout, as that java sets them under such options. Some follow from the
// collector and the heap's size, so it is asked. If it does not start, there are none.
typedef struct {
  List flags;
  const char *output;
} Layout;

Layout find_layout(const char *java, List options);

// Once an archive is named, the JVM calls it an error that it cannot use the JDK's archived
// objects, as under ZGC or with other modules. The service's own -Xlog comes after ours, and may
// show that.
bool would_log_aot_errors(const JvmOptions *jvm);

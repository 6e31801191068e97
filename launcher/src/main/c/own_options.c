#include "own_options.h"

#include <stdlib.h>
#include <string.h>

#include "environment.h"
#include "files.h"
#include "words.h"

static bool is_listed(const char *table, const char *kind, const char *option) {
  return !strchr(option, '\n') && strstr(table, format("\n%s %s\n", kind, option));
}

static void read_words(OwnOptions *own, const char *table, List words) {
  for (size_t i = 0; i < words.count && !own->wrong; i++) {
    const char *option = words.items[i], *name = before(option, '=');
    bool takes_value = is_listed(table, "value", name);
    if (takes_value && equal(name, option) && i + 1 < words.count) {
      option = format("%s=%s", name, words.items[++i]);
    }
    if (MATCHES(option, "--help", "-h")) {
      own->wants_help = true;
    } else if (takes_value && equal(name, option)) {
      own->wrong = format("%s needs a value", option);
    } else if (equal(name, "--aot")) {
      own->wrong =
          "--aot is gone. Give the JDK's own -XX:AOTCache=FILE among the JVM's arguments, as "
          "docs/aot.md shows";
    } else if (takes_value || is_listed(table, "flag", option)) {
      own->seeds |= equal(option, "--seed");
      own->may_seed |= MATCHES(option, "--seed", "--auto-seed");
      ADD(&own->for_agent, option);
    } else {
      own->wrong = format("java has no option %s; the JVM's own arguments go after --", option);
    }
  }
}

OwnOptions take_own_options(const char *home, List words) {
  OwnOptions own = {0};
  const char *table = read_file(format("%s/conf/commands", home), NULL);
  read_words(&own, table, split_words(variable("FLEETWARM_OPTIONS"), OURS));
  unsetenv("FLEETWARM_OPTIONS");
  // A probe or a build step may have got the variable too.
  own.is_inherited = own.may_seed;
  if (own.is_inherited) ADD(&own.for_agent, "--inherited");
  read_words(&own, table, words);
  return own;
}

const char *agent_words(const OwnOptions *own) {
  List encoded = {0};
  for (size_t i = 0; i < own->for_agent.count; i++) {
    ADD(&encoded, percent_encoded(own->for_agent.items[i]));
  }
  return join(encoded, ";");
}

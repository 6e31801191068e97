#include "service.h"

#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "doctor.h"
#include "files.h"
#include "installation.h"
#include "jdk.h"
#include "messages.h"
#include "plain_starts.h"
#include "processes.h"
#include "stacks.h"

// ProcessHandle reads so much of a command line.
enum { VISIBLE_BYTES = 4096 };

// An AOT cache fits only JVMs whose profiles are as wide as its maker's. And only a JVM that does
// seed gets room for wider ones on top of a limit.
static bool may_widen_profiles(const JvmOptions *jvm, const OwnOptions *own) {
  return !jvm->uses_aot && (own->seeds || (own->may_seed && !jvm->limits_metaspace));
}

// From the first to the agent, Arrival hides these from a child JVM that copies the options.
static void add_our_options(List *command, const char *home, const Jdk *jdk, JvmOptions *jvm,
                            const OwnOptions *own, bool doubles_stacks, bool is_keyless) {
  ADD(command, "-Dfleetwarm.added=", format("@%s/conf/java.options", home));
  if (own->must_be_right) ADD(command, "-Dfleetwarm.strict=");
  if (is_keyless) ADD(command, "-Dfleetwarm.counted=");
  if (own->script) ADD(command, format("-Dfleetwarm.script=%s", *own->script));
  if (may_widen_profiles(jvm, own)) ADD(command, format("@%s/conf/profile.options", home));
  if (doubles_stacks) double_main_stack(command, jvm);
  // This puts the agent's heap on top of the service's, and sizes the other threads' stacks.
  ADD(command, format("-agentpath:%s=%s%s", heap_library_in(home, jdk),
                      doubles_stacks ? "stacks" : "heap", has_archive(jdk) ? "" : ",bare"));
  ADD(command, format("-Dfleetwarm.agent=%s", folder_of(agent_in(home))),
      format("-agentpath:%s=%s", agent_in(home), agent_words(own)));
}

// Returns only if the agent must stay out.
static Obstacle start_with_agent(const char *home, const char *java, List given, JvmOptions *jvm,
                                 const OwnOptions *own) {
  if (own->wrong && !obstacle_in_installation(home).why)
    return OBSTACLE("FLEETWARM_OPTIONS is wrong", own->wrong,
                    .remedy = "See 'fleetwarm java --help'", .cause = "fleetwarm-options");
  const char *options = join(own->for_agent, " ");
  if (!is_utf8(options, 4))
    return OBSTACLE("fleetwarm's options are not UTF-8", options, .remedy = "Rename what they name",
                    .cause = "fleetwarm-options");
  Jdk jdk = jdk_of(java);
  Obstacle obstacle = obstacle_to_agent(home, &jdk, jvm);
  if (obstacle.why) return obstacle;

  List command = {0};
  ADD(&command, given.items[0]);
  bool doubles_stacks = can_double_stacks(jvm);
  List rest = doubles_stacks ? move_stack_sizes(&command, given, jvm) : given;
  bool is_keyless = !own->examines && has_no_key(agent_words(own));
  add_our_options(&command, home, &jdk, jvm, own, doubles_stacks, is_keyless);
  for (size_t i = 1; i < command.count; i++) {
    if (*command.items[i] == '@') obstacle = obstacle_in_options_file(java, command.items[i] + 1);
    if (obstacle.why) return obstacle;
  }
  add_all(&command, rest.items + 1);
  if (strlen(join(given, " ")) < VISIBLE_BYTES && strlen(join(command, " ")) + 1 >= VISIBLE_BYTES) {
    return OBSTACLE(
        "our options would take the command line past the 4 KiB that ProcessHandle reads",
        .remedy = "Put some of yours in an @file");
  }
  // The agent waits for the key, but a short job would end before it has told a node.
  if (is_keyless) count_plain_start(home, "key", agent_words(own));
  return OBSTACLE("the system does not start java with our options",
                  try_to_become(java, (own->examines ? for_examination(command) : command).items),
                  .remedy = "See whether that java runs by itself");
}

static void tell_await(const char *home, const char *java, const JvmOptions *jvm,
                       const OwnOptions *own, const char *why) {
  const char *words = agent_words(own);
  List teller = {0}, variables = {0};
  const char *engine = atoi(jdk_of(java).version) < 25 ? "hotspot-21.jar" : "hotspot.jar";
  // An init container copies only the second jar, and a build with no JDK 25 has only the first.
  ADD(&teller, java, "-Xmx32m", "-cp",
      format("%s/lib/instance.jar:%s/lib/hotspot/%s", home, home, engine),
      "fleetwarm.sharing.cli.CannotSeed");
  ADD(&variables, format(HELPERS_WORDS "=%s", words), locale_for(key_file_in(words)));
  if (jvm->program.count > 0 || !jvm->has_unread_file) {
    ADD(&variables, format("FLEETWARM_HELPER_PROGRAM=%s", join(jvm->program, " ")));
  }
  // Each probe has the seeder's variable too, and here its teller would stay a zombie.
  if (own->is_inherited && is_beside_first_jvm()) {
    bool is_probe = MATCHES(format(";%s", words), "*;--program=*")
                        ? !ask_with(teller.items, variables.items).succeeded
                        : has_entered_container();
    if (is_probe) return;
  }
  ADD(&teller, why);
  start_detached(teller.items, variables.items);
}

void start_service(const char *home, const char *java, List command, const OwnOptions *own) {
  JvmOptions jvm = read_jvm_options(command.items + 1);
  if (!jvm.runs_nothing) {
    Obstacle obstacle = start_with_agent(home, java, command, &jvm, own);
    if (own->examines) refuse(obstacle);
    say(format("running as plain java: %s. %s.", in_words(obstacle), obstacle.remedy));
    count_plain_start(home, obstacle.cause ? obstacle.cause : "jvm-options", agent_words(own));
    if (own->seeds) tell_await(home, java, &jvm, own, obstacle.why);
  }
  if (own->script) execv(*own->script, (char *const *)own->script);
  become(java, command.items);
}

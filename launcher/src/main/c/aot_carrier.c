#include "aot_carrier.h"

#include <sys/stat.h>

#include "aot_key.h"
#include "aot_options.h"
#include "checksum.h"
#include "files.h"
#include "messages.h"
#include "processes.h"

// Anybody with a key can try guesses against the name. So a property is part of it only if its
// value is no secret, and is left out only if it has no say in how classes are loaded.
static bool is_public(const char *option) {
  if (MATCHES(option, "-XX:*=*")) return !MATCHES(after(option, '='), "*[!0-9.kKmMgG]*");
  return !MATCHES(option, "-D*") ||
         MATCHES(option, "-Djdk.util.jar.*", "-Djdk.util.zip.*", "-Djdk.module.*", "-Djava.lang.*",
                 "-Djdk.internal.lambda.*", "-Djava.class.path=*", "-Djarmode*");
}

static bool is_beside_the_point(const char *option) {
  return is_about_layout(option) ||
         MATCHES(option, "-Djava.security.*", "-Djava.rmi.*", "-Djava.naming.*", "-Djava.util.*",
                 "-Djava.locale.*", "-Djava.protocol.*", "-Djdk.tls.*", "-Djdk.http*",
                 "-Djdk.nio.*", "-Djdk.attach.*", "-Djdk.virtualThread*", "-Djdk.xml.*",
                 "-Djdk.serial*", "-Djdk.lang.Process.*", "-Dsun.net.*", "-Dsun.nio.*",
                 "-Dsun.rmi.*", "-Dsun.security.*", "-Dsun.jnu.*");
}

static const char *size_and_time(const char *path) {
  struct stat file;
  if (stat(path, &file) != 0) return "";
  return format("%lld %lld", (long long)file.st_size, (long long)file.st_mtime);
}

const char *name_of(const Making *making) {
  Recipe recipe = making->recipe;
  Jdk jdk = jdk_of(recipe.java);
  const char *image = format("%s/lib/modules", jdk.folder);
  const char *image_sum = jdk.is_linked ? sum_file(image) : "";
  List lines = {0};
  ADD(&lines, "AOT cache 2", real_path(jdk.folder),
      read_file(format("%s/release", jdk.folder), NULL), size_and_time(image),
      size_and_time(format("%s/lib/server/libjvm.so", jdk.folder)), image_sum ? image_sum : "",
      recipe.jar, *recipe.jar ? "" : recipe.class_path, recipe.module_path, recipe.module,
      making->sources_sum, join(making->layout, " "));
  for (size_t i = 0; i < recipe.options.count; i++) {
    const char *option = recipe.options.items[i];
    if (is_beside_the_point(option)) continue;
    if (!is_public(option)) {
      say(format("the cluster carries no AOT cache for a service with %s", before(option, '=')));
      return NULL;
    }
    ADD(&lines, option);
  }
  return sum_text(join(lines, "\n"));
}

static Answer carry(const char *home, Recipe recipe, const char *way, const char *name,
                    const char *const *more) {
  List command = {0};
  ADD(&command, recipe.java, format("@%s/conf/aot-tool.options", home), "-cp",
      format("%s/lib/hotspot/hotspot.jar", home), "fleetwarm.hotspot.aot.AotCarrier", way,
      format("=%s", recipe.words), name);
  for (; more && *more; more++) ADD(&command, format("=%s", *more));
  return ask_java(command.items, ERRORS_SHOWN);
}

bool fetch_draft(const Making *making, const char *name, const char *build) {
  Answer published =
      carry(making->home, making->recipe, "fetch", name, ITEMS(making->draft, build));
  const char *sum = published.succeeded ? sum_file(making->draft) : NULL;
  bool is_whole = sum && equal(sum, published.output);
  if (published.succeeded && !is_whole) say("the AOT cache from the cluster is damaged");
  return is_whole;
}

bool publish_cache(const Making *making, const char *name, const char *build) {
  const char *cache = aot_cache_in(making->folder), *sum = sum_file(cache);
  return sum &&
         carry(making->home, making->recipe, "publish", name, ITEMS(cache, build, sum)).succeeded;
}

void drop_if_revoked(const char *home, const char *folder, Recipe recipe, const char *name) {
  carry(home, recipe, "drop-if-revoked", name, ITEMS(aot_key_in(folder), aot_cache_in(folder)));
}

#include "aot_key.h"

#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#include "aot_options.h"
#include "checksum.h"
#include "files.h"

#define MAKE_AGAIN ". Make or fetch it again, with 'fleetwarm prepare --aot'."
#define FORMAT_NAME "fleetwarm's key 4"

enum {
  FORMAT,
  OPTIONS_SUM,
  CACHE_SUM,
  SOURCES_SUM,
  LAYOUT_OPTIONS,
  LAYOUT,
  NAME,
  SERVICE,
  FIRST_SOURCE
};

const char *aot_cache_in(const char *folder) { return format("%s/fleetwarm.aot", folder); }

const char *aot_key_in(const char *folder) { return format("%s/fleetwarm.key", folder); }

void drop_aot_cache(const char *folder) {
  unlink(aot_key_in(folder));
  unlink(aot_cache_in(folder));
}

static struct stat facts_of(const char *path) {
  struct stat file;
  return stat(path, &file) == 0 ? file : (struct stat){0};
}

// A cache fits only the archive that it lies on. That begins with a mark and its checksum.
static unsigned long long start_of_archive(const Jdk *jdk, const char *kind) {
  unsigned long long start = 0;
  int file = open(format("%s/lib/server/classes%s.jsa", jdk->folder, kind), O_RDONLY);
  if (file >= 0) {
    if (read(file, &start, sizeof start) < 0) start = 0;
    close(file);
  }
  return start;
}

// A runtime that jlink has made may hold modules of the service's, and the JVM compares only its
// size.
const char *sum_options(const Jdk *jdk, const JvmOptions *jvm) {
  const char *image = jdk->is_linked ? sum_file(format("%s/lib/modules", jdk->folder)) : "";
  if (!image) return NULL;
  List lines = {0};
  add_all(&lines, jvm->class_options.items);
  ADD(&lines, jvm->jar, *jvm->jar ? jvm->jar : jvm->class_path, jvm->module_path, image);
  ADD(&lines, read_file(format("%s/release", jdk->folder), NULL));
  for (const char **part = ITEMS("lib/modules", "lib/server/libjvm.so"); *part; part++) {
    ADD(&lines, format("%lld", (long long)facts_of(format("%s/%s", jdk->folder, *part)).st_size));
  }
  for (const char **kind = ITEMS("", "_coh", "_nocoops", "_nocoops_coh"); *kind; kind++) {
    ADD(&lines, format("%llx", start_of_archive(jdk, *kind)));
  }
  return sum_text(join(lines, "\n"));
}

static int by_bytes(const void *a, const void *b) {
  return strcmp(*(const char *const *)a, *(const char *const *)b);
}

static const char *listing(const char *folder, const char *pattern, bool sorted) {
  List all = names_in(folder), names = {0};
  for (size_t i = 0; i < all.count; i++) {
    if (MATCHES(all.items[i], pattern)) ADD(&names, all.items[i]);
  }
  if (sorted && names.count > 0) qsort(names.items, names.count, sizeof *names.items, by_bytes);
  return join(names, "/");
}

// What counts of one source, or NULL if it is not as it should be.
static const char *describe(const char *kind, const char *path) {
  if (equal(kind, "agent")) return sum_file(path);
  if (equal(kind, "jar")) {
    const char *sum = sum_file(path);
    return sum ? format("%s %lld", sum, (long long)facts_of(path).st_mtime) : NULL;
  }
  if (equal(kind, "link")) return realpath(path, NULL);
  if (equal(kind, "absent")) return exists(path) ? NULL : "";
  if (equal(kind, "jars")) return listing(path, "*.[jJ][aA][rR]", false);
  bool is_listable = equal(kind, "folder") && euidaccess(format("%s/", path), R_OK) == 0;
  return is_listable ? listing(path, "*", true) : NULL;
}

const char *sum_sources(List sources) {
  List lines = {0};
  for (size_t i = 0; i < sources.count; i++) {
    const char *source = sources.items[i];
    const char *description = describe(before(source, ' '), after(source, ' '));
    if (!description) return NULL;
    ADD(&lines, source, description);
  }
  return sum_text(join(lines, "\n"));
}

static unsigned long long stamp_of(const char *path) {
  struct stat file;
  if (stat(path, &file) != 0) return 0;
  return file.st_ino % 1000000000 + file.st_ctim.tv_sec + file.st_ctim.tv_nsec;
}

// The cache counts too, since another release's may take its place before the JVM opens it.
static unsigned long long stamp_files(const char *folder, List sources) {
  unsigned long long stamp = stamp_of(aot_cache_in(folder));
  for (size_t i = 0; i < sources.count; i++) {
    if (MATCHES(sources.items[i], "jar *")) stamp += stamp_of(after(sources.items[i], ' '));
  }
  return stamp;
}

static bool differs(const char *sum, const char *kept) { return !sum || !equal(sum, kept); }

// The same options give the same layout, unless they take a share of the memory of a machine that
// is too large for compressed references. That may be this one, or the maker's.
static bool has_layout(List key, const Jdk *jdk, const JvmOptions *jvm) {
  const char *options = join(jvm->layout_options, " ");
  bool is_large = sysconf(_SC_PHYS_PAGES) > (30LL << 30) / sysconf(_SC_PAGESIZE) ||
                  (strstr(key.items[LAYOUT], "-UseCompressedOops") && !strstr(options, "+UseZGC"));
  return (equal(options, key.items[LAYOUT_OPTIONS]) && !(is_large && strstr(options, "RAM"))) ||
         equal(join(find_layout(own_java(jdk), jvm->layout_options).flags, " "), key.items[LAYOUT]);
}

// It checks what the JVM would too. One that refuses a cache also does without the JDK's own
// archive of classes, and so is another build.
AotFit check_aot_key(const char *folder, const Jdk *jdk, const JvmOptions *jvm) {
  List key = split(read_file(aot_key_in(folder), NULL), '\n');
  if (jvm->unfit_option) {
    return (AotFit){
        .misfit = format("no AOT cache is known to be right with %s. Leave out that, or --aot.",
                         jvm->unfit_option)};
  } else if (strchr(folder, ':')) {
    return (AotFit){.misfit = "the JVM takes none from a path with ':'. Rename the folder."};
  } else if (key.count <= FIRST_SOURCE || !equal(key.items[FORMAT], FORMAT_NAME)) {
    return (AotFit){.misfit =
                        "there is none; make it with 'fleetwarm prepare --aot', or by a seeder."};
  }
  List sources = {key.items + FIRST_SOURCE, key.count - FIRST_SOURCE};
  // Before the sums, so that no change lies between.
  AotFit fit = {.stamp = stamp_files(folder, sources)};
  if (differs(sum_options(jdk, jvm), key.items[OPTIONS_SUM])) {
    fit.misfit = "it was made for other options, or another runtime image" MAKE_AGAIN;
  } else if (differs(sum_sources(sources), key.items[SOURCES_SUM])) {
    fit.misfit =
        "it was made for other jars, for jars with other times or in another order, or in another "
        "place" MAKE_AGAIN;
  } else if (differs(sum_file(aot_cache_in(folder)), key.items[CACHE_SUM])) {
    fit.misfit = "it is damaged" MAKE_AGAIN;
  } else if (!has_layout(key, jdk, jvm)) {
    fit.misfit =
        "it was made for a heap or collector that lays out objects in another way" MAKE_AGAIN;
  } else if (MATCHES(key.items[NAME], "carried *")) {
    fit.name = after(key.items[NAME], ' ');
    fit.service = after(key.items[SERVICE], ' ');
  }
  return fit;
}

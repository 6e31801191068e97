#include "files.h"

#include <dirent.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

bool exists(const char *path) {
  struct stat status;
  return stat(path, &status) == 0;
}

bool is_file(const char *path) {
  struct stat status;
  return stat(path, &status) == 0 && S_ISREG(status.st_mode);
}

bool is_readable_file(const char *path) {
  int descriptor = is_file(path) ? open(path, O_RDONLY) : -1;
  return descriptor >= 0 && close(descriptor) == 0;
}

bool is_same_file(const char *a, const char *b) {
  struct stat x, y;
  return stat(a, &x) == 0 && stat(b, &y) == 0 && x.st_dev == y.st_dev && x.st_ino == y.st_ino;
}

const char *real_path(const char *path) {
  const char *real = realpath(path, NULL);
  return real ? real : path;
}

const char *folder_of(const char *path) {
  const char *slash = strrchr(path, '/');
  return slash ? format("%.*s", (int)(slash - path), path) : ".";
}

List names_in(const char *folder) {
  List names = {0};
  DIR *listing = opendir(folder);
  if (!listing) return names;
  for (struct dirent *entry; (entry = readdir(listing));) {
    if (!MATCHES(entry->d_name, ".", "..")) ADD(&names, format("%s", entry->d_name));
  }
  closedir(listing);
  return names;
}

const char *read_all(int descriptor, size_t *length) {
  char *bytes = NULL;
  size_t count = 0, room = 0;
  ssize_t more = 0;
  do {
    count += (size_t)more;
    if (count == room) bytes = resized(bytes, room = 2 * room + 4096);
  } while ((more = read(descriptor, bytes + count, room - count)) > 0);
  close(descriptor);
  bytes[count] = '\0';
  if (length) *length = count;
  return bytes;
}

const char *read_file(const char *path, size_t *length) {
  int descriptor = open(path, O_RDONLY);
  if (length) *length = 0;
  return descriptor < 0 ? "" : read_all(descriptor, length);
}

List read_texts(const char *path) {
  List texts = {0};
  size_t length;
  const char *bytes = read_file(path, &length);
  for (size_t at = 0; at < length; at += strlen(bytes + at) + 1) ADD(&texts, bytes + at);
  return texts;
}

// Questions about files.
#pragma once

#include "text.h"

// These follow links.
bool exists(const char *path);
bool is_file(const char *path);
bool is_readable_file(const char *path);
bool is_same_file(const char *a, const char *b);

// The path without links, or as it is if it leads nowhere.
const char *real_path(const char *path);

const char *folder_of(const char *path);

// The names in a folder in the system's order, or none if it cannot be listed.
List names_in(const char *folder);

// Reads to the end, and closes the descriptor. A NUL follows the bytes. "length" may be NULL.
const char *read_all(int descriptor, size_t *length);

// Likewise. A file that cannot be read is empty.
const char *read_file(const char *path, size_t *length);

// The texts of a file in which a NUL ends each, such as /proc/self/environ.
List read_texts(const char *path);

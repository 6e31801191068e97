// Texts and lists of them. Nothing is freed, since the process soon becomes another program.
// In all of the launcher, no pointer is NULL unless its comment says so.
#pragma once

#include <stdbool.h>
#include <stddef.h>

// Once there is an item, a NULL follows the last one, as execve wants.
typedef struct {
  const char **items;
  size_t count;
} List;

#define ITEMS(...) ((const char *[]){__VA_ARGS__, NULL})
#define ADD(list, ...) add_all(list, ITEMS(__VA_ARGS__))

// Whether the text fits one of the patterns, which are written as in a shell.
#define MATCHES(text, ...) matches_any(text, ITEMS(__VA_ARGS__))

// Takes items with a NULL after the last, or NULL for none.
void add_all(List *list, const char *const *items);

bool matches_any(const char *text, const char *const *patterns);
bool equal(const char *a, const char *b);

__attribute__((format(printf, 1, 2))) const char *format(const char *pattern, ...);

// The parts around the first separator. Without one, they are the whole text and the empty one.
const char *before(const char *text, char separator);
const char *after(const char *text, char separator);

// An empty last part is left out.
List split(const char *text, char separator);
const char *join(List list, const char *separator);

// Whether the text is UTF-8, in sequences of at most so many bytes.
bool is_utf8(const char *text, int longest);

// Escapes what Arguments.ofAgent would not take as it is, and what the JVM would garble.
const char *percent_encoded(const char *text);
const char *percent_decoded(const char *text);

// As realloc, but it ends the process if there is no memory.
void *resized(void *block, size_t bytes);

#include "text.h"

#include <fnmatch.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "messages.h"

void *resized(void *block, size_t bytes) {
  block = realloc(block, bytes);
  if (!block) fail("the launcher is out of memory.");
  return block;
}

void add_all(List *list, const char *const *items) {
  for (; items && *items; items++) {
    bool is_full = (list->count & (list->count - 1)) == 0;  // At each power of two.
    if (is_full) list->items = resized(list->items, (2 * list->count + 2) * sizeof *items);
    list->items[list->count++] = *items;
    list->items[list->count] = NULL;
  }
}

bool matches_any(const char *text, const char *const *patterns) {
  for (; *patterns; patterns++) {
    if (fnmatch(*patterns, text, 0) == 0) return true;
  }
  return false;
}

bool equal(const char *a, const char *b) { return strcmp(a, b) == 0; }

const char *format(const char *pattern, ...) {
  char *text;
  va_list values;
  va_start(values, pattern);
  int length = vasprintf(&text, pattern, values);
  va_end(values);
  if (length < 0) fail("the launcher is out of memory.");
  return text;
}

const char *before(const char *text, char separator) {
  return format("%.*s", (int)(strchrnul(text, separator) - text), text);
}

const char *after(const char *text, char separator) {
  const char *at = strchr(text, separator);
  return at ? at + 1 : "";
}

List split(const char *text, char separator) {
  List parts = {0};
  for (; *text; text = after(text, separator)) ADD(&parts, before(text, separator));
  return parts;
}

const char *join(List list, const char *separator) {
  size_t bytes = 1;
  for (size_t i = 0; i < list.count; i++) bytes += strlen(separator) + strlen(list.items[i]);
  char *text = resized(NULL, bytes), *end = text;
  *end = '\0';
  for (size_t i = 0; i < list.count; i++)
    end = stpcpy(stpcpy(end, i ? separator : ""), list.items[i]);
  return text;
}

bool is_utf8(const char *text, int longest) {
  static const unsigned least[] = {0, 0, 0x80, 0x800, 0x10000};
  for (const unsigned char *at = (const unsigned char *)text; *at;) {
    unsigned point = *at++;
    if (point < 0x80) continue;
    int length = point >= 0xF0 ? 4 : point >= 0xE0 ? 3 : 2;
    if (point < 0xC0 || length > longest) return false;
    point &= 0xFFu >> length;
    for (int i = 1; i < length; i++) {
      if ((*at & 0xC0) != 0x80) return false;
      point = point << 6 | (*at++ & 0x3F);
    }
    if (point < least[length] || point > 0x10FFFF || (point & ~0x7FFu) == 0xD800) return false;
  }
  return true;
}

const char *percent_encoded(const char *text) {
  char *encoded = resized(NULL, 3 * strlen(text) + 1), *end = encoded;
  *end = '\0';
  for (const unsigned char *at = (const unsigned char *)text; *at; at++) {
    bool is_plain = *at > ' ' && *at <= '~' && *at != '%' && *at != ';';
    end += sprintf(end, is_plain ? "%c" : "%%%02X", *at);
  }
  return encoded;
}

const char *percent_decoded(const char *text) {
  unsigned char *decoded = resized(NULL, strlen(text) + 1), *end = decoded;
  for (; (*end = (unsigned char)*text); text++, end++) {
    if (MATCHES(text, "%[[:xdigit:]][[:xdigit:]]*") && sscanf(text + 1, "%2hhx", end)) text += 2;
  }
  return (const char *)decoded;
}

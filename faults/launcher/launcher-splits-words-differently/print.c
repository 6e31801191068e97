// Prints the words that the launcher finds in a file of arguments, as Words prints java's.
#include <ctype.h>
#include <stdio.h>

#include "files.h"
#include "words.h"

int main(int count, char **given) {
  List words = split_words(read_file(given[count - 1], NULL), ARGUMENTS);
  for (size_t i = 0; i < words.count; i++) {
    putchar('=');
    for (const char *at = words.items[i]; *at; at++) putchar(isspace(*at) ? ' ' : *at);
    putchar('\n');
  }
}

#include "words.h"

#include <string.h>

#define LINE_ENDS "\n\r"
#define SPACES " \t\f" LINE_ENDS

static const char LETTERS[] = "nrtf\"\\", MEANINGS[] = "\n\r\t\f\"\\";

static char unescaped(char letter) {
  const char *known = strchr(LETTERS, letter);
  return known ? MEANINGS[known - LETTERS] : letter;
}

// The word has come as far as "end".
static bool is_quote(char letter, Syntax syntax, const char *word, const char *end) {
  if (letter != '"' && letter != '\'') return false;
  return syntax != OURS || end == word ||
         (*word == '-' && memchr(word, '=', end - word) == end - 1);
}

List split_words(const char *text, Syntax syntax) {
  List words = {0};
  char *word = resized(NULL, strlen(text) + 1), *end = word;
  char *last_quote = word;  // A comment drops the word's rest from here on, and keeps its start.
  char quote = 0;
  bool in_word = false;
  while (*text) {
    char next = *text++;
    if (quote ? syntax == ARGUMENTS && strchr(LINE_ENDS, next) : strchr(SPACES, next) != NULL) {
      if (!in_word) continue;
      *end++ = '\0';
      ADD(&words, word);
      word = last_quote = end;
      quote = 0;
      in_word = false;
    } else if (syntax == ARGUMENTS && !quote && next == '#') {
      text += strcspn(text, LINE_ENDS);
      end = last_quote;
      in_word = false;
    } else if (syntax == ARGUMENTS && quote && next == '\\') {
      if (strchr(LINE_ENDS, *text)) {
        text += strspn(text, SPACES);
        in_word = *text != '\0';
      } else {
        *end++ = unescaped(*text++);
      }
    } else if (quote ? next == quote : is_quote(next, syntax, word, end)) {
      quote = quote ? 0 : next;
      last_quote = end;
      in_word = true;
    } else {
      *end++ = next;
      in_word = true;
    }
  }
  *end = '\0';
  if (in_word && (*word || syntax == VARIABLE)) ADD(&words, word);
  return words;
}

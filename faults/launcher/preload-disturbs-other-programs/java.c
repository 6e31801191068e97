// Stands for the java command of a JDK that fleetwarm cannot serve.
#include <stdio.h>
#include <stdlib.h>

int JLI_Launch(void) { return 3; }

int main(int count, char **words) {
  for (int i = 0; i < count; i++) printf("<%s>\n", words[i]);
  const char *preload = getenv("LD_PRELOAD");
  puts(preload ? preload : "no LD_PRELOAD");
  return JLI_Launch();
}

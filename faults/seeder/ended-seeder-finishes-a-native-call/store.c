// A statement that takes until the file "due" exists, and then commits.
#include <stdatomic.h>
#include <unistd.h>

static atomic_char has_begun;

char Java_Job_hasBegun(void) { return has_begun; }

void Java_Job_execute(void) {
  has_begun = 1;
  while (access("due", F_OK)) usleep(1000);
  write(STDOUT_FILENO, "committed\n", 10);
}

// Of the processes that share an AOT cache's folder, one works there. The others start no JVM.
#pragma once

#include <stdbool.h>

// Keeps every other process from changing the folder while the descriptor that it returns is open.
// Unless it "waits", it returns -1 if another is at work there.
int lock_folder(const char *folder, bool waits);

// Returns once no other process is at work there, or after as long as a fetch may take.
void await_folder(const char *folder);

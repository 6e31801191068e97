// Lines on standard error.
#pragma once

// Standard error may be closed, or full, or a pipe that nobody reads. The process goes on.
void say(const char *message);

// Says it, and exits with 1.
_Noreturn void fail(const char *message);

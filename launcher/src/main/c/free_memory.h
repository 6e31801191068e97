// How much memory a process beside the service may take.
#pragma once

// In bytes: the least that the machine and each of our control groups have left. It is 0 if the
// groups' limits cannot be read.
long long free_memory(void);

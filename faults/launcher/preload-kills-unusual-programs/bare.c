// Exits with 0, and needs no library.
void _start(void) { __asm__("syscall" : : "a"(60), "D"(0)); }

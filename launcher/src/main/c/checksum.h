// The SHA-256 of a text or a file, in hexadecimal.
#pragma once

const char *sum_text(const char *text);

// NULL if the file cannot be read.
const char *sum_file(const char *path);

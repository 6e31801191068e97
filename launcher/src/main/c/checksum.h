// A checksum of 64 bits against damage and changed files. Each start with an AOT cache sums over
// 100 MB, so it must run at the speed of memory, and on any processor.
#pragma once

const char *sum_text(const char *text);

// NULL if the file cannot be read.
const char *sum_file(const char *path);

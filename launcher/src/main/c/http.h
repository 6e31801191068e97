// Requests that need no key. A name lookup has no deadline, so make them in a process of their own.
#pragma once

typedef enum { HTTP_FAILED, HTTP_SILENT, HTTP_OK } HttpAnswer;

// Tries the hosts of that address for as long as they fail.
HttpAnswer post_to_node(const char *address, const char *path);

const char *for_a_query(const char *text);

#include "http.h"

#include <netdb.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <unistd.h>
#ifdef __GLIBC__
#include <nss.h>
#endif

#include "own_options.h"
#include "text.h"

enum { WAIT_FOR_A_NODE_S = 2 };

static HttpAnswer answer_on(int link) {
  char status[sizeof "HTTP/1.1 200"] = "";
  if (recv(link, status, sizeof status - 1, MSG_WAITALL) < 0) return HTTP_SILENT;
  return MATCHES(status, "* 200") ? HTTP_OK : HTTP_FAILED;
}

static HttpAnswer ask_at(const struct addrinfo *node, const char *request) {
  struct timeval wait = {.tv_sec = WAIT_FOR_A_NODE_S};
  int link = socket(node->ai_family, SOCK_STREAM, 0);
  setsockopt(link, SOL_SOCKET, SO_SNDTIMEO, &wait, sizeof wait);
  setsockopt(link, SOL_SOCKET, SO_RCVTIMEO, &wait, sizeof wait);
  bool is_sent = connect(link, node->ai_addr, node->ai_addrlen) == 0 &&
                 send(link, request, strlen(request), MSG_NOSIGNAL) > 0;
  HttpAnswer answer = is_sent ? answer_on(link) : HTTP_FAILED;
  close(link);
  return answer;
}

HttpAnswer post_to_node(const char *address, const char *path) {
#ifdef __GLIBC__
  // Since glibc 2.34 a static program has these two itself, whatever the linker warns of. Any other
  // would come from the system's libraries.
  __nss_configure_lookup("hosts", "files dns");
#endif
  const char *colon = strrchr(address, ':');
  if (!colon) return HTTP_FAILED;
  const char *host =
      *address == '[' ? before(address + 1, ']') : format("%.*s", (int)(colon - address), address);
  const char *request =
      format("POST %s HTTP/1.1\r\nHost: %s\r\nContent-Length: 0\r\nConnection: close\r\n\r\n", path,
             percent_encoded(address));
  struct addrinfo wanted = {.ai_socktype = SOCK_STREAM, .ai_flags = AI_NUMERICSERV}, *node;
  if (getaddrinfo(host, colon + 1, &wanted, &node) != 0) return HTTP_FAILED;
  HttpAnswer answer = HTTP_FAILED;
  for (; node && answer == HTTP_FAILED; node = node->ai_next) answer = ask_at(node, request);
  return answer;
}

const char *for_a_query(const char *text) {
  List bytes = {0};
  for (; *text; text++) ADD(&bytes, format("%%%02X", (unsigned char)*text));
  return join(bytes, "");
}

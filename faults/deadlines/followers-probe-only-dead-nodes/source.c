/* Through LD_PRELOAD: the process calls from 127.0.1.1, so that a routing rule can tell it apart.
 */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <sys/syscall.h>
#include <unistd.h>

int connect(int fd, const struct sockaddr *to, socklen_t size) {
  struct sockaddr_in four = {AF_INET, 0, {htonl(0x7f000101)}};
  struct sockaddr_in6 six = {AF_INET6, .sin6_addr.s6_addr = {[10] = 255, 255, 127, 0, 1, 1}};
  if (to->sa_family == AF_INET) bind(fd, (void *)&four, sizeof four);
  if (to->sa_family == AF_INET6) bind(fd, (void *)&six, sizeof six);
  return syscall(SYS_connect, fd, to, size);
}

/**
 * Sockets and cryptography for the cache's client inside a service's JVM. The JDK's own would read
 * their settings before the service has made them, and would ask the service's security providers.
 * These use system calls and the VM's own routines, which are fast before any JIT has run. Any
 * thread may call them.
 */
package fleetwarm.hotspot.wire;

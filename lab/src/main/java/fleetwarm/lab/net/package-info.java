/**
 * The lab's one HTTP client, and its one proxy: pipes over links that can be slowed and cut. Any
 * thread may use them. The client runs on Netty's event loops, and a pipe on two threads of its
 * own.
 */
package fleetwarm.lab.net;

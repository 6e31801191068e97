/**
 * Makes an AOT cache, and sends it through the cluster. This runs as a program of its own, on the
 * main thread and the client's.
 */
package fleetwarm.hotspot.aot;

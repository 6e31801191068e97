/**
 * Makes an AOT cache, and sends it through the cluster. This runs as a program of its own, on the
 * main thread and the client's. An instance uses only {@code Attachment} and {@code AotCopy}.
 */
package fleetwarm.hotspot.aot;

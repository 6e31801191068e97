/**
 * Helps the launcher to make an AOT cache, and to send it through the cluster. These run as
 * programs of their own, on the main thread and the client's.
 */
package fleetwarm.hotspot.aot;

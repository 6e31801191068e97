/** Helps the launcher to prepare an AOT cache. It runs as a program of its own, on one thread. */
package fleetwarm.hotspot.aot;

/**
 * An instance's part in measuring its build: it may be drawn as a control, and it reports its CPU
 * time for a unit of work. The gate's thread draws, and a thread of its own measures.
 */
package fleetwarm.hotspot.measure;

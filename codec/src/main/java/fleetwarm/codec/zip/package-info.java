/**
 * Reads jars. {@code ZipFile} would not do: it starts parts of the JDK that read settings once,
 * keeps a whole directory on the heap, and cannot open a jar within a jar. One thread uses an
 * object at a time.
 */
package fleetwarm.codec.zip;

/**
 * What instances ask of a node: publishes, packs, the feed, fetches and reports. Requests arrive on
 * network threads and never block them. The replica thread gives views of the log, and worker
 * threads read the disk and compress.
 *
 * <p>An <em>edition</em> is one chain of sealed segments that all its readers share. A
 * <em>channel</em> is the editions of one build for one cohort. Editions lie in files and are
 * written in <em>slices</em>, so memory depends on {@link fleetwarm.node.serve.Budgets} alone. The
 * pack of a large build is <em>stored</em>, and so outlasts its channel and the process.
 */
package fleetwarm.node.serve;

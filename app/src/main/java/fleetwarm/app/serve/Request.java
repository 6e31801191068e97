package fleetwarm.app.serve;

/** A whole HTTP request. The path has no query. */
record Request(String method, String path, byte[] body, boolean keepAlive) {}

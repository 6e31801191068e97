// Finds the real java behind our stand-ins.
#pragma once

// "stand_in" is the path by which bin/java was started, or NULL if it was not. A JAVA_HOME that
// names an installation of ours becomes the real one, or goes. It fails if there is no java.
const char *find_java(const char *stand_in);

# Stored packs

A node stores the packs of large builds.

# Checks in under 20 minutes

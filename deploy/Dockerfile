# An image for nodes, and a base for instances. Build it in the unpacked distribution:
#   docker buildx build --platform linux/amd64,linux/arm64 -f deploy/Dockerfile -t fleetwarm:0.7.0 .
# On Arm it only lets a pod that has opted in start as plain java.
FROM eclipse-temurin:17
COPY . /opt/fleetwarm
RUN [ "$(uname -m)" != x86_64 ] || /opt/fleetwarm/fleetwarm prepare
USER 10001
ENTRYPOINT ["/opt/fleetwarm/fleetwarm"]

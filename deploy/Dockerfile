# An image for nodes, and a base for instances. Build it in the unpacked distribution:
#   docker build -f deploy/Dockerfile -t fleetwarm:0.1.0 .
FROM eclipse-temurin:17
COPY . /opt/fleetwarm
RUN /opt/fleetwarm/fleetwarm prepare
USER 10001
ENTRYPOINT ["/opt/fleetwarm/fleetwarm"]

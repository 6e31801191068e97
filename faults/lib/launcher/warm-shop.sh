# shellcheck shell=sh disable=SC2034
# For starts of service.sh's Shop that must get shared code.

# with_code COMMAND...: that starts a JVM with $logs_installs. Its input ends once it has the seeder's code, or after 60 s.
logs_installs=-Xlog:nmethod+install:file=installs.log:none:filecount=0
with_code() {
  : >installs.log
  method=Shop.mix deadline=$(($(date +%s) + 60))
  until has_code || [ "$(date +%s)" -gt $deadline ]; do sleep 0.2; done | "$@"
}

import os
import socket
import time

from rig import HOST, TWIN, Clients, Rig, case, could_not_run, free_port, spawn

IDLE_SECONDS = 6
WAYS = {"HTTP-1.0": "proxy_http_version 1.0;", "HTTP-1.1": 'proxy_http_version 1.1; proxy_set_header Connection "";'}


def nginx(r, settings):
    """Returns its port, and the file in which it logs the status of each request that has ended."""
    port = free_port()
    (home := r.work / f"nginx{port}").mkdir()
    paths = " ".join(f"{kind}_temp_path {kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (home / "conf").write_text(
        f"""daemon off; master_process off; pid pid; events {{}}
        http {{ log_format short $status; access_log log short; {paths}
          upstream node {{ server {HOST}:{r.ports[0]}; keepalive 4; }}
          server {{ listen {HOST}:{port}; location / {{ proxy_pass http://node; {settings} }} }} }}"""
    )
    server = spawn(os.environ["NGINX"], "-e", "stderr", "-p", home, "-c", "conf", env={})
    while server.poll() is None:
        with socket.socket() as probe:
            if probe.connect_ex((HOST, port)) == 0:
                return port, home / "log"
        time.sleep(0.05)
    could_not_run("nginx has ended")


def holds_a_poll(log):
    """Waits for a stretch in which no request ends. Polls without heartbeats last under a second."""
    deadline = time.time() + 60
    while time.time() - log.stat().st_mtime < IDLE_SECONDS and time.time() < deadline:
        time.sleep(0.1)
    return time.time() < deadline


def works(r, c, way):
    r.ports[TWIN], log = nginx(r, WAYS[way])
    c("watch", way, way, at=[TWIN])
    if c("booted", way, 30_000) != ["true"]:
        could_not_run("no pack came")
    for size in 300_000, 100:  # The second shows that the connection is good after the first.
        is_held, before = holds_a_poll(log), len(log.read_text().split())
        delays = c("delays", way, 30_000, *c("publish", way, "*", 1, size))
        time.sleep(1.5)
        after = log.read_text().split()[before:]
        print(f"{way}: expected a held poll, then news; held: {is_held}, news after {delays} ms, statuses {after}")
        if not is_held or not delays or "never" in delays or after[:1] != ["200"]:
            return False
    c("unwatch", way)
    return True


def main():
    r = Rig(1)
    c = Clients(r, "128m")
    return not all([works(r, c, way) for way in WAYS])


case(main)

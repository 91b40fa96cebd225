#!/usr/bin/env python3
"""In a bucket with S3 Object Lock, the second snapshot is discarded although it is complete, and the repository refuses all later ones.

Promise: a snapshot copies the indices into an S3 repository, and fails only for the reasons in snapshots.md.
Steps: create a MinIO bucket with a default retention of one day, and register it. Take three snapshots, and delete none.
Expected: all three succeed, or the registration is refused.
Actual: the second fails because the version of the previous catalog cannot be deleted. Its removal then fails for the same reason, without end.
--control uses a bucket with versioning and no retention. CONVOY_MINIO names the executable of MinIO. Needs curl 7.75 or later.
"""
import base64
import hashlib
import os
import pathlib
import subprocess
import sys
import time

from common import BASE_PORT, Cluster, call_api, is_writable, log_message, run_scenario, send_request, wait_until
from faults import skip_case

ENDPOINT = f"http://127.0.0.1:{BASE_PORT + 200}"
ACCESS_KEY, SECRET_KEY = "local-access-key", "local-secret-key"
LOCK_CONFIGURATION = ("<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule><DefaultRetention>"
                      "<Mode>GOVERNANCE</Mode><Days>1</Days></DefaultRetention></Rule></ObjectLockConfiguration>")


def try_put(path: str, body: str = "", header: str = "Content-Type: application/xml") -> bool:
    md5 = base64.b64encode(hashlib.md5(body.encode()).digest()).decode()
    return subprocess.run(
        ["curl", "-sf", "--noproxy", "*", "-X", "PUT", "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{ACCESS_KEY}:{SECRET_KEY}", "-H", header,
         "-H", f"Content-MD5: {md5}", "-H", f"x-amz-content-sha256: {hashlib.sha256(body.encode()).hexdigest()}", "--data-binary", body, ENDPOINT + path],
        capture_output=True).returncode == 0


def take_snapshots(cluster: Cluster) -> tuple[bool, str]:
    wait_until(lambda: try_put("/archive", header="x-amz-bucket-object-lock-enabled: true"), 60, "MinIO has created the bucket")
    if "--control" not in sys.argv and not try_put("/archive?object-lock=", LOCK_CONFIGURATION):
        raise RuntimeError("MinIO has refused the default retention")
    cluster.run_command("down")
    with open(f"{cluster.directory}/home-0/node.yaml", "a") as file:
        file.write(f'snapshot_clients:\n  archive:\n    endpoint: "{ENDPOINT}"\n    region: "us-east-1"\n'
                   f'    access_key: "{ACCESS_KEY}"\n    secret_key: "{SECRET_KEY}"\n')
    cluster.run_command("up")
    home = cluster.get_port("home")
    wait_until(lambda: is_writable(home), 60, "home is writable")
    status, response = send_request(home, "PUT", "/_snapshot/backups", {"type": "s3", "settings": {"bucket": "archive", "client": "archive"}})
    if status != 200:
        return False, f"the registration is refused: {response}"
    states = []
    for name in ("first", "second", "third"):
        call_api(home, "POST", "/orders/_doc?refresh=true", {"name": name})
        status, response = send_request(home, "PUT", f"/_snapshot/backups/{name}?wait_for_completion=true", timeout=45)
        log_message(name, status, response)
        states.append(response.get("snapshot", {}).get("state") or response.get("error", {}).get("type") or "no answer in 45 s")
        time.sleep(1)
    log_message("repository:", call_api(home, "GET", "/_snapshot/backups"))
    log_message("health:", call_api(home, "GET", "/_cluster/health").get("problems"))
    listed = [snapshot["snapshot"] for snapshot in call_api(home, "GET", "/_snapshot/backups/_all")["snapshots"]]
    catalog_count = len(list(pathlib.Path(cluster.directory, "minio").glob("archive/snapshots/*/catalogs/*")))
    return states != ["SUCCESS"] * 3, f"the snapshots ended as {states}; the repository lists {listed} and has {catalog_count} catalogs"


def run_with_minio(cluster: Cluster) -> tuple[bool, str]:
    environment = {**os.environ, "MINIO_ROOT_USER": ACCESS_KEY, "MINIO_ROOT_PASSWORD": SECRET_KEY, "MINIO_BROWSER": "off", "MINIO_UPDATE": "off"}
    command = [os.environ["CONVOY_MINIO"], "server", "--quiet", "--address", ENDPOINT.removeprefix("http://"),
               "--certs-dir", f"{cluster.directory}/minio-certificates", f"{cluster.directory}/minio"]
    with subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as minio:
        try:
            return take_snapshots(cluster)
        finally:
            minio.kill()


if not os.environ.get("CONVOY_MINIO") or "--aws-sigv4" not in subprocess.getoutput("curl --help all"):
    skip_case("needs CONVOY_MINIO and curl 7.75 or later")
run_scenario(run_with_minio, region_count=1, node_count=1)

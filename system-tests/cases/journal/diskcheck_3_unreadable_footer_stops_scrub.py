#!/usr/bin/env python3
"""Promise: a background thread reads all segment files, and an unreadable sector counts as damage.

Steps: flush two segments. A preloaded library then answers EIO to each pread of the last sector of the first file, and one bit of the
second file is flipped. The control only flips the bit.
Expected: the node reports the damage within a few passes of the background check.
Actual: every pass ends at the first file with a warning, and health stays green.
"""
import glob
import os
import random
import shutil
import subprocess
import tempfile

from _journal import IS_CONTROL, damage_value, generate_value, index_documents

from common import call_api, wait_until
from faults import count_log_lines, get_health, run_fault_scenario, skip_case, write_control_file

SHIM_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

/* sector.rc holds the inode number of the file whose last 512 bytes are unreadable. */
ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
  unsigned long inode = 0;
  struct stat status;
  FILE *control = fopen("sector.rc", "r");
  if (control) {
    if (fscanf(control, "%lu", &inode) != 1) inode = 0;
    fclose(control);
  }
  if (inode && !fstat(descriptor, &status) && status.st_ino == inode && offset + (off64_t) length > (status.st_size - 1) / 512 * 512) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, descriptor, buffer, length, offset);
}
"""


def check_scrub(cluster):
    port, generator = cluster.get_port("home"), random.Random(1)
    for batch in range(2):
        documents = {batch * 200 + item: {"note": generate_value(generator)} for item in range(200)}
        index_documents(port, "accounts", documents, "refresh=true")
        call_api(port, "POST", "/accounts/_flush")
    (first_file,) = glob.glob(cluster.list_nodes()[0]["data_dir"] + "/shards/*/0-*.segment")
    if not IS_CONTROL:
        write_control_file(cluster, "home-0", "sector.rc", str(os.stat(first_file).st_ino))
    damage_value(cluster, "home-0", documents[300]["note"])
    if wait_until(lambda: count_log_lines(cluster, "damage of shard"), 45):
        return False, "the node reported the damage"
    return True, f"no damage report after {count_log_lines(cluster, 'Input/output error')} read errors; health is {get_health(port)}"


compiler = shutil.which(os.environ.get("CC", "cc"))
if compiler is None:
    skip_case("no C compiler was found: install cc or set CC")
with tempfile.TemporaryDirectory(prefix="convoy-shim-") as build_directory:
    library = build_directory + "/sector_shim.so"
    if subprocess.run([compiler, "-shared", "-fPIC", "-x", "c", "-", "-o", library], input=SHIM_SOURCE, text=True).returncode:
        raise SystemExit(2)
    os.environ["LD_PRELOAD"] = library
    run_fault_scenario(check_scrub, 1, 1)

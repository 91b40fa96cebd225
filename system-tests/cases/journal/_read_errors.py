"""Runs one node with a preloaded library that fails the positional reads of one file."""
import os
import shutil
import subprocess
import tempfile
from collections.abc import Callable

from common import Cluster
from faults import run_fault_scenario, skip_case, write_control_file

SHIM_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

/* sector.rc holds "INODE ERRNO": the file whose last 512 bytes are unreadable, and the error. */
ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
  unsigned long inode = 0;
  int error = 0;
  struct stat status;
  FILE *control = fopen("sector.rc", "r");
  if (control) {
    if (fscanf(control, "%lu %d", &inode, &error) != 2) error = 0;
    fclose(control);
  }
  if (error && !fstat(descriptor, &status) && status.st_ino == inode && offset + (off64_t) length > (status.st_size - 1) / 512 * 512) {
    dprintf(2, "read shim: errno %d\n", error);
    errno = error;
    return -1;
  }
  return syscall(SYS_pread64, descriptor, buffer, length, offset);
}

/* Java's foreign function API finds its functions in the C library itself. Without preadv2, every read is a pread. */
void *dlsym(void *library, const char *name) {
  if (!strcmp(name, "pread")) return pread64;
  if (!strcmp(name, "preadv2")) return NULL;
  void *(*find_symbol)(void *, const char *) = dlvsym(RTLD_NEXT, "dlsym", "GLIBC_2.34");
  return find_symbol(library, name);
}
"""


def set_read_error(cluster: Cluster, path: str, error_number: int) -> None:
    """An error_number of 0 ends the fault."""
    write_control_file(cluster, "home-0", "sector.rc", f"{os.stat(path).st_ino} {error_number}")


def run_with_read_errors(scenario: Callable[[Cluster], tuple[bool, str]]) -> None:
    compiler = shutil.which(os.environ.get("CC", "cc"))
    if compiler is None:
        skip_case("no C compiler was found: install cc or set CC")
    with tempfile.TemporaryDirectory(prefix="convoy-shim-") as build_directory:
        library = build_directory + "/sector_shim.so"
        if subprocess.run([compiler, "-shared", "-fPIC", "-x", "c", "-", "-o", library], input=SHIM_SOURCE, text=True).returncode:
            raise SystemExit(2)
        os.environ["LD_PRELOAD"] = library
        run_fault_scenario(scenario, 1, 1)

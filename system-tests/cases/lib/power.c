/* The library that power.py preloads into a node. It records what is fsynced, and injects faults. */
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
#define MAX_DESCRIPTORS 65536
static const char *root, *shadow;
static int skips_fsync, checks_writes;
static pthread_mutex_t fault_lock = PTHREAD_MUTEX_INITIALIZER, directory_lock = PTHREAD_MUTEX_INITIALIZER;
static char last_rule[512];
static long match_count;
static char is_synchronous[MAX_DESCRIPTORS];
static off_t dirty_start[MAX_DESCRIPTORS], dirty_end[MAX_DESCRIPTORS];

__attribute__((constructor)) static void read_environment(void) {
  root = getenv("POWER_ROOT"); shadow = getenv("POWER_SHADOW");
  skips_fsync = getenv("POWER_SKIP_FSYNC") != NULL; checks_writes = getenv("POWER_WRITE_FAULTS") != NULL;
}
static int is_tracked(const char *path) { return root && path && !strncmp(path, root, strlen(root)); }
static int read_path(int descriptor, char *path) {
  char link[64]; snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  ssize_t length = readlink(link, path, 4095); path[length < 0 ? 0 : length] = 0;
  return is_tracked(path);
}
static void stop_process(void) { kill(getpid(), SIGSTOP); }
/* Returns 0, an errno value, or -1 if the caller must stop after the call. */
static int check_fault(const char *call, const char *path) {
  char text[512] = {0}, action[32], name[32], part[256]; long skip_count; int result = 0, stops = 0, hangs = 0;
  if (!is_tracked(path)) return 0;
  int control = syscall(SYS_openat, AT_FDCWD, "fault.rc", O_RDONLY);
  if (control < 0) return 0;
  ssize_t length = read(control, text, sizeof text - 1); close(control);
  if (length <= 0 || sscanf(text, "%31s %31s %ld %255s", action, name, &skip_count, part) != 4) return 0;
  if ((strcmp(name, "any") && strcmp(name, call)) || !strstr(path + strlen(root), part)) return 0;
  pthread_mutex_lock(&fault_lock);
  if (strcmp(text, last_rule)) { strcpy(last_rule, text); match_count = 0; }
  if (match_count++ == skip_count) {
    syscall(SYS_unlinkat, AT_FDCWD, "fault.rc", 0);
    dprintf(2, "fault library: %s at %s of %s\n", action, call, path);
    result = !strcmp(action, "eio") ? EIO : !strcmp(action, "enospc") ? ENOSPC : !strcmp(action, "stop_after") ? -1 : 0;
    stops = !strcmp(action, "stop"); hangs = !strcmp(action, "hang");
  }
  pthread_mutex_unlock(&fault_lock);
  if (stops) stop_process();
  if (hangs) {
    close(syscall(SYS_openat, AT_FDCWD, "fault.hang", O_WRONLY | O_CREAT, 0644));
    while (!access("fault.hang", F_OK)) usleep(1000);
  }
  return result;
}
static int format_key(int directory, const char *name, char *key) {
  struct statx status;
  if (statx(directory, name, *name ? AT_SYMLINK_NOFOLLOW : AT_EMPTY_PATH, STATX_BASIC_STATS | STATX_BTIME, &status)) return 0;
  sprintf(key, "%c%llu-%lld.%09u", S_ISDIR(status.stx_mode) ? 'd' : 'f', (unsigned long long) status.stx_ino,
          (long long) status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
  return 1;
}
static void copy_range(int source, int target, off_t start, off_t end) {
  char buffer[65536];
  for (ssize_t length; start < end && (length = pread(source, buffer, end - start < sizeof buffer ? end - start : sizeof buffer, start)) > 0; start += length)
    syscall(SYS_pwrite64, target, buffer, length, start);
}
static void record_sync(int descriptor, const char *path) {
  char key[80], link[64], target[4300], temporary[4400];
  if (!shadow || !format_key(descriptor, "", key)) return;
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  snprintf(target, sizeof target, "%s/%s", shadow, key);
  snprintf(temporary, sizeof temporary, "%s.%ld.new", target, syscall(SYS_gettid));
  if (key[0] == 'd') {
    pthread_mutex_lock(&directory_lock);
    DIR *directory = opendir(link);
    int output = syscall(SYS_openat, AT_FDCWD, temporary, O_WRONLY | O_CREAT | O_TRUNC, 0644);
    for (struct dirent *entry; directory && (entry = readdir(directory));)
      if (strcmp(entry->d_name, ".") && strcmp(entry->d_name, "..") && format_key(dirfd(directory), entry->d_name, key))
        dprintf(output, "%s %s\n", key, entry->d_name);
    if (directory) closedir(directory);
    close(output); syscall(SYS_renameat, AT_FDCWD, temporary, AT_FDCWD, target);
    pthread_mutex_unlock(&directory_lock);
    return;
  }
  int source = syscall(SYS_openat, AT_FDCWD, link, O_RDONLY);
  off_t size = lseek(source, 0, SEEK_END);
  /* The write-ahead log is written only with pwrite, so its dirty range is known. */
  int output = strstr(path, "/wal/") ? syscall(SYS_openat, AT_FDCWD, target, O_WRONLY) : -1;
  if (output >= 0) copy_range(source, output, dirty_start[descriptor], dirty_end[descriptor]);
  else {
    output = syscall(SYS_openat, AT_FDCWD, temporary, O_WRONLY | O_CREAT | O_TRUNC, 0644);
    copy_range(source, output, 0, size); syscall(SYS_renameat, AT_FDCWD, temporary, AT_FDCWD, target);
  }
  dirty_start[descriptor] = dirty_end[descriptor] = 0;
  close(output); close(source);
}
#define RUN_CALL(name, path, expression) \
  int fault = check_fault(name, path); if (fault > 0) { errno = fault; return -1; } \
  long result = (expression); int saved = errno; if (fault < 0) stop_process(); errno = saved; return result;
static int sync_file(int descriptor, long number, const char *path) {
  if (skips_fsync && strstr(path, "/wal/0")) return 0;
  if (shadow) { record_sync(descriptor, path); return 0; }
  return syscall(number, descriptor);
}
static int sync_descriptor(int descriptor, long number) {
  char path[4096]; if (!read_path(descriptor, path)) return syscall(number, descriptor);
  RUN_CALL("fsync", path, sync_file(descriptor, number, path))
}
int fsync(int descriptor) { return sync_descriptor(descriptor, SYS_fsync); }
int fdatasync(int descriptor) { return sync_descriptor(descriptor, SYS_fdatasync); }
int rename(const char *source, const char *target) { RUN_CALL("rename", target, syscall(SYS_renameat, AT_FDCWD, source, AT_FDCWD, target)) }
int link(const char *source, const char *target) { RUN_CALL("link", target, syscall(SYS_linkat, AT_FDCWD, source, AT_FDCWD, target, 0)) }
int unlink(const char *path) { RUN_CALL("unlink", path, syscall(SYS_unlinkat, AT_FDCWD, path, 0)) }
int rmdir(const char *path) { RUN_CALL("rmdir", path, syscall(SYS_unlinkat, AT_FDCWD, path, AT_REMOVEDIR)) }
int mkdir(const char *path, mode_t mode) { RUN_CALL("mkdir", path, syscall(SYS_mkdirat, AT_FDCWD, path, mode)) }
static int open_file(const char *path, int flags, mode_t mode) {
  int descriptor = syscall(SYS_openat, AT_FDCWD, path, flags, mode);
  if (descriptor >= 0 && descriptor < MAX_DESCRIPTORS) {
    is_synchronous[descriptor] = is_tracked(path) && (flags & O_DSYNC); dirty_start[descriptor] = dirty_end[descriptor] = 0;
  }
  return descriptor;
}
int open(const char *path, int flags, ...) {
  va_list arguments; va_start(arguments, flags); mode_t mode = va_arg(arguments, int); va_end(arguments);
  RUN_CALL(flags & O_CREAT ? "create" : "open", checks_writes || flags & O_CREAT ? path : NULL, open_file(path, flags, mode))
}
int open64(const char *path, int flags, ...) __attribute__((alias("open")));
static ssize_t write_file(int descriptor, const void *buffer, size_t length, off_t offset) {
  ssize_t result = offset < 0 ? syscall(SYS_write, descriptor, buffer, length) : syscall(SYS_pwrite64, descriptor, buffer, length, offset);
  int saved = errno; char path[4096];
  if (result > 0 && descriptor < MAX_DESCRIPTORS) {
    if (offset >= 0 && (!dirty_end[descriptor] || offset < dirty_start[descriptor])) dirty_start[descriptor] = offset;
    if (offset >= 0 && offset + result > dirty_end[descriptor]) dirty_end[descriptor] = offset + result;
    if (is_synchronous[descriptor] && read_path(descriptor, path)) record_sync(descriptor, path);
  }
  errno = saved; return result;
}
static ssize_t write_with_fault(int descriptor, const void *buffer, size_t length, off_t offset) {
  char path[4096];
  RUN_CALL("write", checks_writes && descriptor > 2 && read_path(descriptor, path) ? path : NULL, write_file(descriptor, buffer, length, offset))
}
ssize_t write(int descriptor, const void *buffer, size_t length) { return write_with_fault(descriptor, buffer, length, -1); }
ssize_t pwrite(int descriptor, const void *buffer, size_t length, off_t offset) { return write_with_fault(descriptor, buffer, length, offset); }
ssize_t pwrite64(int descriptor, const void *buffer, size_t length, off_t offset) { return write_with_fault(descriptor, buffer, length, offset); }

#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
/* fsync.rc in the working directory holds a delay in milliseconds. -1 blocks until the file changes. */
static int sync_with_delay(long system_call, int descriptor) {
  for (;;) {
    char text[32] = {0};
    int control = open("fsync.rc", O_RDONLY);
    if (control < 0) break;
    int delay_ms = read(control, text, sizeof text - 1) > 0 ? atoi(text) : 0;
    close(control);
    usleep(delay_ms < 0 ? 20000 : delay_ms * 1000);
    if (delay_ms >= 0) break;
  }
  return syscall(system_call, descriptor);
}
int fsync(int descriptor) { return sync_with_delay(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return sync_with_delay(SYS_fdatasync, descriptor); }

/* Preloaded into a node: while a file named `stuck` lies beside its data folder, a sync of any of
 * its datasets' bytes does not return. Its database syncs as usual. */
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int sync_when_free(long call, int fd) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    char *bytes = readlink(link, path, sizeof path - 1) > 0 ? strstr(path, "/data/bytes") : NULL;
    if (bytes) {
        strcpy(bytes, "/stuck");
        while (access(path, F_OK) == 0) usleep(10000);
    }
    return syscall(call, fd);
}

int fsync(int fd) { return sync_when_free(SYS_fsync, fd); }
int fdatasync(int fd) { return sync_when_free(SYS_fdatasync, fd); }

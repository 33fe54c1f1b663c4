/* Preloaded into a node: while one of these files lies beside its data folder, such calls on its
 * datasets' bytes do not return. A call that waits makes the file `waiting`. Its database works as usual.
 *
 *   stuck              every sync
 *   stuck-large-syncs  syncs of a file of over 2 MiB
 *   stuck-reads        reads that begin in a file's sixth MiB
 *   stuck-writes       writes past a file's first 40 MiB */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#define MIB (1L << 20)

static void wait_while(const char *name, int fd) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    char *bytes = readlink(link, path, sizeof path - 32) > 0 ? strstr(path, "/data/bytes") : NULL;
    while (bytes) {
        strcpy(bytes + 1, name);
        if (access(path, F_OK) != 0) return;
        strcpy(bytes + 1, "waiting");
        close(open(path, O_WRONLY | O_CREAT | O_CLOEXEC, 0644));
        usleep(10000);
    }
}

static int sync_when_free(long call, int fd) {
    struct stat file;
    wait_while("stuck", fd);
    if (fstat(fd, &file) == 0 && file.st_size > 2 * MIB) wait_while("stuck-large-syncs", fd);
    return syscall(call, fd);
}

int fsync(int fd) { return sync_when_free(SYS_fsync, fd); }
int fdatasync(int fd) { return sync_when_free(SYS_fdatasync, fd); }

ssize_t pread64(int fd, void *buffer, size_t len, off64_t offset) {
    if (offset / MIB == 5) wait_while("stuck-reads", fd);
    return syscall(SYS_pread64, fd, buffer, len, offset);
}

ssize_t pwrite64(int fd, const void *buffer, size_t len, off64_t offset) {
    if (offset >= 40 * MIB) wait_while("stuck-writes", fd);
    return syscall(SYS_pwrite64, fd, buffer, len, offset);
}

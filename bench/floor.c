/* The least that a sandboxed task costs: `floor TINY_PROGRAM FOLDER` starts it 10,000 times, one after
 * another, each in a Landlock domain of its own. It reads and deletes each output, and checks nothing. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/landlock.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { RUNS = 10000 };

int main(int count, char **words) {
    struct landlock_ruleset_attr all = {.handled_access_fs = LANDLOCK_ACCESS_FS_EXECUTE};
    int ruleset = syscall(SYS_landlock_create_ruleset, &all, sizeof all, 0), status;
    struct landlock_path_beneath_attr rule = {all.handled_access_fs, open("/", O_PATH)};
    if (count != 3 || chdir(words[2]) || prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) ||
        syscall(SYS_landlock_add_rule, ruleset, LANDLOCK_RULE_PATH_BENEATH, &rule, 0))
        return 2;
    struct timespec began, ended;
    char bytes[100];
    clock_gettime(CLOCK_MONOTONIC, &began);
    for (int run = 0; run < RUNS; run++) {
        if (!vfork()) {
            if (!syscall(SYS_landlock_restrict_self, ruleset, 0))
                execle(words[1], words[1], "output", "text", NULL, NULL);
            _exit(1);
        }
        if (wait(&status) < 0 || status) return 1;
        int output = open("output", O_RDONLY);
        if (read(output, bytes, sizeof bytes) != sizeof bytes || close(output) || unlink("output")) return 1;
    }
    clock_gettime(CLOCK_MONOTONIC, &ended);
    printf("floor, one slot: %.0f/s\n", RUNS / (ended.tv_sec - began.tv_sec + (ended.tv_nsec - began.tv_nsec) / 1e9));
}

// Makes each sync of a process stall for 0.47 s, while the file that STALL_WHILE names exists.

#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int stall(long call, int file) {
    const char *marker = getenv("STALL_WHILE");
    if (marker && access(marker, F_OK) == 0)
        usleep(470000);
    return syscall(call, file);
}

int fsync(int file) { return stall(SYS_fsync, file); }
int fdatasync(int file) { return stall(SYS_fdatasync, file); }

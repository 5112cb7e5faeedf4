/* A preloaded library that reports writes, syncs and evictions to the `Machine` of disk_model.py. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>
#define NEXT(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

/* Returns the errno with which the call must fail, or 0. */
static int report_call(const char *operation, int fd, long offset, long length) {
    struct stat status;
    if (fd < 3 || fstat(fd, &status) || !(S_ISREG(status.st_mode) || S_ISDIR(status.st_mode))) return 0;
    struct sockaddr_un address = {AF_UNIX};
    snprintf(address.sun_path, sizeof address.sun_path, "%s", getenv("DISK_MODEL_SOCKET"));
    char message[128];
    unsigned char reply = 0;
    int connection = socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0);
    if (!connect(connection, (struct sockaddr *)&address, sizeof address)) {
        int byte_count = sprintf(message, "%s %d %d %ld %ld", operation, getpid(), fd, offset, length);
        send(connection, message, byte_count, MSG_NOSIGNAL);
        while (recv(connection, &reply, 1, 0) < 0 && errno == EINTR) {}
    }
    close(connection);
    return reply;
}

int fsync(int fd) {
    int error = report_call("sync", fd, 0, 0);
    return error ? (errno = error, -1) : 0;
}

int fdatasync(int fd) { return fsync(fd); }

ssize_t write(int fd, const void *bytes, size_t length) {
    ssize_t count = NEXT(write)(fd, bytes, length);
    if (count > 0) report_call("write", fd, lseek(fd, 0, SEEK_CUR) - count, count);
    return count;
}

ssize_t pwrite64(int fd, const void *bytes, size_t length, off64_t offset) {
    ssize_t count = NEXT(pwrite64)(fd, bytes, length, offset);
    if (count > 0) report_call("write", fd, offset, count);
    return count;
}

ssize_t pwrite(int fd, const void *bytes, size_t length, off_t offset) { return pwrite64(fd, bytes, length, offset); }

ssize_t pread64(int fd, void *bytes, size_t length, off64_t offset) {
    int error = report_call("read", fd, offset, length);
    return error ? (errno = error, -1) : NEXT(pread64)(fd, bytes, length, offset);
}

int posix_fadvise64(int fd, off64_t offset, off64_t length, int advice) {
    return advice == POSIX_FADV_DONTNEED ? report_call("evict", fd, offset, length) : 0;
}

int posix_fadvise(int fd, off_t offset, off_t length, int advice) { return posix_fadvise64(fd, offset, length, advice); }

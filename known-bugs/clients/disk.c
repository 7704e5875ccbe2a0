/* A faulty disk for one process, loaded with LD_PRELOAD. Only files under $DISK_DIR are affected.
 *
 * DISK_EIO=read:NAME:N    The Nth read of a file whose name starts with NAME fails with EIO, once. Nothing on the disk changes.
 *                         Also write:NAME:N and sync:NAME:N.
 * DISK_RUN=N              That many calls in a row fail, and not one.
 * DISK_BYTES=N            The folder's files may hold N bytes in all. Writes past that fail with ENOSPC, and statvfs agrees.
 * DISK_SHADOW=FOLDER      Each fsync copies the file, or the folder's names, there: that is what a power cut would keep.
 * DISK_KILL=N             The process is killed just before its Nth write, fsync, truncate, rename or unlink.
 * DISK_GRAVE=FILE         Gets the bytes that a truncation gives back to the file system, as they were then.
 * DISK_LOG=FILE           Gets a line for each fault, and for each counted call if DISK_TRACE is set.
 */
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#define REAL(f) static __typeof__(f) *real; if (!real) real = dlsym(RTLD_NEXT, #f)

static int under(const char *path) {
  const char *dir = getenv("DISK_DIR");
  size_t n = dir ? strlen(dir) : 0;
  return n && !strncmp(path, dir, n) && (path[n] == '/' || !path[n]);
}

static int ours(int fd, char *path) {
  char link[40];
  int saved = errno;
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  ssize_t n = readlink(link, path, 1023);
  errno = saved;
  path[n < 0 ? 0 : n] = 0;
  return under(path);
}

static void note(const char *what, const char *path, long at) {
  char line[1200];
  int fd = getenv("DISK_LOG") ? open(getenv("DISK_LOG"), O_WRONLY | O_APPEND | O_CREAT, 0600) : -1;
  if (fd >= 0) {
    syscall(SYS_write, fd, line, snprintf(line, sizeof line, "%s %s %ld\n", what, strrchr(path, '/') + 1, at));
    close(fd);
  }
}

static int fails(const char *kind, const char *path, long at) {
  static int seen;
  char want[16], name[64];
  int nth;
  if (getenv("DISK_TRACE")) note(kind, path, at);
  if (!getenv("DISK_EIO") || sscanf(getenv("DISK_EIO"), "%15[^:]:%63[^:]:%d", want, name, &nth) != 3) return 0;
  if (strcmp(want, kind) || (strcmp(name, "*") && strncmp(strrchr(path, '/') + 1, name, strlen(name)))) return 0;
  int past = __sync_add_and_fetch(&seen, 1) - nth;
  if (past < 0 || past >= (getenv("DISK_RUN") ? atoi(getenv("DISK_RUN")) : 1)) return 0;
  note("EIO", path, at);
  errno = EIO;
  return 1;
}

static void step(const char *path) {
  static int steps;
  if (getenv("DISK_KILL") && __sync_add_and_fetch(&steps, 1) == atoi(getenv("DISK_KILL"))) {
    note("KILL", path, steps);
    kill(getpid(), SIGKILL);
    pause();
  }
}

static long room(void) {
  long left = atol(getenv("DISK_BYTES"));
  DIR *dir = opendir(getenv("DISK_DIR"));
  struct stat s;
  for (struct dirent *e; dir && (e = readdir(dir));)
    if (!fstatat(dirfd(dir), e->d_name, &s, 0) && S_ISREG(s.st_mode)) left -= s.st_size;
  if (dir) closedir(dir);
  return left < 0 ? 0 : left;
}

/* How many of these bytes may be written, or -1. */
static ssize_t allowed(int fd, size_t n, off_t at) {
  char path[1024];
  struct stat s;
  if (!ours(fd, path)) return n;
  if (at < 0) at = lseek(fd, 0, SEEK_CUR);
  step(path);
  if (fails("write", path, at)) return -1;
  if (!getenv("DISK_BYTES") || fstat(fd, &s) || at + (off_t)n <= s.st_size) return n;
  long fits = s.st_size + room() - at;
  if (fits > 0) return fits < (long)n ? fits : (long)n;
  note("ENOSPC", path, at);
  errno = ENOSPC;
  return -1;
}

static void keep(int fd, const char *path) {
  char to[1200], draft[1210], buffer[65536];
  struct stat s;
  struct statx x;
  if (!getenv("DISK_SHADOW") || fstat(fd, &s)) return;
  statx(fd, "", AT_EMPTY_PATH, STATX_BTIME, &x);
  if (S_ISDIR(s.st_mode)) snprintf(to, sizeof to, "%s/names", getenv("DISK_SHADOW"));
  else snprintf(to, sizeof to, "%s/%lu-%lld.%09u", getenv("DISK_SHADOW"), s.st_ino, x.stx_btime.tv_sec, x.stx_btime.tv_nsec);
  snprintf(draft, sizeof draft, "%s.new", to);
  int out = open(draft, O_WRONLY | O_CREAT | O_TRUNC, 0600);
  if (S_ISDIR(s.st_mode)) {
    DIR *dir = opendir(path);
    for (struct dirent *e; dir && (e = readdir(dir));)
      if (!statx(dirfd(dir), e->d_name, 0, STATX_BTIME | STATX_INO | STATX_TYPE, &x) && S_ISREG(x.stx_mode))
        dprintf(out, "%s %llu-%lld.%09u\n", e->d_name, x.stx_ino, x.stx_btime.tv_sec, x.stx_btime.tv_nsec);
    if (dir) closedir(dir);
  } else {
    ssize_t n;
    for (off_t at = 0; (n = syscall(SYS_pread64, fd, buffer, sizeof buffer, at)) > 0; at += n) syscall(SYS_write, out, buffer, n);
  }
  close(out);
  syscall(SYS_renameat, AT_FDCWD, draft, AT_FDCWD, to);
}

static int synced(int fd, int (*real)(int)) {
  char path[1024];
  if (!ours(fd, path)) return real(fd);
  step(path);
  if (fails("sync", path, 0)) return -1;
  keep(fd, path);
  return real(fd);
}

static int unreadable(int fd, off_t at) {
  char path[1024];
  return ours(fd, path) && fails("read", path, at < 0 ? lseek(fd, 0, SEEK_CUR) : at);
}

ssize_t read(int fd, void *b, size_t n) { REAL(read); return unreadable(fd, -1) ? -1 : real(fd, b, n); }
ssize_t pread(int fd, void *b, size_t n, off_t at) { REAL(pread); return unreadable(fd, at) ? -1 : real(fd, b, n, at); }
ssize_t pread64(int fd, void *b, size_t n, off64_t at) { REAL(pread64); return unreadable(fd, at) ? -1 : real(fd, b, n, at); }
ssize_t write(int fd, const void *b, size_t n) { REAL(write); ssize_t k = allowed(fd, n, -1); return k < 0 ? -1 : real(fd, b, k); }
ssize_t pwrite(int fd, const void *b, size_t n, off_t at) { REAL(pwrite); ssize_t k = allowed(fd, n, at); return k < 0 ? -1 : real(fd, b, k, at); }
ssize_t pwrite64(int fd, const void *b, size_t n, off64_t at) { REAL(pwrite64); ssize_t k = allowed(fd, n, at); return k < 0 ? -1 : real(fd, b, k, at); }
int fsync(int fd) { REAL(fsync); return synced(fd, real); }
int fdatasync(int fd) { REAL(fdatasync); return synced(fd, real); }
int unlink(const char *path) { REAL(unlink); if (under(path)) step(path); return real(path); }
int rename(const char *from, const char *to) { REAL(rename); if (under(to)) step(to); return real(from, to); }

static void bury(int fd, off_t at) {
  char buffer[65536];
  int out = open(getenv("DISK_GRAVE"), O_WRONLY | O_APPEND | O_CREAT, 0600);
  for (ssize_t n; (n = syscall(SYS_pread64, fd, buffer, sizeof buffer, at)) > 0; at += n) syscall(SYS_write, out, buffer, n);
  close(out);
}

static int cannot_grow(int fd, off_t size) {
  char path[1024];
  struct stat s;
  if (!ours(fd, path)) return 0;
  step(path);
  if (getenv("DISK_GRAVE")) bury(fd, size);
  if (!getenv("DISK_BYTES") || fstat(fd, &s) || size <= s.st_size + room()) return 0;
  errno = ENOSPC;
  return 1;
}
int ftruncate(int fd, off_t n) { REAL(ftruncate); return cannot_grow(fd, n) ? -1 : real(fd, n); }
int ftruncate64(int fd, off64_t n) { REAL(ftruncate64); return cannot_grow(fd, n) ? -1 : real(fd, n); }

int statvfs64(const char *path, struct statvfs64 *s) {
  REAL(statvfs64);
  int result = real(path, s);
  if (!result && under(path) && getenv("DISK_BYTES")) {
    s->f_bsize = s->f_frsize = 4096;
    s->f_blocks = atol(getenv("DISK_BYTES")) / 4096;
    s->f_bfree = s->f_bavail = room() / 4096;
  }
  return result;
}

"""A gateway's user has a disk quota with 4 MB left, on a disk with plenty free. Cai's app keeps offering a photo of 6 MB. As on a disk that is that full, the
store must fail once, and then save texts at once. A preloaded library gives EDQUOT, so this needs `cc`. In the control the photo has 2 MB."""

import os
import subprocess
import time

from apps import app, page, resident, send
from nodes import node_status
from regions import gateway, region
from rig import CONTROL, TMP, finish, spawn, until

QUOTA = r"""
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static int is_over(int fd, size_t more) {
    char link[40], path[999] = "";
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, 998) < 0 || strncmp(path, DATA, strlen(DATA))) return 0;
    DIR *folder = opendir(DATA);
    struct stat it;
    for (struct dirent *entry; (entry = readdir(folder));)
        if (!fstatat(dirfd(folder), entry->d_name, &it, 0) && S_ISREG(it.st_mode)) more += it.st_size;
    closedir(folder);
    return more > 4000000 && (errno = EDQUOT);
}
ssize_t write(int fd, const void *bytes, size_t n) { return is_over(fd, n) ? -1 : syscall(SYS_write, fd, bytes, n); }
ssize_t pwrite64(int fd, const void *bytes, size_t n, off64_t at) {
    return is_over(fd, n) ? -1 : syscall(SYS_pwrite64, fd, bytes, n, at);
}
"""
region(gateway("quay", 0))
flags = ["-shared", "-fPIC", f'-DDATA="{TMP}/cove/nodes/quay/data"', "-o", "quota.so", "-xc", "-"]
subprocess.run(["cc", *flags], input=QUOTA, text=True, check=True)
ana, ben, cai, dee = (resident(who, "quay") for who in ("ana", "ben", "cai", "dee"))
spawn("quay", "node", "cove/nodes/quay/node.toml", env={**os.environ, "LD_PRELOAD": TMP + "/quota.so"})
assert until(lambda: node_status(0), 30)
page("ana", 0), page("cai", 1)
assert send("ana", ben, "All well", "saved")
with open("roof.bin", "wb") as photo:
    photo.write(os.urandom(2_000_000 if CONTROL else 6_000_000))
app("cai", "send", "--to", dee, "--file", "roof.bin", "--until", "waiting")
time.sleep(30)
is_saved = []
for _ in range(10):
    is_saved.append(send("ana", ben, "The road is open", "saved", 5))
    time.sleep(2)
with open("quay.log") as log:
    failures = log.read().count("os error 122")
finish(
    all(is_saved) and failures <= 2,
    "each of 10 texts is saved within 5 s, and the store fails at most twice",
    f"{sum(is_saved)} were, and it failed {failures} times",
)

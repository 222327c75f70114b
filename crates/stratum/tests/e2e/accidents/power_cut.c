/* Preloaded into a node in place of a disk. It appends to $DISK/journal what each fsync has made durable,
 * and no more, and each deletion, which a disk may make durable at any time:
 *
 *   file INODE LENGTH                  the file itself is kept as $DISK/INODE
 *   directory PATH NAME:INODE ...      a directory's INODE is "/"
 *   delete PATH
 *
 * Tabs divide the fields. */
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

/* A line appears whole or not at all, whichever process writes it and whenever that is killed. */
static FILE *begin(void) {
    static char buffer[1 << 20];
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s/journal", getenv("DISK"));
    FILE *journal = fopen(path, "ae");
    if (!journal || flock(fileno(journal), LOCK_EX) != 0) abort();
    setvbuf(journal, buffer, _IOFBF, sizeof buffer);
    return journal;
}

static int end(FILE *journal) {
    fputc('\n', journal);
    if (fflush(journal) != 0 || flock(fileno(journal), LOCK_UN) != 0) abort();
    return fclose(journal);
}

int fsync(int descriptor) {
    char link[64], path[PATH_MAX] = "";
    struct stat it;
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (fstat(descriptor, &it) != 0 || readlink(link, path, sizeof path - 1) < 0) abort();
    FILE *journal = begin();
    if (!S_ISDIR(it.st_mode)) {
        /* This also keeps its inode from being given to another. */
        snprintf(path, sizeof path, "%s/%lu", getenv("DISK"), it.st_ino);
        linkat(AT_FDCWD, link, AT_FDCWD, path, AT_SYMLINK_FOLLOW);
        fprintf(journal, "file\t%lu\t%ld", it.st_ino, it.st_size);
        return end(journal);
    }
    fprintf(journal, "directory\t%s", path);
    DIR *directory = opendir(link);
    for (struct dirent *entry; (entry = readdir(directory));) {
        if (entry->d_name[0] == '.' || fstatat(descriptor, entry->d_name, &it, 0) != 0) continue;
        fprintf(journal, S_ISDIR(it.st_mode) ? "\t%s:/" : "\t%s:%lu", entry->d_name, it.st_ino);
    }
    closedir(directory);
    return end(journal);
}

int unlink(const char *path) {
    FILE *journal = begin();
    fprintf(journal, "delete\t%s", path);
    end(journal);
    return unlinkat(AT_FDCWD, path, 0);
}

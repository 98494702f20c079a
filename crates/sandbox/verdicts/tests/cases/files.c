/* Reads its files in each way that the C library offers. A check that fails aborts, and names itself. */
#include <assert.h>
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <glob.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

static FILE *kept, *log_file;

static void streams(void) {
    char word[16], *line = 0;
    size_t room = 0;
    int number;
    FILE *file = fopen("/etc/app/../app//./app.conf", "r");
    assert(fscanf(file, "%s %d", word, &number) == 2 && !strcmp(word, "limit") && number == 12);
    assert(fgetc(file) == '\n' && ungetc('#', file) == '#' && ftell(file) == 8);
    assert(fgets(word, 4, file) && !strcmp(word, "#na"));
    assert(getline(&line, &room, file) == 11 && !strcmp(line, "me \"a@b\\c\"\n") && !feof(file));
    assert(fread(word, 1, 16, file) == 3 && !memcmp(word, "\0\377z", 3) && feof(file));
    assert(!fgets(word, 4, file) && fscanf(file, "%d", &number) == EOF);
    assert(!fseek(file, -1, SEEK_END) && getc(file) == 'z' && getc(file) == EOF);
    rewind(file);
    assert(!feof(file) && getc(file) == 'l' && !fclose(file));
    assert(getc(fmemopen("xy", 2, "r")) == 'x');
}

static void descriptors(void) {
    char bytes[8];
    struct stat status;
    int file = open("etc/app/app.conf", O_RDONLY | O_CLOEXEC), copy = dup(file);
    assert(file > 2 && !fstat(file, &status) && S_ISREG(status.st_mode) && status.st_size == 25);
    assert(read(file, bytes, 3) == 3 && readv(copy, &(struct iovec){bytes + 3, 2}, 1) == 2 && !memcmp(bytes, "limit", 5));
    assert(pread(file, bytes, 8, 24) == 1 && lseek(file, 0, SEEK_CUR) == 5 && write(file, "x", 1) < 0);
    assert(!memcmp(mmap(0, 25, PROT_READ, MAP_PRIVATE, file, 0), "limit 12", 8));
    assert(!close(file) && getc(fdopen(copy, "r")) == ' ' && open("/etc/app/app.conf", O_RDONLY) == file);
    assert(!access("/etc/app/app.conf", R_OK) && stat("/etc/app/app.conf/", &status) && errno == ENOTDIR);
    int modes[] = {O_RDONLY, O_WRONLY, O_RDWR};
    for (int mode = 0; mode < 3; mode++) assert(open("/dev/null", modes[mode]) > 2);
    file = open("/dev/null", O_RDWR);
    assert(write(file, "abc", 3) == 3 && !read(file, bytes, 8) && !fcntl(file, F_SETFD, FD_CLOEXEC));
}

static void absent(void) {
    struct stat status;
    assert(open("/etc/app/passwd", O_RDONLY) < 0 && errno == ENOENT && stat("/etc/app/site", &status) && !fopen("/etc/app/passwd", "r+"));
    assert(open("/etc/app/none", O_WRONLY) < 0);
}

static void folders(void) {
    struct stat status;
    glob_t found;
    assert(!stat("/etc/app/", &status) && S_ISDIR(status.st_mode));
    DIR *folder = opendir("/etc/app");
    int files = 0, subfolders = 0;
    for (struct dirent *entry; (entry = readdir(folder));) files += !strcmp(entry->d_name, "app.conf"), subfolders += entry->d_type == DT_DIR;
    assert(files == 1 && subfolders == 3);
    assert(!closedir(folder) && !opendir("/etc/app/app.conf"));
    assert(!glob("/etc/app/*/*.conf", 0, 0, &found) && found.gl_pathc == 2 && !strcmp(found.gl_pathv[1], "/etc/app/sites/b.conf"));
    globfree(&found);
    assert(!chdir("/etc/app") && fopen("sites/a.conf", "r") && !chdir("/"));
}

int LLVMFuzzerInitialize(int *count, char ***words) {
    streams(), descriptors(), folders();
#ifndef HAS_UNLISTED
    absent();
#endif
    assert((kept = fopen("/etc/app/app.conf", "r")) && (log_file = fopen("/var/log/app.log", "a")));
    assert(open("/etc/services", O_RDONLY) < 0 && errno == ENOENT && access("/etc/ap", F_OK) && close(900) && errno == EBADF);
    assert(fopen("/srv/logs/app/errors", "a"));
    return 0;
}

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    char *buffer = malloc(10);
    streams(), descriptors(), absent(), folders();
    assert(getc(kept) == 'l' && fprintf(log_file, "%zu\n", size) == 2);
    /* The sandbox cannot know whether a server has these. */
    if (*data == '?') fopen((char *[]){"/etc/services", "/etc/ap", "/etc/app/../x", "x"}[data[1]], "r");
    if (*data == 'r') read(open("/etc/app/app.conf", O_RDONLY), buffer, data[1]);
    if (*data == 'f') fread(buffer, 1, data[1], kept);
    if (*data == 'w') fwrite(buffer, 1, data[1], log_file);
    /* Only a request that passes all the checks above can trip this fault. */
    return *data == 'e' && buffer[data[1] - 1];
}

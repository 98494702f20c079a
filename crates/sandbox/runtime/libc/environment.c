/* The environment, which starts with the variables that every service is given. */
#include <cordon.h>
#include <errno.h>
#include <stdlib.h>
#include <string.h>

static char *no_words[1];
/* A program may write to these. */
static char path[] = "PATH=/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin", home[] = "HOME=/",
            user[] = "USER=service", login[] = "LOGNAME=service", shell[] = "SHELL=/bin/false";
static char *first_words[] = {path, home, user, login, shell, 0};
char **environ = first_words;

/* Returns the entry for a name, or else the null entry that ends the list. */
static char **entry_for(const char *name, size_t size) {
    char **entry = environ ? environ : no_words;
    while (*entry && (strncmp(*entry, name, size) || (*entry)[size] != '=')) entry++;
    return entry;
}

static int is_name(const char *name) { return name && *name && !strchr(name, '=') ? 1 : (errno = EINVAL, 0); }

char *getenv(const char *name) {
    char *entry = *entry_for(name, strlen(name));
    return entry ? entry + strlen(name) + 1 : 0;
}
char *secure_getenv(const char *name) { return getenv(name); }

int unsetenv(const char *name) {
    if (!is_name(name)) return -1;
    for (char **entry = entry_for(name, strlen(name)); *entry; entry++) *entry = entry[1];
    return 0;
}

/* Nothing is freed, since the program may still hold the old list or the old value. */
int putenv(char *setting) {
    if (!strchr(setting, '=')) return unsetenv(setting);
    char **entry = entry_for(setting, strcspn(setting, "=")), **old = environ ? environ : no_words;
    if (*entry) return *entry = setting, 0;
    environ = memcpy(cordon_allocate_zeroed((entry - old + 2) * sizeof *old), old, (entry - old) * sizeof *old);
    return environ[entry - old] = setting, 0;
}

int setenv(const char *name, const char *value, int replaces) {
    if (!is_name(name)) return -1;
    if (!replaces && *entry_for(name, strlen(name))) return 0;
    char *setting = cordon_allocate(strlen(name) + strlen(value) + 2, 0);
    return strcpy(stpcpy(stpcpy(setting, name), "="), value), putenv(setting);
}

int clearenv(void) { return environ = 0, 0; }

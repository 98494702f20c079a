/* The calendar. The zone is UTC. */
#include <cordon.h>
#include <ctype.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { DAY = 86400 };
long timezone;

double difftime(time_t later, time_t earlier) { return (double)later - earlier; }
void tzset(void) {}

/* Returns the name by which the program knows UTC. */
static const char *require_utc(void) {
    const char *zone = getenv("TZ");
    if (zone && (!strcmp(zone, "GMT") || !strcmp(zone, "GMT0"))) return "GMT";
    if (zone && *zone && strcmp(zone, "UTC") && strcmp(zone, "UTC0")) cordon_diverge("a time zone other than UTC");
    return "UTC";
}

static long floor_divide(long a, long b) { return a / b - (a % b < 0); }

/* Returns the days from 1970 to the first of a month. Years start in March here, which puts leap
 * days last. */
static long days_before(long year, long month) {
    long carry = floor_divide(month - 2, 12);
    year += carry, month -= 2 + carry * 12;
    long leap_days = floor_divide(year, 4) - floor_divide(year, 100) + floor_divide(year, 400);
    return year * 365 + leap_days + (153 * month + 2) / 5 - 719468;
}

struct tm *gmtime_r(const time_t *time, struct tm *to) {
    long days = floor_divide(*time, DAY), seconds = *time - days * DAY, month = 11;
    long year = 1971 + floor_divide(days * 400, 146097);
    while (days_before(year, 0) > days) year--;
    while (days_before(year, month) > days) month--;
    if (year - 1900 != (int)(year - 1900)) return errno = EOVERFLOW, NULL;
    *to = (struct tm){
        .tm_sec = seconds % 60, .tm_min = seconds / 60 % 60, .tm_hour = seconds / 3600,
        .tm_mday = days - days_before(year, month) + 1, .tm_mon = month, .tm_year = year - 1900,
        .tm_wday = (days % 7 + 11) % 7, .tm_yday = days - days_before(year, 0), .tm_zone = "GMT",
    };
    return to;
}
struct tm *localtime_r(const time_t *time, struct tm *to) { return require_utc(), gmtime_r(time, to) ? to->tm_zone = require_utc(), to : 0; }
static struct tm shared_time;
struct tm *gmtime(const time_t *time) { return gmtime_r(time, &shared_time); }
struct tm *localtime(const time_t *time) { return localtime_r(time, &shared_time); }

static time_t seconds_of(const struct tm *t) {
    return (days_before(t->tm_year + 1900L, t->tm_mon) + t->tm_mday - 1) * DAY + t->tm_hour * 3600L + t->tm_min * 60L + t->tm_sec;
}
/* Where there is no summer time, glibc takes it to be one hour ahead. */
static time_t local_seconds_of(const struct tm *t) { return require_utc(), seconds_of(t) - 3600 * (t->tm_isdst > 0); }

time_t timegm(struct tm *t) {
    time_t time = seconds_of(t);
    return gmtime_r(&time, t) ? time : -1;
}
time_t mktime(struct tm *t) {
    time_t time = local_seconds_of(t);
    return localtime_r(&time, t) ? time : -1;
}

static const char *const DAYS[] = {"Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"};
static const char *const MONTHS[] = {"January", "February", "March",     "April",   "May",      "June",
                                     "July",    "August",   "September", "October", "November", "December"};

/* Returns the week of ISO 8601, which belongs to the year of its Thursday. */
static int iso_week(const struct tm *t, long *year) {
    long thursday = days_before(*year = t->tm_year + 1900L, 0) + t->tm_yday - (t->tm_wday + 6) % 7 + 3;
    *year += (thursday >= days_before(*year + 1, 0)) - (thursday < days_before(*year, 0));
    return (thursday - days_before(*year, 0)) / 7 + 1;
}

/* Prints one conversion. `flag` is 0, or the "-", "_" or "0" that replaces its usual padding. */
static size_t convert(char to[96], int letter, int flag, const struct tm *t) {
#define NUMBER(padding, width, value) \
    sprintf(to, (flag ? flag : padding) == '0' ? "%0*ld" : "%*ld", flag == '-' ? 0 : width, (long)(value))
    const char *day = t->tm_wday < 7u ? DAYS[t->tm_wday] : "?", *month = t->tm_mon < 12u ? MONTHS[t->tm_mon] : "?";
    long year = t->tm_year + 1900L, hour = t->tm_hour > 12 ? t->tm_hour - 12 : t->tm_hour ? t->tm_hour : 12;
    switch (letter) {
    case 'a': return sprintf(to, "%.3s", day);
    case 'A': return sprintf(to, "%s", day);
    case 'b': case 'h': return sprintf(to, "%.3s", month);
    case 'B': return sprintf(to, "%s", month);
    case 'c': return strftime(to, 96, "%a %b %e %T %Y", t);
    case 'C': return NUMBER('0', 1, floor_divide(year, 100));
    case 'd': return NUMBER('0', 2, t->tm_mday);
    case 'D': case 'x': return strftime(to, 96, "%m/%d/%y", t);
    case 'e': return NUMBER('_', 2, t->tm_mday);
    case 'F': return strftime(to, 96, "%Y-%m-%d", t);
    case 'g': return iso_week(t, &year), NUMBER('0', 2, (year % 100 + 100) % 100);
    case 'G': return iso_week(t, &year), NUMBER('0', 1, year);
    case 'H': case 'k': return NUMBER(letter == 'H' ? '0' : '_', 2, t->tm_hour);
    case 'I': case 'l': return NUMBER(letter == 'I' ? '0' : '_', 2, hour);
    case 'j': return NUMBER('0', 3, t->tm_yday + 1);
    case 'm': return NUMBER('0', 2, t->tm_mon + 1);
    case 'M': return NUMBER('0', 2, t->tm_min);
    case 'n': return sprintf(to, "\n");
    case 'p': return sprintf(to, t->tm_hour < 12 ? "AM" : "PM");
    case 'P': return sprintf(to, t->tm_hour < 12 ? "am" : "pm");
    case 'r': return strftime(to, 96, "%I:%M:%S %p", t);
    case 'R': return strftime(to, 96, "%H:%M", t);
    case 's': return NUMBER('_', 1, local_seconds_of(t));
    case 'S': return NUMBER('0', 2, t->tm_sec);
    case 't': return sprintf(to, "\t");
    case 'T': case 'X': return strftime(to, 96, "%H:%M:%S", t);
    case 'u': return NUMBER('0', 1, (t->tm_wday + 6) % 7 + 1);
    case 'U': return NUMBER('0', 2, (t->tm_yday - t->tm_wday + 7) / 7);
    case 'V': return NUMBER('0', 2, iso_week(t, &year));
    case 'w': return NUMBER('0', 1, t->tm_wday);
    case 'W': return NUMBER('0', 2, (t->tm_yday - (t->tm_wday + 6) % 7 + 7) / 7);
    case 'y': return NUMBER('0', 2, (year % 100 + 100) % 100);
    case 'Y': return NUMBER('0', 1, year);
    case 'z':
        if (flag) break;
        if (t->tm_isdst < 0) return 0;
        return sprintf(to, "%c%02ld%02ld", t->tm_gmtoff < 0 ? '-' : '+', labs(t->tm_gmtoff) / 3600, labs(t->tm_gmtoff) / 60 % 60);
    case 'Z': return sprintf(to, "%.64s", t->tm_zone && *t->tm_zone ? t->tm_zone : t->tm_isdst < 0 ? "" : "UTC");
    case '%': return sprintf(to, "%%");
    }
    cordon_diverge("an unknown conversion in strftime");
}

size_t strftime(char *to, size_t size, const char *format, const struct tm *t) {
    size_t length = 0;
    for (; *format; format++) {
        char piece[96], flag = *format == '%' && format[1] && strchr("-_0", format[1]) ? format[1] : 0;
        size_t n = *format == '%' ? convert(piece, *(format += 1 + !!flag), flag, t) : (*piece = *format, 1);
        if (length + n >= size) return 0;
        memcpy(to + length, piece, n), length += n;
    }
    if (size) to[length] = 0;
    return length;
}

static const char *read_name(const char *s, const char *const *names, int count, int *to) {
    for (int i = 0; i < count; i++) {
        if (!strncasecmp(s, names[i], strlen(names[i]))) return *to = i, s + strlen(names[i]);
        if (!strncasecmp(s, names[i], 3)) return *to = i, s + 3;
    }
    return 0;
}

static const char *read_number(const char *s, int low, int high, int origin, int *to) {
    while (isspace(*s)) s++;
    if (!isdigit(*s)) return 0;
    int value = *s++ - '0';
    for (int places = high / 10; places && value * 10 <= high && isdigit(*s); places /= 10) value = value * 10 + *s++ - '0';
    return low <= value && value <= high ? *to = value - origin, s : 0;
}

static const char *read_seconds(const char *s, struct tm *t) {
    time_t seconds = 0;
    if (!isdigit(*s)) return 0;
    while (isdigit(*s)) seconds = seconds * 10 + *s++ - '0';
    return localtime_r(&seconds, t) ? s : 0;
}

static const char *read_zone(const char *s, struct tm *t) {
    while (isspace(*s)) s++;
    if (*s == 'Z') return t->tm_gmtoff = 0, s + 1;
    if (*s != '+' && *s != '-') return 0;
    int sign = *s++ == '-' ? -1 : 1, digits = 0, value = 0;
    while (digits < 4 && isdigit(*s)) {
        value = value * 10 + *s++ - '0';
        if (++digits == 2 && *s == ':' && isdigit(s[1])) s++;
    }
    if (digits == 2) value *= 100;
    else if (digits != 4 || value % 100 >= 60) return 0;
    return t->tm_gmtoff = sign * (value / 100 * 3600 + value % 100 * 60), s;
}

/* What strptime has read so far. It works out the other fields at the end. */
struct seen { int half_day, afternoon, date, weekday, day_of_year, month, day; };
static const char *read_all(const char *s, const char *format, struct tm *t, struct seen *seen);

/* Reads a conversion that stands for several, which changes nothing unless they all match. */
static const char *read_group(const char *s, const char *format, struct tm *t, struct seen *seen) {
    struct tm copy = *t;
    return (s = read_all(s, format, &copy, seen)) ? *t = copy, s : 0;
}

static const char *read_field(const char *s, int letter, struct tm *t, struct seen *seen) {
    seen->date |= letter && strchr("bBhdemyY", letter);
    switch (letter) {
    case 'a': case 'A': return seen->weekday = 1, read_name(s, DAYS, 7, &t->tm_wday);
    case 'b': case 'B': case 'h': return seen->month = 1, read_name(s, MONTHS, 12, &t->tm_mon);
    case 'c': return read_group(s, "%a %b %e %T %Y", t, seen);
    case 'd': case 'e': return seen->day = 1, read_number(s, 1, 31, 0, &t->tm_mday);
    case 'D': case 'x': return read_group(s, "%m/%d/%y", t, seen);
    case 'F': return read_group(s, "%Y-%m-%d", t, seen);
    case 'H': case 'k': return seen->half_day = 0, read_number(s, 0, 23, 0, &t->tm_hour);
    case 'I': case 'l': return seen->half_day = 1, (s = read_number(s, 1, 12, 0, &t->tm_hour)) ? t->tm_hour %= 12, s : 0;
    case 'j': return seen->day_of_year = 1, read_number(s, 1, 366, 1, &t->tm_yday);
    case 'm': return seen->month = 1, read_number(s, 1, 12, 1, &t->tm_mon);
    case 'M': return read_number(s, 0, 59, 0, &t->tm_min);
    case 'n': case 't': return read_all(s, " ", t, seen);
    case 'p': return (seen->afternoon = !strncasecmp(s, "PM", 2)) || !strncasecmp(s, "AM", 2) ? s + 2 : 0;
    case 'r': return read_group(s, "%I:%M:%S %p", t, seen);
    case 'R': return read_group(s, "%H:%M", t, seen);
    case 's': return read_seconds(s, t);
    case 'S': return read_number(s, 0, 61, 0, &t->tm_sec);
    case 'T': case 'X': return read_group(s, "%H:%M:%S", t, seen);
    case 'u': return seen->weekday = 1, (s = read_number(s, 1, 7, 0, &t->tm_wday)) ? t->tm_wday %= 7, s : 0;
    case 'w': return seen->weekday = 1, read_number(s, 0, 6, 0, &t->tm_wday);
    case 'y': return (s = read_number(s, 0, 99, 0, &t->tm_year)) ? t->tm_year += t->tm_year < 69 ? 100 : 0, s : 0;
    case 'Y': return read_number(s, 0, 9999, 1900, &t->tm_year);
    case 'z': return read_zone(s, t);
    case 'Z': return s = read_all(s, " ", t, seen), s + strcspn(s, " \t\n\v\f\r");
    case '%': return *s == '%' ? s + 1 : 0;
    default: cordon_diverge("an unknown conversion in strptime");
    }
}

static const char *read_all(const char *s, const char *format, struct tm *t, struct seen *seen) {
    for (; s && *format; format++) {
        if (isspace(*format)) s += strspn(s, " \t\n\v\f\r");
        else if (*format == '%') s = read_field(s, *++format, t, seen);
        else s = *s == *format ? s + 1 : 0;
    }
    return s;
}

/* Works out the fields of a date that were not in the text. */
static void complete_date(struct tm *t, struct seen *seen) {
    long year = t->tm_year + 1900L, new_year = days_before(year, 0);
    if (!seen->weekday && seen->day_of_year && !(seen->month && seen->day)) {
        int month = 0;
        while (days_before(year, month + 1) - new_year <= t->tm_yday) month++;
        if (month > 11) cordon_diverge("strptime of day 366 in a common year");
        if (!seen->month) t->tm_mon = month;
        if (!seen->day) t->tm_mday = t->tm_yday - (days_before(year, month) - new_year) + 1;
    }
    if (t->tm_mon >= 12u) return;
    if (year < 1) cordon_diverge("strptime of a date before the year 1");
    long day = days_before(year, t->tm_mon) + t->tm_mday - 1;
    if (!seen->weekday) t->tm_wday = (day % 7 + 11) % 7;
    if (!seen->day_of_year) t->tm_yday = day - new_year;
}

char *strptime(const char *s, const char *format, struct tm *t) {
    struct seen seen = {0};
    if (!(s = read_all(s, format, t, &seen))) return 0;
    if (seen.half_day && seen.afternoon) t->tm_hour += 12;
    if (seen.date) complete_date(t, &seen);
    return (char *)s;
}

static char *print_time(const struct tm *t, char *to, size_t room) {
    if (!t) return errno = EINVAL, NULL;
    const char *day = t->tm_wday < 7u ? DAYS[t->tm_wday] : "???", *month = t->tm_mon < 12u ? MONTHS[t->tm_mon] : "???";
    int size = snprintf(to, room, "%.3s %.3s%3d %.2d:%.2d:%.2d %ld\n", day, month, t->tm_mday, t->tm_hour, t->tm_min, t->tm_sec, t->tm_year + 1900L);
    return size < room ? to : (errno = EOVERFLOW, NULL);
}

char *asctime_r(const struct tm *t, char *to) { return print_time(t, to, 26); }
char *asctime(const struct tm *t) {
    static char shared[114];
    return print_time(t, shared, sizeof shared);
}
char *ctime_r(const time_t *time, char *to) { return asctime_r(localtime_r(time, &(struct tm){0}), to); }
char *ctime(const time_t *time) { return asctime(localtime(time)); }

#include "undo_effects.h"

#include "llvm/ADT/StringExtras.h"
#include "llvm/ADT/StringMap.h"

namespace cordon::undo {
namespace {

struct Row {
    Effects effects;
    const char *functions;
};

// A call that is listed with no effect may still change what no request depends on, such as the next random
// number, a socket's options, or the scratch space of a regular expression.
const Row Rows[] = {
    {{Effect::None},
     "__errno_location __ctype_b_loc __ctype_tolower_loc __ctype_toupper_loc __h_errno_location __tls_get_addr "
     "getpid getppid gettid getuid geteuid pthread_self pthread_getspecific sysconf getpagesize "
     "posix_fadvise sched_yield getgid getegid "
     "feof ferror fileno ftell ftello isatty "
     "atoi atol atoll atof strlen strnlen strcmp strncmp strcasecmp strncasecmp strcoll strchr strrchr strchrnul strstr "
     "strcasestr strspn strcspn strpbrk memchr memrchr memmem memcmp bcmp tolower toupper localeconv getenv "
     "__fdelt_chk inet_addr htons htonl ntohs ntohl difftime malloc_usable_size "
     "__cmsg_nxthdr basename:p pthread_mutexattr_destroy "
     "pow powl exp exp2 log log2 log10 sqrt fmod ldexp sin cos tan asin acos atan atan2 sinh cosh tanh floor ceil round "
     "floorl ceill lround llround llroundl lrint llrint llrintl "
     "__dynamic_cast _ZSt11_Hash_bytesPKvmm "
     "_ZNKSt5ctypeIcE13_M_widen_initEv "
     "_ZNSaIcEC1Ev _ZNSaIcEC2Ev _ZNSaIcEC1ERKS_ _ZNSaIcEC2ERKS_ _ZNSaIcED1Ev _ZNSaIcED2Ev "
     "pcre2_get_ovector_count_8 pcre2_get_ovector_pointer_8 SSL_get_fd SSL_pending SSL_in_init SSL_get_shutdown "
     "SSL_get_verify_result SSL_is_init_finished SSL_get_ex_data SSL_get_rbio SSL_get_wbio SSL_get_rfd SSL_get_wfd "
     "SSL_get_SSL_CTX SSL_version SSL_get_version SSL_session_reused SSL_get_servername SSL_get_current_cipher "
     "SSL_CIPHER_get_name CRYPTO_memcmp"},
    // Only with the commands that `effectsOfCall` accepts.
    {{Effect::None}, "BIO_ctrl:pilp"},
    {{Effect::None, NoArgument, NoArgument, true},
     "strerror strerrordesc_np syslog vsyslog __syslog_chk pcre2_match_8 gai_strerror fnmatch "
     "SSL_get_error ERR_peek_error ERR_clear_error"},
    {{Effect::Helper, NoArgument, NoArgument, true, "static_date"}, "localtime gmtime"},
    {{Effect::Helper, NoArgument, NoArgument, true, "static_date_text"}, "ctime asctime"},
    {{Effect::Helper, NoArgument, NoArgument, true, "static_address"}, "inet_ntoa"},
    {{Effect::Helper, NoArgument, NoArgument, true, "name_error"}, "strerror_r:ipl"},
    {{Effect::Helper, NoArgument, NoArgument, true, "copy_error"}, "__xpg_strerror_r:ipl"},
    {{Effect::Helper, NoArgument, NoArgument, true, "match"}, "regexec:pplpi"},
    {{Effect::Frees}, "free _ZdlPv _ZdlPvm _ZdaPv _ZdaPvm _ZdlPvSt11align_val_t _ZdlPvmSt11align_val_t"},
    {{Effect::Allocates},
     "malloc calloc realloc reallocarray strdup strndup memalign aligned_alloc _Znwm _Znam _ZnwmSt11align_val_t "
     "_ZnwmRKSt9nothrow_t _ZnamRKSt9nothrow_t cordon_pool_block"},
    {{Effect::Allocates, 0, 8}, "posix_memalign"},
    {{Effect::ReadsInput},
     "read:ipl __read_chk:ipll readv:ipi recv:ipli __recv_chk:iplli recvfrom:iplipp __recvfrom_chk:ipllipp recvmsg:ipi "
     "recvmmsg:ipiip fgets:pip fread:pllp getline:ppp getdelim:ppip SSL_read:ppi epoll_wait:ipii epoll_pwait:ipiip "
     "poll:pli ppoll:plpp select:ipppp SSL_peek:ppi pselect:ippppp epoll_pwait2:ipipp __fread_chk:plllp fscanf:pp scanf:p"},
    {{Effect::ReadsInput, NoArgument, NoArgument, false, "SSL_read_ex"}, "SSL_read_ex:pplp SSL_peek_ex:pplp"},
    {{Effect::ReadsInput, NoArgument, NoArgument, false, "getc"}, "getc:p fgetc:p"},
    {{Effect::ReadsInput, NoArgument, NoArgument, false, "getc_unlocked"}, "getc_unlocked:p fgetc_unlocked:p __uflow:p"},
    {{Effect::ReadsInput}, "fgets_unlocked:pip fread_unlocked:pllp __fread_unlocked_chk:plllp"},
    {{Effect::StandIn},
     "write:ipl writev:ipi send:ipli sendto:iplipi sendmsg:ipi sendmmsg:ipii sendfile:iipl SSL_write:ppi SSL_write_ex:pplp open:pi openat:ipi close:i shutdown:ii "
     "setsockopt:iiipi pread:ipll epoll_ctl:iiip pthread_mutex_lock:p pthread_mutex_trylock:p pthread_mutex_unlock:p "
     "pthread_rwlock_rdlock:p pthread_rwlock_wrlock:p pthread_rwlock_unlock:p fopen:pp fclose:p fseek:pli "
     "pthread_mutex_timedlock:pp pthread_mutex_clocklock:pip pthread_rwlock_tryrdlock:p pthread_rwlock_trywrlock:p "
     "pthread_rwlock_timedrdlock:pp pthread_rwlock_timedwrlock:pp pthread_rwlock_clockrdlock:pip pthread_rwlock_clockwrlock:pip"},
    {{Effect::Helper, NoArgument, NoArgument, false, "next_job"}, "swapcontext setcontext mq_receive mq_timedreceive msgrcv"},
    {{Effect::Helper, NoArgument, NoArgument, false, "sleep"}, "sleep usleep nanosleep clock_nanosleep"},
    {{Effect::Helper, NoArgument, NoArgument, false, "control"}, "ioctl"},
    {{Effect::Helper, NoArgument, NoArgument, true, "print_error"}, "perror"},
    {{Effect::Helper, NoArgument, NoArgument, false, "looking"}, "access"},
    {{Effect::Helper, NoArgument, NoArgument, false, "seek"}, "lseek:ili"},
    {{Effect::Helper, NoArgument, NoArgument, false, "new_lock"}, "pthread_mutex_init:pp pthread_rwlock_init:pp pthread_cond_init:pp"},
    {{Effect::Helper, NoArgument, NoArgument, false, "end_lock"}, "pthread_rwlock_destroy:p"},
    {{Effect::Helper, NoArgument, NoArgument, false, "once"}, "pthread_once:pp"},
    {{Effect::Helper, NoArgument, NoArgument, false, "copy_through"}, "memccpy:ppil"},
    {{Effect::Helper, 1, 144, false, "looking"}, "stat lstat fstat"},
    {{Effect::Helper, NoArgument, NoArgument, false, "jump"}, "longjmp _longjmp siglongjmp __longjmp_chk"},
    {{Effect::Helper, NoArgument, NoArgument, false, "accept"}, "accept accept4"},
    {{Effect::Helper, NoArgument, NoArgument, false, "address"}, "getpeername getsockname"},
    {{Effect::Helper, NoArgument, NoArgument, false, "option"}, "getsockopt"},
    {{Effect::Helper, NoArgument, NoArgument, false, "parse_address"}, "inet_pton"},
    {{Effect::Helper, NoArgument, NoArgument, true, "print_to"}, "dprintf vdprintf"},
    {{Effect::Helper, NoArgument, NoArgument, false, "split"}, "strtok_r"},
    {{Effect::Helper, NoArgument, NoArgument, false, "separate"}, "strsep"},
    {{Effect::Helper, NoArgument, NoArgument, false, "split_plain"}, "strtok"},
    {{Effect::Helper, NoArgument, NoArgument, false, "tree_insert"},
     "_ZSt29_Rb_tree_insert_and_rebalancebPSt18_Rb_tree_node_baseS0_RS_"},
    {{Effect::Helper, NoArgument, NoArgument, false, "tree_erase"},
     "_ZSt28_Rb_tree_rebalance_for_erasePSt18_Rb_tree_node_baseRS_"},
    {{Effect::Helper, NoArgument, NoArgument, false, "list_hook"}, "_ZNSt8__detail15_List_node_base7_M_hookEPS0_"},
    {{Effect::Helper, NoArgument, NoArgument, false, "list_unhook"}, "_ZNSt8__detail15_List_node_base9_M_unhookEv"},
    {{Effect::Helper, NoArgument, NoArgument, false, "list_transfer"},
     "_ZNSt8__detail15_List_node_base11_M_transferEPS0_S1_"},
    // The string streams of libstdc++: their constructors, and then what they do to themselves and their arguments.
    {{Effect::Helper, 0, 376, false, "stream_made"},
     "_ZNSt7__cxx1119basic_ostringstreamIcSt11char_traitsIcESaIcEEC1Ev "
     "_ZNSt7__cxx1119basic_ostringstreamIcSt11char_traitsIcESaIcEEC1ERKNS_12basic_stringIcS2_S3_EESt13_Ios_Openmode"},
    {{Effect::Helper, 0, 384, false, "stream_made"},
     "_ZNSt7__cxx1119basic_istringstreamIcSt11char_traitsIcESaIcEEC1ERKNS_12basic_stringIcS2_S3_EESt13_Ios_Openmode"},
    {{Effect::Helper, 0, 392, false, "stream_made"},
     "_ZNSt7__cxx1118basic_stringstreamIcSt11char_traitsIcESaIcEEC1Ev "
     "_ZNSt7__cxx1118basic_stringstreamIcSt11char_traitsIcESaIcEEC1ERKNS_12basic_stringIcS2_S3_EESt13_Ios_Openmode"},
    {{Effect::Helper, NoArgument, NoArgument, false, "stream"},
     "_ZNSt7__cxx1119basic_ostringstreamIcSt11char_traitsIcESaIcEED1Ev "
     "_ZNSt7__cxx1119basic_istringstreamIcSt11char_traitsIcESaIcEED1Ev "
     "_ZNSt7__cxx1118basic_stringstreamIcSt11char_traitsIcESaIcEED1Ev _ZNSt8ios_baseD2Ev _ZNSt6localeD1Ev "
     "_ZNSo3putEc _ZNSo5flushEv _ZNSo5writeEPKcl _ZNSolsEi _ZNSolsEs _ZNSo9_M_insertIbEERSoT_ "
     "_ZNSo9_M_insertIlEERSoT_ _ZNSo9_M_insertImEERSoT_ _ZNSo9_M_insertIxEERSoT_ _ZNSo9_M_insertIyEERSoT_ "
     "_ZNSo9_M_insertIdEERSoT_ _ZNSo9_M_insertIeEERSoT_ "
     "_ZSt16__ostream_insertIcSt11char_traitsIcEERSt13basic_ostreamIT_T0_ES6_PKS3_l "
     "_ZNSt9basic_iosIcSt11char_traitsIcEE5clearESt12_Ios_Iostate _ZNSi3getEv _ZNSi4peekEv _ZNSi6ignoreEv "
     "_ZSt2wsIcSt11char_traitsIcEERSt13basic_istreamIT_T0_ES6_"},
    {{Effect::Helper, 1, 4, false, "stream"},
     "_ZNSirsERi _ZNSi10_M_extractIjEERSiRT_ _ZNSi10_M_extractIfEERSiRT_"},
    {{Effect::Helper, 1, 8, false, "stream"},
     "_ZNSi10_M_extractIlEERSiRT_ _ZNSi10_M_extractImEERSiRT_ _ZNSi10_M_extractIxEERSiRT_ "
     "_ZNSi10_M_extractIyEERSiRT_ _ZNSi10_M_extractIdEERSiRT_"},
    {{Effect::Helper, NoArgument, NoArgument, false, "stream_to_string"},
     "_ZSt7getlineIcSt11char_traitsIcESaIcEERSt13basic_istreamIT_T0_ES7_RNSt7__cxx1112basic_stringIS4_S5_T1_EES4_ "
     "_ZStrsIcSt11char_traitsIcESaIcEERSt13basic_istreamIT_T0_ES7_RNSt7__cxx1112basic_stringIS4_S5_T1_EE"},
    {{Effect::WritesFixed, 0, 16},
     "_ZNKSt8__detail20_Prime_rehash_policy14_M_need_rehashEmmm "
     "_ZNKSt8__detail20_Prime_rehash_policy11_M_next_bktEm"},
    // The registers and one word of the signal mask. The buffer of `pthread_cleanup_push` is smaller than a `jmp_buf`.
    {{Effect::WritesFixed, 0, 80}, "_setjmp __sigsetjmp"},
    {{Effect::Varies},
     "random rand drand48 lrand48 clock _ZNSt6chrono3_V212steady_clock3nowEv _ZNSt6chrono3_V212system_clock3nowEv"},
    {{Effect::Varies, 0, 8}, "time"},
    {{Effect::Varies, 0, 16}, "gettimeofday"},
    {{Effect::Varies, 1, 16}, "clock_gettime"},
    {{Effect::Varies, 1, 144}, "getrusage"},
    {{Effect::WritesFixed, 0, 4}, "rand_r pthread_mutexattr_init pthread_mutexattr_settype"},
    {{Effect::WritesFixed, 1, 4}, "frexp inet_aton"},
    {{Effect::WritesFixed, 1, 8}, "strtol strtoll strtoul strtoull strtod strtof strtold strtoimax strtoumax modf"},
    {{Effect::WritesFixed, 1, 56, true}, "localtime_r gmtime_r"},
    {{Effect::WritesFixed, 0, 56, true}, "mktime timegm"},
    {{Effect::WritesFixed, 2, 56, true}, "strptime"},
    {{Effect::WritesFixed, 1, 26, true}, "ctime_r asctime_r"},
    {{Effect::WritesCounted, 0, 2}, "memcpy memmove mempcpy memset strncpy stpncpy"},
    {{Effect::WritesCounted, 0, 1}, "bzero explicit_bzero OPENSSL_cleanse"},
    {{Effect::Helper, NoArgument, NoArgument, true, "format_date"}, "strftime:plpp"},
    {{Effect::Helper, NoArgument, NoArgument, false, "format_address"}, "inet_ntop:ippi"},
    {{Effect::Copies}, "strcpy stpcpy"},
    {{Effect::Appends}, "strcat"},
    {{Effect::Appends, 0, 2}, "strncat"},
    {{Effect::Formats, NoArgument, 1}, "sprintf asprintf"},
    {{Effect::Formats, NoArgument, 2}, "__asprintf_chk"},
    {{Effect::Formats, 1, 2}, "snprintf"},
    {{Effect::Formats, NoArgument, 3}, "__sprintf_chk"},
    {{Effect::Formats, 1, 4}, "__snprintf_chk"},
    {{Effect::FormatsList, NoArgument, 1}, "vsprintf vasprintf"},
    {{Effect::FormatsList, NoArgument, 2}, "__vasprintf_chk"},
    {{Effect::FormatsList, 1, 2}, "vsnprintf"},
    {{Effect::FormatsList, NoArgument, 3}, "__vsprintf_chk"},
    {{Effect::FormatsList, 1, 4}, "__vsnprintf_chk"},
    {{Effect::Prints, NoArgument, NoArgument, true}, "printf vprintf puts putchar"},
    {{Effect::Prints, 0, NoArgument, true}, "fprintf vfprintf fflush"},
    {{Effect::Prints, 1, NoArgument, true}, "fputs fputc putc"},
    {{Effect::Prints, 3, NoArgument, true}, "fwrite"},
    {{Effect::GivesUp}, "abort __assert_fail _ZSt9terminatev"},
    {{Effect::GivesUp, 0}, "exit _exit _Exit err errx"},
    {{Effect::Sorts}, "qsort"},
    {{Effect::Scans}, "sscanf"},
};

const llvm::StringMap<Effects> &table() {
    static const llvm::StringMap<Effects> Table = [] {
        llvm::StringMap<Effects> table;
        for (const Row &row : Rows) {
            for (llvm::StringRef word : llvm::split(row.functions, ' ')) {
                auto [function, parameters] = word.split(':');
                Effects &effects = table[function] = row.effects;
                effects.parameters = parameters;
                if (effects.name.empty()) effects.name = function;
            }
        }
        return table;
    }();
    return Table;
}

} // namespace

std::optional<Effects> effectsOf(llvm::StringRef function) {
    // The C library's headers rename some calls, and keep their leading arguments.
    if (llvm::is_contained({"fopen64", "open64", "openat64", "pread64", "sendfile64", "stat64", "lstat64", "fstat64",
                          "posix_fadvise64", "ftello64", "lseek64"}, function))
        function = function.drop_back(2);
    if (function == "__getdelim") function = "getdelim";
    function.consume_front("__isoc99_");
    function.consume_front("__isoc23_");
    if (auto found = table().find(function); found != table().end()) return found->second;

    if (!function.consume_front("__") || !function.consume_back("_chk")) return std::nullopt;
    auto found = table().find(function);
    // A stand-in would lose the fortified call's own check.
    if (found == table().end() || !found->second.parameters.empty()) return std::nullopt;
    return found->second;
}

} // namespace cordon::undo

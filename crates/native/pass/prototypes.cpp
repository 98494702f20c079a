#include "prototypes.h"

#include "llvm/ADT/StringExtras.h"
#include "llvm/ADT/StringMap.h"

using namespace llvm;

namespace cordon {
namespace {

// These are the functions with a rule in library.cpp whose names ISO C leaves to programs. A letter stands for each
// parameter: `p` for a pointer, `n` for an integer, and a last `.` for any further arguments.
constexpr StringRef Prototypes =
    "mempcpy:ppn bcmp:ppn bcopy:ppn bzero:pn explicit_bzero:pn memrchr:pnn memmem:pnpn memccpy:ppnn getrandom:pnn "
    "write:npn pwrite:npnn pwrite64:npnn writev:npn pwritev:npnn pwritev64:npnn send:npnn sendto:npnnpn sendmsg:npn "
    "read:npn pread:npnn pread64:npnn readv:npn preadv:npnn preadv64:npnn recv:npnn recvfrom:npnnpp recvmsg:npn "
    "recvmmsg:npnnp fwrite_unlocked:pnnp fread_unlocked:pnnp fgets_unlocked:pnp fopen64:pp qsort_r:pnnpp "
    "reallocarray:pnn strlcpy:ppn strlcat:ppn strdup:p strndup:pn strnlen:pn stpcpy:pp stpncpy:ppn strcasecmp:pp "
    "strncasecmp:ppn strchrnul:pn strcasestr:pp strtok_r:ppp strsep:pp wcsdup:p wcsnlen:pn wcpcpy:pp wcpncpy:ppn "
    "wmempcpy:ppn inet_aton:pp inet_addr:p inet_pton:npp inet_ntop:nppn getaddrinfo:pppp gethostbyname:p "
    "gmtime_r:pp localtime_r:pp ctime_r:pp asctime_r:pp stat:pp stat64:pp lstat:pp lstat64:pp opendir:p readlink:ppn "
    "realpath:pp getcwd:pn getpwnam:p getpwnam_r:pppnp getgrnam:p getgrnam_r:pppnp regexec:ppnpn iconv:ppppp "
    "dprintf:np. asprintf:pp. syslog:np. vdprintf:npp vasprintf:ppp";

StringMap<StringRef> indexPrototypes() {
    StringMap<StringRef> index;
    for (StringRef entry : split(Prototypes, ' ')) index.insert(entry.split(':'));
    return index;
}

} // namespace

bool isNamesake(const CallBase &call) {
    static const StringMap<StringRef> prototypes = indexPrototypes();
    StringRef letters = prototypes.lookup(call.getCalledOperand()->getName());
    if (letters.empty()) return false;
    const FunctionType &type = *call.getFunctionType();
    const bool isVariadic = letters.consume_back(".");
    const bool hasPrototype = !type.isVarArg() || type.getNumParams();
    if (hasPrototype && (isVariadic != type.isVarArg() || type.getNumParams() != letters.size())) return true;
    if (isVariadic ? call.arg_size() < letters.size() : call.arg_size() != letters.size()) return true;
    // Old programs declare the library's functions themselves, often with `int` for a size. So widths are not compared.
    return !all_of(zip(letters, call.args()), [](auto pair) {
        auto [letter, argument] = pair;
        return letter == 'p' ? argument->getType()->isPointerTy() : argument->getType()->isIntegerTy();
    });
}

} // namespace cordon

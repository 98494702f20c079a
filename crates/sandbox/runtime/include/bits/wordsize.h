/* glibc's headers take an unknown processor for a 32-bit one. The sandbox is LP64, as servers are. */
#define __WORDSIZE 64
#define __SYSCALL_WORDSIZE 64
#define __WORDSIZE_TIME64_COMPAT32 1

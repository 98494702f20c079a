# Any signature kills a server whose TLS is in a module

Ids: undo-21, cc-38. Fixed.

**Found by** independent tests of containment and of the compiler.

**How it showed.** A server loaded a module that linked OpenSSL. Once any signature arrived, its first legitimate reply ended it with SIGSEGV, on every host. lighttpd did so too.

**Cause.** The stand-in for `SSL_write` is in the program, and called the program's weak `SSL_write`, which was null. `SSL_get_fd` was null too, so such reads had no checkpoint.

**The fix.** Before each of OpenSSL's stand-ins, compiled code tells the runtime its own function and its own `SSL_get_fd`. Asking the loader would have missed a module with a hidden, static OpenSSL. It costs one short call for each TLS read and write.

**Test.** `a_module_may_bring_an_openssl_that_the_program_cannot_see`, in `containment/rewinding.rs`.

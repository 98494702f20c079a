//! A correct program behaves as its plain build does, whether it is dormant or armed.

use std::process::Command;

use crate::rig::{Armed, Folder, Program};

#[track_caller]
fn never_faults(program: &Program) {
    for case in program.cases() {
        for armed in [Armed::Not, Armed::Fully] {
            assert_eq!(program.run(&case, armed), None, "{case}, armed {armed:?}");
        }
    }
}

#[test]
fn a_program_may_have_its_own_malloc() {
    never_faults(&Program::build("-O2 -fno-builtin own_malloc.c"));
    let folder = Folder::new();
    folder.write(
        "counting.c",
        r#"#include "probe.h"
        void *__libc_malloc(size_t), __libc_free(void *);
        void *malloc(size_t bytes) { return __libc_malloc(bytes); }
        void free(void *block) { __libc_free(block); }
        CASE(grows) { free(realloc(malloc(8), 99)), free(realloc(0, 8)), free(calloc(1, 8)), free(aligned_alloc(64, 64)); }"#,
    );
    never_faults(&folder.build("-fno-builtin counting.c"));
}

#[test]
fn a_program_that_defines_only_malloc_gets_its_blocks_back() {
    let folder = Folder::new();
    folder.write(
        "counting.c",
        r#"#include "probe.h"
        void *__libc_malloc(size_t);
        void *malloc(size_t bytes) { return __libc_malloc(bytes); }
        CASE(reuses) { void *first = malloc(500); free(opaque(first)); EXPECT(opaque(malloc(500)) == first); }"#,
    );
    never_faults(&folder.build("-fno-builtin counting.c"));
}

#[test]
fn a_program_may_load_plugins() {
    let folder = Folder::new();
    for kind in ["AWAITS_THREAD", "MENTIONS_ABSENT", "THROWS"] {
        folder.compile(&format!("-O2 -fPIC -shared -D{kind} plugin.cpp -o {kind}.so"));
    }
    let program = folder.build("-O2 -D_GNU_SOURCE -rdynamic plugins.c");
    never_faults(&program);
    never_faults(&program.0.build("-O2 plugins.cpp"));
}

#[test]
fn no_check_takes_correct_code_for_a_fault() {
    for flags in ["-O0", "-O2 -DSTATIC_UNWINDER -static-libgcc -static-libstdc++"] {
        never_faults(&Program::build(&format!("{flags} ordinary.cpp namesakes.cpp")));
    }
}

#[test]
fn a_program_may_rely_on_the_stack_that_its_plain_build_uses() {
    let program = Program::build("-O2 stacks.c");
    never_faults(&program);
    let program = program.0.build("-O2 -DOVERRUNS stacks.c");
    let signature = program.name_of("a_guarded_array_is_overrun");
    assert_eq!(program.run("a_guard_measures_the_stack", Armed::For(signature)), None);
}

#[test]
fn a_program_with_threads_may_fork() {
    never_faults(&Program::build("-O2 -Wl,--wrap=pthread_atfork forks.c"));
}

#[test]
fn a_program_may_confine_itself() {
    never_faults(&Program::build("-O2 confined.c"));
}

#[test]
fn a_program_may_rely_on_room_alignment_and_time_outs() {
    let program = Program::build("-O2 -D_GNU_SOURCE slips.c");
    assert_eq!(program.run("blocks_are_overrun_as_far_as_the_c_library_allows", Armed::Not), None);
    for armed in [Armed::Not, Armed::Fully] {
        assert_eq!(program.run("a_pools_blocks_keep_their_alignment", armed), None);
    }
    assert!(program.run("a_global_is_overrun_after_time_outs", Armed::Fully).is_some());
}

#[test]
fn a_block_that_shrinks_stays_where_it_is() {
    let program = Program::build("-O2 -D_GNU_SOURCE slips.c");
    let signed = Armed::For(program.name_of("a_shrunk_block_is_overrun"));
    assert!(program.run("a_shrunk_block_is_overrun", signed).is_some());
    for armed in [Armed::Not, Armed::Fully, signed] {
        assert_eq!(program.run("shrunk_blocks_stay", armed), None);
        assert_eq!(program.run("shrunk_blocks_of_many_sizes_stay", armed), None);
        assert_eq!(program.run("a_cache_of_shrunk_blocks_stays_small", armed), None);
    }
}

#[test]
fn a_block_may_have_16_gb() {
    let program = Program::build("-O2 -D_GNU_SOURCE slips.c");
    for armed in [Armed::Not, Armed::Fully] {
        assert_eq!(program.run("huge_blocks", armed), None);
    }
}

#[test]
fn arming_adds_no_mappings_to_a_thread() {
    never_faults(&Program::build("-O2 many_threads.c"));
}

#[test]
fn an_unbuffered_connection_is_read_in_one_piece() {
    let folder = Folder::new();
    folder.write("upload.c", r#"#include <stdio.h>
        #include <sys/socket.h>
        int main(int count, char **words) {
            struct sockaddr address = {AF_INET, {0, 0, 127, 0, 0, 1}};
            int listener = socket(AF_INET, SOCK_STREAM, 0), client = socket(AF_INET, SOCK_STREAM, 0), reads = 0;
            static char upload[4096];
            bind(listener, &address, 16), listen(listener, 1), getsockname(listener, &address, &(socklen_t){16});
            connect(client, &address, 16), send(client, upload, sizeof upload, 0);
            FILE *stream = fdopen(accept(listener, 0, 0), "r");
            if (count > 1) setbuf(stream, 0);
            send(client, "end", 3, 0), shutdown(client, SHUT_WR), ungetc('b', stream), ungetc('a', stream);
            if (fread(upload, sizeof upload, 1, stream) != 1 || upload[0] != 'a' || upload[1] != 'b' || upload[2] || feof(stream)) return 1;
            if (fread(upload, 2, 9, stream) != 2 || upload[3] != 'n' || !feof(stream) || ferror(stream)) return 1;
            return fscanf(fopen("/proc/self/io", "r"), "%*s %*s %*s %*s syscr: %d", &reads) != 1 || reads > 1000;
        }"#);
    folder.compile("upload.c -o upload");
    let is_quick = |words: &[&str]| {
        Command::new(folder.path("upload")).args(words).status().unwrap().success()
    };
    assert!(is_quick(&[]));
    assert!(is_quick(&["unbuffered"]), "it is read by the byte");
}

#[test]
fn a_child_of_vfork_leaves_its_parents_crash_handler() {
    let folder = Folder::new();
    folder.write(
        "spawner.c",
        r#"#include <signal.h>
        #include <sys/mman.h>
        #include <unistd.h>
        #include "probe.h"
        static char *page;
        static void open_page(int number) { mprotect(page, 4096, PROT_READ | PROT_WRITE); }
        CASE(spawns) {
            page = mmap(0, 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
            EXPECT(signal(SIGSEGV, open_page) == SIG_DFL);
            if (!vfork()) signal(SIGSEGV, SIG_DFL), _exit(0);
            *(volatile char *)page = 1;
            EXPECT(signal(SIGSEGV, SIG_DFL) == open_page && signal(SIGSEGV, SIG_DFL) == SIG_DFL);
        }"#,
    );
    never_faults(&folder.build("-O2 spawner.c"));
}

#[test]
fn an_older_library_keeps_its_fortified_bound() {
    let program = Program::build("-O2 -D_GNU_SOURCE slips.c");
    assert_eq!(program.run("an_older_library_keeps_its_bound", Armed::Fully), None);
}

#[test]
fn a_child_of_vfork_installs_no_handler_in_its_parent() {
    let folder = Folder::new();
    folder.write(
        "spawner.c",
        r#"#include <signal.h>
        #include <unistd.h>
        #include "probe.h"
        static volatile int count;
        static void note(int number) { count++; }
        static void spawn(void (*childs)(int)) {
            signal(SIGUSR1, note);
            if (!vfork()) signal(SIGUSR1, childs), _exit(0);
            EXPECT(!raise(SIGUSR1) && count == 1 && signal(SIGUSR1, SIG_IGN) == note);
        }
        CASE(resets) { spawn(SIG_DFL); }
        CASE(installs) { spawn(_exit); }
        CASE(has_more_handlers_than_entries) {
            for (long at = 2; at < 1000; at++) EXPECT(signal(SIGUSR2, (void *)at) == (void *)(at > 2 ? at - 1 : 0));
            spawn(SIG_DFL);
        }"#,
    );
    never_faults(&folder.build("-w -Wno-incompatible-pointer-types spawner.c"));
}

#[test]
fn a_short_read_finds_only_zeros() {
    for level in ["-O0", "-O2"] {
        never_faults(&Program::build(&format!("{level} margins.c allocators.c")));
    }
}
